package dispatch

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/proof"
)

// Few states keep the index small, so that its runs often wrap round. Many make it grow.
func TestTheIndexAgreesWithAMap(t *testing.T) {
	for _, states := range []int{50, 5000} {
		random, requests, want := rand.New(rand.NewPCG(1, 2)), table{firsts: newIndex()}, map[proof.Hash]*request{}
		for range 200_000 {
			n := random.IntN(states)
			id := proof.Hash{byte(n), byte(n >> 8)}
			r := requests.first(&id)
			if r != want[id] || requests.firsts.count != len(want) {
				t.Fatalf("state %d: found %p among %d, want %p among %d", n, r, requests.firsts.count, want[id], len(want))
			}
			if r == nil {
				want[id] = requests.add(&Order{ID: id}, nil)
				requests.addFirst(want[id])
			} else {
				requests.removeFirst(r)
				requests.remove(r)
				delete(want, id)
			}
		}
	}
}
