package main

import (
	"math/rand/v2"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// roundSize returns the inserts of a round, over the whole network.
func (c config) roundSize(round uint64) int {
	if !c.uneven {
		return c.batch
	}
	random := rand.New(rand.NewPCG(round, 0))
	if random.IntN(50) == 0 { // a stalled round takes three seconds' spends
		return 3 * c.batch
	}
	return c.batch/2 + random.IntN(c.batch+1)
}

// roundLeaves returns those of a round's n inserts that fall in the first
// subtrees, in ID order. They cost about 40 ns each.
func roundLeaves(round uint64, n, subtrees int) []proof.Leaf {
	leaves := make([]proof.Leaf, 0, min(n, n*subtrees/250+64))
	for subtree := range subtrees {
		_ = genesis.Generated{Leaves: uint64(n), Seed: 1 + round}.Scan(uint8(subtree), func(batch []proof.Leaf) error {
			leaves = append(leaves, batch...)
			return nil
		})
	}
	for i := range leaves {
		leaves[i].Round = round
	}
	return leaves
}
