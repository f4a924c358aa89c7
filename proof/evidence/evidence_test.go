package evidence

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func newChain(name string) *chaintest.Chain { return chaintest.New(name, proof.EmptyRoots(), 0) }

// forked returns two histories of one network that differ from round 1 on.
func forked() (a, b *chaintest.Chain) {
	a, b = newChain("net"), newChain("net")
	a.Idle()
	b.Add(&proof.Roots{{1}}, 1)
	a.Idle()
	b.Idle()
	return a, b
}

func side(c *chaintest.Chain, round int) Side {
	var handovers []proof.Handover
	for _, r := range c.Rounds {
		if h, ok := r.Handover(); ok {
			handovers = append(handovers, h)
		}
	}
	return NewSide(c.Rounds[round].Checkpoint(), handovers)
}

func TestOnlyTwoCertifiedHistoriesAreEvidence(t *testing.T) {
	a, b := forked()
	a.HandOver(chaintest.NewKeys("a"))
	b.HandOver(chaintest.NewKeys("b"))
	a.Idle()
	b.Idle()
	other := newChain("another net")
	other.Idle()
	keys := chaintest.NewKeys("a")
	fourVotes := NewSide(newChain("net").Keys.Sign(b.Rounds[1].Header, 0, 1, 2, 3), nil)
	for name, c := range map[string]struct {
		fork *Fork
		real bool
	}{
		"one round, two headers": {New(side(a, 1), side(b, 1)), true},
		"a broken link":          {New(side(b, 2), side(a, 1)), true},
		"two later committees":   {New(side(a, 4), side(b, 4)), true},
		"one header twice":       {New(side(a, 1), side(a, 1)), false},
		"an honest link":         {New(side(a, 1), side(a, 2)), false},
		"an honest handover":     {New(side(a, 3), side(a, 4)), false},
		"rounds far apart":       {New(side(a, 1), side(a, 3)), false},
		"another network":        {New(side(a, 1), side(other, 1)), false},
		"four votes":             {New(side(a, 1), fourVotes), false},
		"the wrong committee":    {New(side(a, 1), NewSide(keys.Sign(b.Rounds[1].Header), nil)), false},
	} {
		fork, ok := Parse(c.fork.Encode())
		if _, err := fork.Verify(a.Network); !ok || (err == nil) != c.real {
			t.Errorf("%s: parsed %v, error %v", name, ok, err)
		}
	}
}

func TestSignedBoth(t *testing.T) {
	a, b := forked()
	rounds := [2]proof.Checkpoint{a.Keys.Sign(a.Rounds[1].Header, 0, 1, 2, 3, 4), a.Keys.Sign(b.Rounds[1].Header, 2, 3, 4, 5, 6)}
	if got := SignedBoth(rounds); !slices.Equal(got, []int{2, 3, 4}) {
		t.Fatal(got)
	}
}

func FuzzVerify(f *testing.F) {
	a, b := forked()
	f.Add(New(side(a, 1), side(a, 2)).Encode())
	f.Add(New(side(a, 1), side(b, 1)).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		fork, _ := Parse(data)
		if rounds, err := fork.Verify(a.Network); err == nil && rounds[0].Root == rounds[1].Root {
			t.Fatal("one history passed as a fork")
		}
	})
}
