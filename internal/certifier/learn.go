package certifier

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Learn takes a certified round and the handovers that lead to it, which this process has
// judged already. If the whole committee was restored, no peer can tell a certifier of these.
// It is stored at once, since its only other holder may not come back.
func (c *Certifier) Learn(latest *wire.Latest) error {
	err := c.adopt(latest)
	c.store.changed()
	c.store.sync()
	return err
}

func (c *Certifier) adopt(latest *wire.Latest) error {
	err := c.trust.Adopt(latest.Handovers, latest.Round.Header)
	c.followEpoch()
	if err != nil {
		return err
	}
	return c.learnRound(&latest.Round)
}

// learnRound takes a round from anyone, if it is new, and reports why it is not believed.
func (c *Certifier) learnRound(round *chain.Round) error {
	if round == nil || round.Header.Round <= c.latestRound().Header.Round {
		return nil
	}
	if round.Thin() {
		return round.Check()
	}
	errs := c.sift(append(c.undecided, *round))
	return errs[len(errs)-1]
}

// keepAnyway keeps a round that a lock stands on, also if it came after a later one or
// is not believed yet. Whoever asks for it judges it.
func (c *Certifier) keepAnyway(round chain.Round) {
	if c.recent.Has(round.Header.Round) || round.Check() != nil {
		return
	}
	if _, err := c.trust.Votes(round.Checkpoint()); err == nil {
		c.recent.Keep(round)
	}
}

// sift takes the rounds that are believed, and keeps those that may still be.
func (c *Certifier) sift(shown []chain.Round) []error {
	errs := c.trust.Sift(shown, nil)
	c.followEpoch()
	for i, round := range shown {
		if errs[i] == nil && round.Header.Round > c.latestRound().Header.Round {
			c.latest, c.learnedAt = &round, c.env.Elapsed()
			c.recent.Add(round)
			latestRound.Set(float64(round.Header.Round))
			c.settle(round.Block)
			c.briefChecker()
		}
	}
	c.undecided = slices.DeleteFunc(trust.Undecided(shown, errs, maxHeld), func(r chain.Round) bool {
		return r.Header.Round <= c.latestRound().Header.Round
	})
	return errs
}

// askSeats puts the judge's question, if it has one, to every seat. That includes this one.
// It also asks when it has heard of no round for long, as only its link to the sequencer may be
// down. Its checkers' licences would then run out.
func (c *Certifier) askSeats() {
	question := c.trust.Ask()
	if question == nil && c.env.Elapsed()-c.learnedAt >= rounds.PausedAfter(c.env.Network.RoundLength) {
		question = new(wire.LatestRequest)
	}
	if question != nil && !c.store.closed {
		c.catchUp.questioned = 0
		for _, seat := range c.env.Roster().Certifiers() {
			c.catchUp.questioned.Add(seat.Index)
			c.env.Send(seat.Name, question)
		}
		c.askNewcomers()
	}
}

// askNewcomers asks the new replicas of the shards that await a restart for their newest round. The round that restarted them
// may be known to them alone, after a power cut. Once they have marked entries the operator cannot have it certified
// again, and until the seats know of it they heed no candidate.
func (c *Certifier) askNewcomers() {
	c.catchUp.newcomers = nil
	for _, restart := range c.env.Roster().Awaited(c.latestRound().Cut) {
		for _, replica := range c.env.Roster().Replicas(restart.Shard) {
			c.catchUp.newcomers = append(c.catchUp.newcomers, replica.Name)
			c.env.Send(replica.Name, new(wire.LatestRequest))
		}
	}
}

// onLatest takes one answer for each question, as onKnowledge does.
func (c *Certifier) onLatest(from roster.Node, m *wire.Latest) {
	if i := slices.Index(c.catchUp.newcomers, from.Name); i >= 0 {
		c.catchUp.newcomers = slices.Delete(c.catchUp.newcomers, i, i+1)
		_ = c.learnRound(&m.Round) // it is judged as any announcement is
	}
	if from.Role != roster.Certifier || !c.catchUp.questioned.Has(from.Index) {
		return
	}
	c.catchUp.questioned &^= 1 << from.Index
	c.catchUp.heardAt[from.Index] = c.env.Elapsed()
	c.trust.Hear(from, m.ID, m.Handovers)
	c.sift(c.undecided)
	known := c.latest
	_ = c.learnRound(&m.Round) // one that is not believed is not needed
	if c.latest != known && c.mayVote() && !c.counted() {
		c.reach.bypassed = true
	}
}

// followEpoch moves on to the newest known epoch, if that is a new one. The old
// epoch's promise and lock then no longer matter: its last round is certified,
// and this certifier will never vote in it again.
func (c *Certifier) followEpoch() {
	if c.trust.Epoch() == c.voter.Epoch.Number {
		return
	}
	if _, err := c.trust.Votes(c.latestRound().Checkpoint()); err != nil {
		// Retired keys signed it, while even this certifier's roster was too old to show that.
		c.latest, c.settled = nil, chain.Block{}
		c.recent.Distrust()
	}
	c.enterEpoch()
	c.store.newEpoch = true
	c.store.changed()
	c.env.Log.Info("a new committee is in office", "epoch", c.voter.Epoch.Number, "seated", c.seated)
}

// StoredHandovers returns the handovers that the network file and a certifier's
// files prove, oldest first. The certifier may be running.
func StoredHandovers(files disk.FS, network *proof.Network) ([]proof.Handover, error) {
	data, err := disk.ReadFile(disk.Guard(files, slog.New(slog.DiscardHandler)), handoversFile) // the certifier reports damage
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	judge := trust.Offline(network)
	err = judge.Load(data)
	return judge.Handovers(), err
}
