package ballot

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestTallyCountsOnlyVerifiedVotesAndStopsAtFive(t *testing.T) {
	p := newProps()
	first, second := []byte("first"), []byte("second")
	tally := NewTally(p.epoch, first, second)
	both := func(seat int) []proof.Signature {
		return []proof.Signature{p.sign(seat, first).Signature, p.sign(seat, second).Signature}
	}
	for name, signatures := range map[string][]proof.Signature{
		"another's": both(1), "half": both(0)[:1], "half forged": {both(0)[0], {}},
	} {
		if tally.Add(0, signatures) == nil {
			t.Errorf("%s signatures counted", name)
		}
	}
	for _, seat := range []int{6, 6, 0, 4, 2, 3, 1} {
		if err := tally.Add(seat, both(seat)); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.epoch.Committee.VerifyVotes(second, tally.Votes(1)); err != nil || tally.Voted != 0b1011101 {
		t.Fatalf("seats %07b voted: %v", tally.Voted, err)
	}
}

func TestCanvassPicksTheHighestLockThatLeavesNoHole(t *testing.T) {
	p := newProps()
	quorum := []int{0, 1, 2}
	genesis, a, aa := p.prepared(0, "", nil), p.prepared(1, "a", quorum), p.prepared(1, "aa", quorum)
	stripped := *aa
	stripped.Ancestors = nil

	c := NewCanvass(p.epoch, ballotOf(2))
	add := func(seat int, lock *Prepared) error {
		return c.Add(seat, &Promised{Lock: lock, Signature: p.status(seat, 2, lock.Rank()).Signature})
	}
	if add(5, p.prepared(1, "b", nil)) == nil || add(5, p.prepared(2, "b", quorum)) == nil {
		t.Fatal("counted a lock that has too few votes, or is of this ballot")
	}
	if c.Add(5, &Promised{Signature: p.status(5, 2, a.Rank()).Signature}) == nil {
		t.Fatal("counted a status whose lock was withheld")
	}
	for seat, lock := range []*Prepared{nil, a, nil, nil, &stripped} {
		if err := add(seat, lock); err != nil {
			t.Fatal(err)
		}
	}
	if _, _, ok := c.Choose(genesis, genesis.Block.Header); ok {
		t.Fatal("chose a base although round 1 could never be certified under the fifth lock")
	}
	if base, _, ok := c.Choose(aa, genesis.Block.Header); !ok || base != aa {
		t.Fatal("did not use the whole copy of that lock from the log")
	}
	if err := add(6, nil); err != nil {
		t.Fatal(err)
	}
	base, statuses, ok := c.Choose(genesis, genesis.Block.Header)
	if !ok || base != a || p.epoch.justifies(ballotOf(2), base.Rank(), statuses) != nil {
		t.Fatalf("with a sixth status, chose %v (%v), want round 1", base.Rank(), ok)
	}
}
