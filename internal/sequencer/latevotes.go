package sequencer

import (
	"cmp"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// onLateVote passes the gateways a sixth or seventh vote for the newest round. A
// stored proof needs five signers who still sit, so each extra vote carries it
// through one more replacement of a certifier.
//
// Nothing waits for these votes, and no node stores them. Lookups are answered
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
	c.Votes = slices.Insert(slices.Clone(c.Votes), at, vote)
	s.fullest = c
	loop.Broadcast(s.env, s.env.Roster().Gateways(), &wire.LateVotes{Checkpoint: c})
}
