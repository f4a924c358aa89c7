package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A certifier refuses a header that its own clock puts in the future, whatever
// the others' clocks say: it cannot tell three right clocks from two liars and a
// fast one. So when a vote is needed from a certifier whose clock is slow, the
// date gives way. Rounds go on, and look older than they are, which fools nobody.
const (
	// usableLead is how far past a certifier's clock a header may be dated to get its
	// vote. The rest of the lead is a margin for error.
	usableLead = ballot.MaxClockLead - time.Second
	// holdBack is how long headers suit every clock, after a date cost an attempt.
	// It is less than the age at which clients refuse an answer.
	holdBack = 20 * time.Second
)

// clock estimates a certifier's clock, in Unix milliseconds.
func (s *Sequencer) clock(seat int) int64 {
	return s.attempt.clocks[seat] + s.env.Elapsed().Milliseconds()
}

// clocks returns those of the certifiers heard in this ballot, slowest first.
// Once the ballot has a base there are at least five.
func (s *Sequencer) clocks() []int64 {
	var clocks []int64
	for seat := range proof.CommitteeSize {
		if s.attempt.heard.Has(seat) {
			clocks = append(clocks, s.clock(seat))
		}
	}
	slices.Sort(clocks)
	return clocks
}

// medianTime lies between two honest certifiers' clocks.
func (s *Sequencer) medianTime() int64 {
	clocks := s.clocks()
	return clocks[len(clocks)/2]
}

// date returns the next header's time: the latest that five certifiers' clocks have reached, and never before the
// parent's. So unless five are fast, a round is certified after its date, which is what a mirror's "unspent" rests on.
func (s *Sequencer) date() int64 {
	clocks := s.clocks()
	date := clocks[len(clocks)-proof.Quorum]
	if s.env.Elapsed() < s.heldBackUntil {
		date = min(date, clocks[0]+usableLead.Milliseconds())
	}
	return max(date, s.top().Header.Time)
}

// blameDate holds the dates back if a failed header's date kept it from being
// prepared. Five clocks may have allowed it, but liars can show a right clock
// and then not vote, so the slow ones are needed after all.
func (s *Sequencer) blameDate(r *sealedRound) {
	a := s.attempt
	if r.prepareVotes == nil {
		return
	}
	var slow ballot.Seats
	for seat := range proof.CommitteeSize {
		// The clock is taken as it was when the header was sent.
		then := a.clocks[seat] + r.since.Milliseconds()
		if a.refused.Has(seat) && then+usableLead.Milliseconds() < r.block.Header.Time {
			slow.Add(seat)
		}
	}
	// Three refusals end an attempt before the votes are in. After a timeout the
	// votes show whether the slow ones mattered, so a liar's clock alone does little.
	mattered := a.refused.Blocking() || (r.prepareVotes.Voted | slow).Quorum()
	if slow.Len() == 0 || !mattered {
		return
	}
	s.heldBackUntil = s.env.Elapsed() + holdBack
	s.env.Log.Warn("rounds are dated by the slowest certifier's clock, because its vote is needed: check the clocks")
}
