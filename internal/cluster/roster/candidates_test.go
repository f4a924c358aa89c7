package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMostCandidatesOutliveAnyShardOrSite(t *testing.T) {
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
		candidates := r.Candidates()
		if len(candidates)%2 == 0 || len(sizes) > 2 && slices.Min(sizes) > 1 && len(candidates) != MaxCandidates {
			t.Fatalf("shards of %v have %d candidates", sizes, len(candidates))
		}
		inSite := map[string]int{}
		for _, n := range candidates {
			if inSite[n.Site]++; 2*inSite[n.Site] > len(candidates) && slices.Min(sizes) > 1 {
				t.Fatalf("site %s has most of %v", n.Site, candidates)
			}
			if len(sizes) == 2 && n.Shard > 0 {
				t.Fatalf("of shards of %v, a majority of the first is not enough for rounds", sizes)
			}
			if MostIn(candidates, []uint16{n.Shard}) && (len(sizes) > 2 || n.Shard > 0) {
				t.Fatalf("of shards of %v, shard %d has most candidates", sizes, n.Shard)
			}
		}
	}
}
