//go:build faults

package sequencer

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// lies is a sequencer's second face. Under the fault sequencer.two-roots it
// proposes a rival for a round, and goes as far with it as the votes allow.
type lies struct {
	attempt      *attempt
	rival        ballot.Prepared
	prepareVotes *ballot.Tally
	lockVotes    *ballot.Tally
	commitVotes  *ballot.Tally
}

// proposing shows the even seats a valid rival first, and the odd seats second.
// The rival inserts nothing, so it needs no attestations.
func (l *lies) proposing(s *Sequencer, r *sealedRound) {
	if len(r.evidence) == 0 || !fault.Active("sequencer.two-roots") {
		return
	}
	a, parent := s.attempt, r.parent
	*l = lies{attempt: a, rival: ballot.Prepared{
		Ballot: a.open.Ballot, Generation: a.open.Generation, Block: parent.Child(r.block.Header.Time, parent.Cut, parent.Roots, parent.Header.Leaves, nil),
	}}
	for _, ancestor := range a.sealed {
		if ancestor.round() < r.round() {
			l.rival.Ancestors = append(l.rival.Ancestors, ancestor.block)
		}
	}
	l.prepareVotes = ballot.NewTally(s.epoch, s.voting().PrepareStatement(a.open.Ballot, l.rival.Block.Header))
	const evenSeats = 0b1010101
	s.sendExcept(evenSeats, s.prepareMessage(r))
	s.sendExcept(0, s.prepareMessage(&sealedRound{parent: parent, block: l.rival.Block}))
}

func (l *lies) overhear(s *Sequencer, from roster.Node, m any) {
	if l.attempt == nil || l.attempt != s.attempt {
		return
	}
	switch m := m.(type) {
	case *ballot.PrepareVote:
		_ = l.prepareVotes.Add(from.Index, []proof.Signature{m.Signature}) // votes for the true header fail here
		if l.prepareVotes.Voted.Quorum() && l.lockVotes == nil {
			l.rival.Votes = l.prepareVotes.Votes(0)
			l.lockVotes = ballot.NewTally(s.epoch, s.voting().LockStatement(l.rival.Ballot, l.rival.Block.Header))
			s.sendExcept(0, ballot.SignCommit(s.epoch, l.attempt.open, l.rival, s.env.Key))
		}
	case *ballot.LockVote:
		if l.lockVotes == nil {
			return
		}
		_ = l.lockVotes.Add(from.Index, []proof.Signature{m.Signature})
		if l.lockVotes.Voted.Quorum() && l.commitVotes == nil {
			l.commitVotes = ballot.NewTally(s.epoch, s.epoch.CommitStatements(l.rival.Ballot, &l.rival)...)
			commit := ballot.SignCommit(s.epoch, l.attempt.open, l.rival, s.env.Key)
			commit.Locked = l.lockVotes.Votes(0)
			s.sendExcept(0, commit)
		}
	case *ballot.CommitVote:
		if l.commitVotes == nil {
			return
		}
		_ = l.commitVotes.Add(from.Index, m.Signatures)
		if l.commitVotes.Voted.Quorum() {
			certificate := proof.Certificate{Ballot: l.rival.Ballot, Votes: l.commitVotes.Votes(len(l.rival.Ancestors))}
			for _, n := range s.env.Roster().Servers() {
				s.env.Send(n.Name, &wire.Certified{Round: chain.Round{Block: l.rival.Block, Certificate: certificate}})
			}
			l.attempt = nil
		}
	}
}
