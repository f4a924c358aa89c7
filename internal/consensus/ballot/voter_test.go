package ballot

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// In these scripts "012" means certifiers 0, 1 and 2. With the two liars, any
// three make a quorum.

func TestOneCommitCertifiesAPipeline(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed() // before "a" has its certificate
	s.prepare(1, "aaa", s.cert(1, "a"), "012").agreed()
	s.wantCertified()
	s.commit(1, s.cert(1, "aaa"), "012").agreed()
	s.wantCertified("a", "aa", "aaa")
}

func TestAFailedAttemptIsReplaced(t *testing.T) {
	s := newStage(t)
	s.open(1, "01234").agreed()
	s.prepare(1, "a", s.genesis(), "01234").agreed()
	s.commit(1, s.cert(1, "a"), "01").agreed()

	s.open(2, "234").agreed()
	s.prepare(2, "b", s.genesis(), "234").agreed()
	s.open(2, "01").agreed()
	s.commit(2, s.cert(2, "b"), "012").agreed() // 0 and 1 were locked on "a"
	s.wantCertified("b")
}

func TestALockIsPreparedAgainWithoutItsSlices(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "0").agreed()

	s.open(2, "034").agreed()
	noSlices := func(chain.Block, *Proposal) error { return errors.New("no slices") }
	with := func(p *Proposal) answers {
		return s.ask("034", func(_ int, v *Voter) (Output, error) { return v.Prepare(ballotOf(2), p, noSlices) })
	}
	with(s.proposal(2, "aa", s.cert(1, "a"), "034")).refused("no slices")
	with(s.proposal(2, "a", s.cert(1, "a"), "034")).agreed()
	with(s.proposal(2, "aa", s.cert(2, "a"), "")).refused("no slices")
}

func TestALaggingCertifierSkipsToAPreparedRound(t *testing.T) {
	s := newStage(t)
	s.open(1, "01234").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.send(1, s.proposal(1, "b", s.genesis(), "012"), "3").agreed()
	s.prepare(1, "aa", s.cert(1, "a"), "012").agreed()

	s.send(1, s.proposal(1, "aaa", s.cert(1, "a"), ""), "34").refused(ErrEarly.Error())
	s.send(1, s.proposal(1, "aaa", s.cert(1, "aa"), ""), "34").agreed()
}

func TestRepeatedMessagesGetTheSameVoteAndNeedNoSync(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()
	before := s.voters

	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()
	s.open(1, "012").agreed()
	if s.voters != before {
		t.Fatal("a repeated message changed a voter")
	}
}

// Each test from here to the wiped certifier is an attack that forks a version
// of the protocol without the rule in its name.

func TestFirstHeaderRule(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()

	s.open(2, "234").agreed()
	s.prepare(2, "b", s.genesis(), "234").refused("lock of certifier 2 outranks")
	s.send(2, s.proposal(2, "b", s.genesis(), "34"), "234").refused("4 statuses")
	s.send(2, s.proposal(2, "b", s.genesis(), "334"), "234").refused("repeated")
	s.prepare(2, "b", s.cert(1, "a"), "234").refused("another parent")

	denied := s.proposal(2, "b", s.genesis(), "234")
	denied.Statuses[0].Lock = Rank{}
	s.send(2, denied, "234").refused("did not sign")
	denied.Statuses[0] = s.statuses[[2]int{1, 2}] // from before it locked
	s.send(2, denied, "234").refused("did not sign")
	s.wantCertified("a")
}

func TestParentCheck(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "ba", s.genesis(), "012").refused("does not stand on this certifier's tip")
	s.prepare(1, "ba", s.cert(1, "a"), "012").refused("another parent")
}

func TestRankIsByBallotBeforeRound(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.open(2, "012").agreed()
	s.prepare(2, "b", s.genesis(), "012").agreed()
	s.commit(2, s.cert(2, "b"), "012").agreed()

	s.open(3, "012").agreed()
	s.prepare(3, "aa", s.cert(1, "aa"), "012").refused("outranks") // longer, but older
}

func TestRankIsByRoundWithinABallot(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "aa"), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed() // late: it must not lower the lock

	s.open(2, "012").agreed()
	s.prepare(2, "ab", s.cert(1, "a"), "012").refused("outranks")
}

func TestOneBallotACertificate(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "0").agreed()
	s.open(2, "123").agreed()
	s.prepare(2, "b", s.genesis(), "123").agreed()
	s.commit(2, s.cert(2, "b"), "12").agreed()
	s.open(3, "034").agreed()
	s.prepare(3, "a", s.cert(1, "a"), "034").agreed()
	s.commit(3, s.cert(3, "a"), "34").agreed()
	s.wantCertified() // 0, 3 and 4 have committed to "a", but in two ballots

	s.open(4, "012").agreed()
	s.prepare(4, "b", s.cert(2, "b"), "012").agreed()
	s.commit(4, s.cert(4, "b"), "012").agreed()
	s.wantCertified("b")
}

