package chaintest

import (
	"math"
	"math/rand/v2"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Move returns the cut a round later, if the average shard logs so many entries in one. Every
// sixteenth shard is five times as busy as the rest, and each has a new term about once in 10,000 rounds.
func Move(cut proof.Cut, entries float64, rng *rand.Rand) proof.Cut {
	cut = slices.Clone(cut)
	for i := range cut {
		mean := entries * 0.8
		if i%16 == 15 {
			mean *= 5
		}
		cut[i].Index += uint64(max(0, math.Round(mean+math.Sqrt(mean)*rng.NormFloat64())))
		if rng.IntN(10_000) == 0 {
			cut[i].Term++
		}
	}
	return cut
}

// AddCut is Add for a round with another cut.
func (c *Chain) AddCut(cut proof.Cut, roots *proof.Roots, leaves uint64) chain.Round {
	parent := c.Latest()
	block := parent.Child(parent.Header.Time+1000, cut, roots, leaves, nil)
	c.Rounds = append(c.Rounds, chain.Round{Block: block, Certificate: c.Keys.Sign(block.Header).Certificate})
	return c.Latest()
}
