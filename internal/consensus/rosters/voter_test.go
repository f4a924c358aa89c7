package rosters

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
)

// bench is one voter, to which a test shows whatever it likes in the name of all seven.
type bench struct {
	*rig
	voter
	a, b *candidate
}

func newBench(t *testing.T) *bench {
	b := &bench{rig: newRig(t, 1, 0)}
	b.election = electionAfter(b.Network.ID, b.View())
	b.a, _ = b.candidate(b.archive("a"))
	b.b, _ = b.candidate(b.archive("b"))
	return b
}

// offer has five statuses, of which the first shows a lock from that ballot.
func (b *bench) offer(ballot, locked uint64, earlier *Prepared) *Proposal {
	p := &Proposal{Ballot: ballot, Earlier: earlier}
	for seat := range uint8(5) {
		p.Statuses = append(p.Statuses, Status{seat, ballot, locked, signing.Sign(b.Keys[roster.CertifierName(int(seat))], b.statusStatement(ballot, locked))})
		locked = 0
	}
	return p
}

func (b *bench) prepared(ballot uint64, c *candidate, seats int) *Prepared {
	p := &Prepared{Choice: Choice{ballot, c.hash}}
	for seat := range seats {
		p.Votes = append(p.Votes, roster.Vote{Seat: uint8(seat), Signature: signing.Sign(b.Keys[roster.CertifierName(seat)], b.prepareStatement(p.Choice))})
	}
	return p
}

func approveAll(*candidate) error { return nil }

func TestWhatAVoterPrepares(t *testing.T) {
	b := newBench(t)
	edited := func(edit func(*Proposal)) *Proposal {
		p := b.offer(3, 0, nil)
		edit(p)
		return p
	}
	for what, c := range map[string]struct {
		p    *Proposal
		want error
	}{
		"five statuses with no lock":     {b.offer(3, 0, nil), nil},
		"the highest lock":               {b.offer(3, 2, b.prepared(2, b.a, 5)), nil},
		"a later one than the statuses'": {b.offer(3, 1, b.prepared(2, b.a, 5)), nil},
		"a ballot below its promise":     {b.offer(1, 0, nil), errLowBallot},
		"four statuses":                  {edited(func(p *Proposal) { p.Statuses = p.Statuses[1:] }), errNoStatuses},
		"one status twice":               {edited(func(p *Proposal) { p.Statuses[1] = p.Statuses[0] }), errNoStatuses},
		"a status of an earlier ballot":  {edited(func(p *Proposal) { p.Statuses[0] = b.offer(2, 0, nil).Statuses[0] }), errNoStatuses},
		"a status whose lock is hidden":  {edited(func(p *Proposal) { p.Statuses[0].Signature = b.offer(3, 2, nil).Statuses[0].Signature }), errNoStatuses},
		"no regard for a lock":           {b.offer(3, 2, nil), errIgnores},
		"a lower lock":                   {b.offer(3, 2, b.prepared(1, b.a, 5)), errIgnores},
		"another entry than the lock's":  {b.offer(3, 2, b.prepared(2, b.b, 5)), errIgnores},
		"four votes for the lock":        {b.offer(3, 2, b.prepared(2, b.a, 4)), errIgnores},
		"votes from its own ballot":      {b.offer(3, 2, b.prepared(3, b.a, 5)), errIgnores},
	} {
		b.state = state{Promise: 2}
		if err := b.prepare(c.p, b.a, approveAll); !errors.Is(err, c.want) || (err == nil) != (b.Prepared == Choice{3, b.a.hash}) {
			t.Errorf("with %s: %v, and it has prepared %v", what, err, b.Prepared)
		}
	}
}

func TestAVoterPreparesOneEntryInABallot(t *testing.T) {
	b := newBench(t)
	if first, second := b.prepare(b.offer(1, 0, nil), b.a, approveAll), b.prepare(b.offer(1, 0, nil), b.b, approveAll); first != nil || second == nil {
		t.Fatal(first, second)
	}
}

func TestOnlyANewEntryIsJudged(t *testing.T) {
	b := newBench(t)
	withdrawn := func(*candidate) error { return ErrUnapproved }
	if err := b.prepare(b.offer(2, 0, nil), b.a, withdrawn); !errors.Is(err, ErrUnapproved) {
		t.Errorf("a new entry: %v", err)
	}
	if err := b.prepare(b.offer(2, 1, b.prepared(1, b.a, 5)), b.a, withdrawn); err != nil {
		t.Errorf("one that five have prepared: %v", err)
	}
}

func TestAVoterLocksNothingBelowItsPromise(t *testing.T) {
	b := newBench(t)
	b.promise(2)
	if b.lock(*b.prepared(1, b.a, 5), b.a) || !b.lock(*b.prepared(3, b.a, 5), b.a) || b.Promise != 3 {
		t.Fatalf("its state is %+v", b.state)
	}
	if status := b.votes(&b.state, 0, b.Keys[roster.CertifierName(0)]).Status; status.Locked != 3 || !b.validStatus(status) {
		t.Fatalf("its status is %+v", status)
	}
}

func TestNoSeatLeadsTheFirstBallotOfEveryHeight(t *testing.T) {
	b, leaders := newBench(t), map[uint8]bool{}
	for range roster.Seats {
		leaders[b.leader(1)], b.view = true, b.view.Successor()
	}
	if len(leaders) != roster.Seats {
		t.Fatal(leaders)
	}
}

func TestALeaderPassesOverALockThatItIsNotShown(t *testing.T) {
	b := newBench(t)
	votes := &tally{election: b.election}
	for i, status := range b.offer(3, 2, nil).Statuses {
		votes.statuses[i] = &status
	}
	var shown [roster.Seats]*Lock
	if p := propose(votes, 3, &shown, b.b.requests); p != nil {
		t.Fatal("it proposes on four statuses and a claim")
	}
	shown[0] = &Lock{*b.prepared(2, b.a, 5), b.a.requests}
	if p := propose(votes, 3, &shown, b.b.requests); p == nil || p.Requests[0] != b.a.requests[0] || b.prepare(p, b.a, approveAll) != nil {
		t.Fatalf("it proposes %+v", p)
	}
}

// votes signs all that a state allows.
func (e election) votes(s *state, seat uint8, key ed25519.PrivateKey) Votes {
	v, statements, places := e.unsigned(s, seat)
	for i, statement := range statements {
		*places[i] = signing.Sign(key, statement)
	}
	return v
}