func TestPromiseCheck(t *testing.T) {
	s := newStage(t)
	s.prepare(0, "a", s.genesis(), "012").refused("promised")
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.open(2, "012").agreed()
	s.prepare(2, "b", s.genesis(), "012").agreed()
	s.commit(2, s.cert(2, "b"), "012").agreed()

	s.commit(1, s.cert(1, "a"), "012").refused("promised")
	s.prepare(1, "aa", s.cert(1, "a"), "012").refused("promised")
	s.open(1, "012").refused("promised")
	s.wantCertified("b")
}

func TestOnlyCertificatesOfThisBallotCount(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.open(2, "012").agreed()
	s.prepare(2, "b", s.genesis(), "012").agreed()

	s.commit(2, s.cert(1, "a"), "012").refused("another ballot")
	s.prepare(2, "aaa", s.cert(1, "aa"), "012").refused(ErrEarly.Error()) // the tip stays on "b"

	relabelled := s.cert(1, "aa")
	relabelled.Ballot = ballotOf(2)
	s.commit(2, relabelled, "012").refused("did not sign")
	s.prepare(2, "aaa", relabelled, "012").refused("did not sign")
}

func TestTipsOnlyMoveForward(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "b", s.genesis(), "012").refused(ErrPassed.Error())
	s.prepare(1, "aa", s.cert(1, "a"), "012").agreed()
	s.prepare(1, "ab", s.cert(1, "a"), "012").refused(ErrPassed.Error())
}

// No exchange with peers can restore a vote that they have not acted on. So a
// certifier that lost its state is one of the two faults: as a third, it forks.
func TestAWipedCertifierCountsAsAFault(t *testing.T) {
	s := newStage(t)
	s.open(1, "01234").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.send(1, s.proposal(1, "b", s.genesis(), "234"), "2").refused(ErrPassed.Error())

	s.voters[2].State = State{}
	s.open(1, "2").agreed() // its peers have the promise, and no lock yet
	s.prepare(1, "b", s.genesis(), "234").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()
	s.commit(1, s.cert(1, "b"), "234").agreed()
	s.wantCertified("a", "b")
}

func TestAnAdoptedLockHasNoRivalInItsOwnBallot(t *testing.T) {
	s := newStage(t)
	s.open(1, "0123").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.ask("34", func(_ int, v *Voter) (Output, error) { return v.Adopt(s.cert(1, "a")) }).agreed()
	s.send(1, s.proposal(1, "b", s.genesis(), "012"), "34").refused("not above")
	s.prepare(1, "ab", s.cert(1, "a"), "34").agreed()
}

func TestAdoptingAPeersLock(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	adopt := func(lock *Prepared) answers {
		return s.ask("3", func(_ int, v *Voter) (Output, error) { return v.Adopt(lock) })
	}
	adopt(s.prepared(1, "b", nil)).refused("2 votes")
	adopt(s.cert(1, "a")).agreed()
	if promise := s.voters[3].State.Promise; promise != ballotOf(1) {
		t.Fatalf("it is locked in ballot 1, and has promised %v", promise)
	}
	adopt(nil).agreed()

	s.open(2, "234").agreed()
	s.prepare(2, "b", s.genesis(), "234").refused("lock of certifier 3 outranks")
}

func TestCommitChecksEveryPartOfTheCertificate(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	other := chaintest.NewKeys("other").Committee()
	for reason, spoil := range map[string]func(*Prepared){
		"round 1 is not an ancestor": func(p *Prepared) { p.Ancestors[0] = s.block("b") },
		"round 0 is not an ancestor": func(p *Prepared) { p.Ancestors = []chain.Block{s.block(""), s.block("a")} },
		"too many":                   func(p *Prepared) { p.Ancestors = make([]chain.Block, MaxAncestors+1) },
		"round 1: the subtree roots": func(p *Prepared) { p.Ancestors[0].Roots = proof.EmptyRoots() },
		"round 2: the subtree roots": func(p *Prepared) { p.Block.Roots = nil },
		"next committee":             func(p *Prepared) { p.Next = &other },
		"4 votes":                    func(p *Prepared) { p.Votes = p.Votes[1:] },
	} {
		p := s.cert(1, "aa")
		spoil(p)
		s.commit(1, p, "012").refused(reason)
	}
	s.wantCertified()
}

