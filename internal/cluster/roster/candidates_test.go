package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQuorumOfCandidatesOutlivesAnySiteOrAShardAndAMinorityOfTheRest(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		r, sizes := new(Roster), make([]int, 1+rng.IntN(9))
		for shard := range sizes {
			sizes[shard] = 1 + 2*rng.IntN(4)
			sites := rng.Perm(4) // so no site has most of a shard
			for _, n := range NewReplicas(uint16(shard), 0, sizes[shard]) {
				n.Site = fmt.Sprint(sites[n.Index%4])
				r.Nodes = append(r.Nodes, n)
			}
		}
		candidates, minority := map[string]bool{}, map[string]bool{}
		for _, n := range r.Candidates() {
			candidates[n.Name] = true
		}
		for shard, size := range sizes {
			for _, i := range rng.Perm(size)[:size/2] {
				minority[AggregatorName(uint16(shard), i)] = true
			}
		}
		for dead := range len(sizes) + 1 {
			left := func(n Node) bool { return candidates[n.Name] && !minority[n.Name] && int(n.Shard) != dead }
			if r.CandidateQuorum(left) != (len(sizes) > 2 || dead > 0) {
				t.Fatalf("of shards of %v, without shard %d and %v, there is a quorum: %v", sizes, dead, minority, r.CandidateQuorum(left))
			}
		}
		for site := range 4 {
			if slices.Min(sizes) > 1 && !r.CandidateQuorum(func(n Node) bool { return n.Site != fmt.Sprint(site) }) {
				t.Fatalf("shards of %v have no quorum without site %d", sizes, site)
			}
		}
	}
}

func TestAnyTwoQuorumsMeet(t *testing.T) {
	groups := [][]int{{0, 1, 2}, {3}, {4, 5, 6, 7, 8}, {9, 10}, {11, 12, 13}}
	for side := range 1 << 14 {
		if Quorum(groups, func(i int) bool { return side>>i&1 == 0 }) && Quorum(groups, func(i int) bool { return side>>i&1 == 1 }) {
			t.Fatalf("%b and the rest are both quorums", side)
		}
	}
}
