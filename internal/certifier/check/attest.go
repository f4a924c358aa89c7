package check

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/signing"
)

func (c *Checker) attest(leader string, step wire.StepID, fact attest.Fact) {
	licence := c.brief.Licence
	if licence != nil && !licence.Covers(fact.Round, fact.First, fact.Last) {
		return // the leader asks again, by when a new licence may have come
	}
	if c.brief.Attesting {
		signature := signing.Sign(c.env.Key, fact.Statement(c.env.Network.ID, c.brief.Epoch))
		c.env.Send(leader, &wire.Attestation{StepID: step, Signature: signature, Licence: licence})
	}
}

// onQuery answers a leader that has waited too long for a step's attestation.
// If its parts have stopped coming, the leader is asked for them again.
func (c *Checker) onQuery(leader roster.Node, step wire.StepID) {
	s, now := c.shardOf(leader), c.env.Elapsed()
	if s == nil || step.Round <= c.brief.Settled {
		return
	}
	gap := 0
	if b := s.find(step); b != nil {
		if int(step.Step) < b.saved() {
			c.attest(leader.Name, step, b.facts[step.Step])
			return
		}
		gap = b.firstGap()
	}
	if gap > int(step.Step) {
		return // it has all come, and waits for entries, workers or the disk
	}
	if step.Round > s.wanted && s.wanted > c.brief.Settled && now-s.wantedAt < partQuiet {
		return // the leader asks about several rounds, and this one stands on the other
	}
	s.wantedAt = now
	if s.wanted != step.Round {
		s.wanted, s.quietSince = step.Round, now
	}
	if now-s.quietSince < partQuiet {
		return
	}
	s.quietSince, step.Step = now, uint8(gap)
	asks.WithLabelValues("parts").Inc()
	c.env.Send(leader.Name, &wire.SliceNeed{From: step})
}
