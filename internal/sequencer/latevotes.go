package sequencer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A stored proof needs five signers who still sit, so each vote beyond the fifth
// carries it through one more replacement of a certifier.

// maxSpareWait bounds how long a round that has five commit votes waits for the others.
const maxSpareWait = 100 * time.Millisecond

// awaitsSpareVotes reports whether a round with five commit votes is still to wait for more. A seat that
// misses the wait is not waited for again until it has been in time, so a dead or slow one costs it once.
// For a seat that has not even answered the Prepare, the wait counts from that. Across sites, a lost seat then costs next to nothing.
// If it has left a renewal unanswered too, it counts from that. So a round that a frozen seat has kept waiting for a slice does not wait for it again.
func (s *Sequencer) awaitsSpareVotes(r *sealedRound) bool {
	a, now, wait := s.attempt, s.env.Elapsed(), min(maxSpareWait, s.cfg.RoundLength/10)
	if r.quorumAt == 0 {
		r.quorumAt, a.spareBy = now, now+wait
		for _, end := range []time.Duration{r.proposedAt + wait, now + wait} {
			s.after(max(end-now, 0), func() {
				if s.findSealed(r.round()) == r {
					s.certifyIfVoted(r)
				}
			})
		}
	}
	switch {
	case now >= r.quorumAt+wait:
		a.tardy = ^r.commitVotes.Voted
	case now >= r.proposedAt+wait:
		a.tardy |= ^r.answered
	default:
		a.tardy |= ^r.answered &^ s.lease.heardWithin(ballot.RenewEvery+wait, now)
	}
	a.tardy &^= r.commitVotes.Voted
	return a.heard&^a.tardy&^r.commitVotes.Voted != 0
}

// onLateVote passes the gateways a vote for the newest round that came after it was announced.
//
// No node stores these. Lookups are answered
// at the newest round, so a vote for an older one is of no use.
func (s *Sequencer) onLateVote(from roster.Node, m *ballot.CommitVote) {
	c := s.latest.Checkpoint()
	if m.Ballot != c.Ballot || m.Epoch != c.Epoch || len(m.Signatures) == 0 {
		return
	}
	if s.fullest.Header == c.Header {
		c = s.fullest
	}
	// The last signature is for the round itself, and any others are for its ancestors.
	vote := proof.Vote{Signer: uint8(from.Index), Signature: m.Signatures[len(m.Signatures)-1]}
	at, counted := slices.BinarySearchFunc(c.Votes, vote, func(a, b proof.Vote) int { return cmp.Compare(a.Signer, b.Signer) })
	if counted {
		return
	}
	if !s.epoch.Committee[vote.Signer].Verify(s.epoch.CommitStatement(c.Ballot, c.Header), vote.Signature) {
		s.badReply(from, errors.New("the signature does not verify"))
		return
	}
	if s.env.Elapsed() < s.attempt.spareBy {
		s.attempt.tardy &^= 1 << from.Index
	}
	c.Votes = slices.Insert(slices.Clone(c.Votes), at, vote)
	s.fullest = c
	loop.Broadcast(s.env, s.env.Roster().Gateways(), &wire.LateVotes{Checkpoint: c})
}