func TestNothingStandsOnAHandoverInItsOwnEpoch(t *testing.T) {
	s := newStage(t)
	genesis, next := s.block(""), chaintest.NewKeys("next").Committee()
	s.blocks["h"] = genesis.Child(0, genesis.Cut, genesis.Roots, 0, &next)
	s.open(1, "012").agreed()
	s.prepare(1, "h", s.genesis(), "012").refused("next committee")
	handover := s.proposal(1, "h", s.genesis(), "012")
	handover.Next = &next
	s.send(1, handover, "012").agreed()
	s.prepare(1, "ha", s.genesis(), "012").refused("not in epoch 0")

	// The next epoch starts from it as from a genesis, and from nothing else.
	s.epoch = Epoch{Number: 1, Committee: s.epoch.Committee, Base: s.block("h").Header}
	for i := range s.voters {
		s.voters[i] = Voter{Epoch: s.epoch}
	}
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").refused("not in epoch 1")
	s.prepare(1, "h", s.cert(0, "h"), "012").refused("not in epoch 1")
	s.prepare(1, "ha", s.cert(0, "h"), "012").agreed()
}

func TestOnlyAStrandedLockIsReleased(t *testing.T) {
	p := newProps()
	lock := func(name string, ancestors int, endorsement *Endorsement) *Prepared {
		l := p.prepared(1, name, []int{0, 1, 2})
		l.Ancestors, l.Endorsement = l.Ancestors[len(l.Ancestors)-ancestors:], endorsement
		return l
	}
	for name, c := range map[string]struct {
		lock      *Prepared
		certified string
		released  bool
	}{
		"no lock":                {nil, "a", false},
		"behind":                 {lock("a", 0, nil), "aa", false},
		"certified":              {lock("aa", 0, nil), "aa", false},
		"on the certified round": {lock("aa", 0, nil), "a", false},
		"on the genesis":         {lock("a", 0, nil), "", false},
		"with its ancestors":     {lock("aaa", 2, nil), "", false},
		"endorsed":               {lock("aaa", 0, &Endorsement{}), "a", false},
		"with no ancestors":      {lock("aaa", 0, nil), "a", true},
		"with too few":           {lock("aaa", 1, nil), "", true},
	} {
		v := Voter{p.epoch, State{Promise: ballotOf(2), Lock: c.lock}}
		out := v.Release(chain.Round{Block: p.block(c.certified)})
		if out.Changed != c.released || (v.State.Lock != c.lock) != c.released || v.State.Promise != ballotOf(2) {
			t.Errorf("%s: changed is %v, leaving lock %v and promise %v", name, out.Changed, v.State.Lock.Rank(), v.State.Promise)
		}
	}
}

func TestAReleasedLockLetsNobodyForkACertifiedRound(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.prepare(1, "aaa", s.genesis(), "012").agreed()
	stripped := s.cert(1, "aaa")
	stripped.Ancestors = nil
	certified := chain.Round{Block: s.block("a"), Certificate: proof.Certificate{Ballot: ballotOf(1)}}
	s.ask("012", func(_ int, v *Voter) (Output, error) { return v.Adopt(stripped) }).agreed()
	s.ask("012", func(_ int, v *Voter) (Output, error) { return v.Release(certified), nil }).agreed()

	s.open(2, "012").agreed()
	s.prepare(2, "b", s.genesis(), "012").refused("outranks")
	unfloored := s.proposal(2, "b", s.genesis(), "")
	unfloored.Statuses = append([]Status{s.status(2, 2, Rank{}), s.status(3, 2, Rank{}), s.status(4, 2, Rank{})}, unfloored.Statuses...)
	s.send(2, unfloored, "01").refused("below a certified round")
	s.prepare(2, "ab", s.cert(1, "a"), "012").agreed()
}

// The certifiers that kept their locks go by the statuses alone, so the one that
// released its lock must still speak for the certified round.
func TestOneReleasedLockLetsNobodyForkACertifiedRound(t *testing.T) {
	s := newStage(t)
	s.open(1, "012").agreed()
	s.prepare(1, "a", s.genesis(), "012").agreed()
	s.commit(1, s.cert(1, "a"), "012").agreed()
	s.prepare(1, "aa", s.genesis(), "012").agreed()
	s.prepare(1, "aaa", s.genesis(), "012").agreed()
	stripped := s.cert(1, "aaa")
	stripped.Ancestors = nil
	certified := chain.Round{Block: s.block("a"), Certificate: proof.Certificate{Ballot: ballotOf(1)}}
	s.ask("0", func(_ int, v *Voter) (Output, error) { return v.Adopt(stripped) }).agreed()
	s.ask("0", func(_ int, v *Voter) (Output, error) { return v.Release(certified), nil }).agreed()

	s.open(2, "01234").agreed()
	s.send(2, s.proposal(2, "b", s.genesis(), "034"), "1234").refused("outranks")
	s.send(2, s.proposal(2, "ab", s.cert(1, "a"), "034"), "01234").agreed()
}
