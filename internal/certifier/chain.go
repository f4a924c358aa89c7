package certifier

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/proof"
)

// startChain runs the seat's part in the chain of rosters. That needs nothing of the rounds, so it goes on while they are paused.
func (c *Certifier) startChain() (err error) {
	sitting := func() proof.Committee { return c.voter.Epoch.Committee }
	forget := func() bool { return !c.cfg.Standing.Intact() || c.cfg.Standing.MarkDoubtful() }
	stalled := func(since time.Duration) bool {
		return c.env.Elapsed()-max(since, c.learnedAt) >= 2*rounds.PausedAfter(c.env.Network.RoundLength)
	}
	cfg := c.cfg.Rosters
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
