package bench

import (
	"math/rand/v2"
	"sync"

	"keelstone.example/keelstone/proof"
)

const (
	recentSeconds = 3
	maxRecent     = 1 << 19
	stripeLeaves  = 4096
)

// recent holds the bindings of the last few seconds, for lookups to ask about.
// It is striped, because a round's answers arrive all at once.
type recent []stripe

type stripe struct {
	mu     sync.Mutex
	leaves []proof.Leaf // a ring, once it is at its capacity
	next   int
}

func newRecent(rate float64) recent {
	total := min(int(rate*recentSeconds)+1, maxRecent)
	r := make(recent, (total+stripeLeaves-1)/stripeLeaves)
	for i := range r {
		r[i].leaves = make([]proof.Leaf, 0, total/len(r))
	}
	return r
}

func (r recent) add(leaf proof.Leaf) {
	s := &r[int(leaf.ID[proof.HashSize/2])%len(r)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.leaves) < cap(s.leaves) {
		s.leaves = append(s.leaves, leaf)
		return
	}
	s.leaves[s.next], s.next = leaf, (s.next+1)%len(s.leaves)
}

// pick always makes one draw, so that timing does not change later ones.
func (r recent) pick(rng *rand.Rand) (proof.Leaf, bool) {
	draw := rng.Uint64()
	s := &r[draw>>32%uint64(len(r))]
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.leaves) == 0 {
		return proof.Leaf{}, false
	}
	return s.leaves[uint32(draw)%uint32(len(s.leaves))], true
}
