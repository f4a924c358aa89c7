package certifier

import (
	"cmp"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/certifier/repair"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// StoredIncarnation returns the one that a start would take up. It is not known if the ballot file cannot be read,
// or is from a later generation than the node's entry.
func StoredIncarnation(env loop.Env) (_ roster.Incarnation, known bool) {
	state, readable := inspectBallot(env)
	held := cmp.Or(state.Seat, new(heldSeat))
	return held.Incarnation, readable && env.Entry().Generation() >= held.Generation
}

// startChain runs the seat's part in the chain of rosters. That needs nothing of the rounds, so it goes on while they are paused.
func (c *Certifier) startChain() (err error) {
	sitting := func() proof.Committee { return c.voter.Epoch.Committee }
	forget := func() bool { return !c.cfg.Standing.Intact() || c.cfg.Standing.MarkDoubtful() }
	stalled := func(since time.Duration) bool {
		return c.env.Elapsed()-max(since, c.learnedAt) >= 2*rounds.PausedAfter(c.env.Network.RoundLength)
	}
	c.repairs = repair.Start(c.env, repair.Config{
		Mark:   func(shard uint16) (fence.Mark, bool) { return c.registry.SureMark(shard) },
		Latest: func() chain.Block { return c.latestRound().Block },
		Submit: func(r roster.Request) { c.chain.Submit(r) },
	})
	cfg := c.cfg.Rosters
	if cfg.JudgesStep == nil {
		cfg.JudgesStep = c.repairs.Judge
	}
	if approves := cfg.Approves; approves != nil {
		cfg.Approves = func(now, next *roster.View) error {
			if next.Entry().Link && !c.catchUp.done { // its folder may have an approval that only its peers know was withdrawn
				return errors.New("this certifier has yet to catch up")
			}
			return approves(now, next)
		}
	}
	c.chain, err = rosters.Start(c.env, cfg, rosters.Process{Incarnation: c.incarnation, Forget: forget, Sitting: sitting, Stalled: stalled})
	return err
}
