package ballot

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// certifiedBase is a round that certifiers 0 to 2 and the liars have certified in a ballot, as a base.
func (s *props) certifiedBase(b int, name string) *Prepared {
	round := chain.Round{Block: s.block(name), Certificate: proof.Certificate{Ballot: ballotOf(b)}}
	for _, seat := range []int{0, 1, 2, 5, 6} {
		round.Certificate.Votes = append(round.Certificate.Votes, s.sign(seat, s.epoch.CommitStatement(ballotOf(b), round.Header)))
	}
	return AsBase(round)
}

func TestACertifiedRoundIsABaseForCertifiersThatForgotIt(t *testing.T) {
	s := newStage(t)
	s.open(2, "012").agreed()
	short := s.certifiedBase(1, "aa")
	short.Votes = short.Votes[1:]
	s.prepare(2, "aaa", short, "012").refused("")
	s.prepare(2, "aaa", s.certifiedBase(1, "aa"), "012").agreed()
}

// Ballot 2 certifies "a" as an ancestor, and never prepared it.
func TestACertifiedAncestorIsNoBaseForARival(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "aa"), "0").agreed()
	s.open(2, "01234").agreed()
	s.prepare(2, "aa", s.cert(1, "aa"), "012").agreed()
	s.commit(2, s.cert(2, "aa"), "012").agreed()

	ancestor := s.certifiedBase(2, "a")
	s.send(2, s.proposal(2, "ab", ancestor, ""), "34").refused("")
	s.open(3, "234").agreed()
	s.prepare(3, "ab", ancestor, "234").refused("outranks")
	s.wantCertified("a", "aa")
}

func TestACommitVoteNeedsFiveLocksOfThatHeaderInThatBallot(t *testing.T) {
	p := newProps()
	locks := func(b int, name string, count int) (votes []proof.Vote) {
		for seat := range count {
			votes = append(votes, p.sign(seat, p.epoch.LockStatement(ballotOf(b), p.block(name).Header)))
		}
		return votes
	}
	prepared := p.prepared(2, "ab", []int{0, 1, 2})
	if statements, err := p.epoch.Commit(ballotOf(2), prepared, locks(2, "ab", 5)); err != nil || len(statements) != 2 {
		t.Fatalf("%d statements: %v", len(statements), err)
	}
	for name, votes := range map[string][]proof.Vote{
		"four": locks(2, "ab", 4), "another ballot's": locks(1, "ab", 5), "a rival's": locks(2, "aa", 5),
		"its parent's": locks(2, "a", 5), "the prepare votes": prepared.Votes,
	} {
		if _, err := p.epoch.Commit(ballotOf(2), prepared, votes); err == nil {
			t.Errorf("%s are enough", name)
		}
	}
	prepared.Ancestors[0] = p.block("b")
	if _, err := p.epoch.Commit(ballotOf(2), prepared, locks(2, "ab", 5)); err == nil {
		t.Error("a false ancestor is committed")
	}
}
