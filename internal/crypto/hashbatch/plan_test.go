package hashbatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// checkRandomPlan asks for width hashes of each kind and level, and compares
// every one with package proof's.
func checkRandomPlan(t *testing.T, p *Plan, rng *rand.Rand, width int) {
	p.Reset()
	refs, want := []Ref{Zero}, map[Ref]proof.Hash{Zero: {}}
	// wave adds hashes that depend only on earlier waves.
	wave := func(add func(x, y Ref) (Ref, proof.Hash)) {
		earlier := len(refs)
		for range width {
			ref, hash := add(refs[rng.IntN(earlier)], refs[rng.IntN(earlier)])
			refs, want[ref] = append(refs, ref), hash
		}
	}
	for range 2 { // a plan can go on after Run
		wave(func(_, _ Ref) (Ref, proof.Hash) { h := treetest.Hash(rng); return p.Known(&h), h })
		wave(func(_, _ Ref) (Ref, proof.Hash) {
			leaf := proof.Leaf{ID: treetest.Hash(rng), Payload: treetest.Hash(rng), Round: rng.Uint64()}
			return p.Leaf(&leaf), proof.LeafHash(leaf)
		})
		for step := range 3 {
			wave(func(x, y Ref) (Ref, proof.Hash) { return p.Chain(step, x, y), proof.ChainHash(want[x], want[y]) })
		}
		wave(func(chain, _ Ref) (Ref, proof.Hash) {
			tags := make([]byte, proof.TagSize*rng.IntN(proof.MaxCapacity+1))
			for i := range tags {
				tags[i] = byte(rng.Uint32())
			}
			return p.Bucket(tags, chain), proof.BucketHash(tags, want[chain])
		})
		for _, depth := range []int{254, 9, 8} {
			wave(func(x, y Ref) (Ref, proof.Hash) { return p.Node(depth, x, y), proof.NodeHash(want[x], want[y]) })
		}
		p.Run()
		for i, ref := range refs {
			if got := *p.Hash(ref); got != want[ref] {
				t.Fatalf("width %d: hash %d is %s, want %s", width, i, got, want[ref])
			}
		}
	}
}

func checkEveryWidth(t *testing.T) {
	var p Plan
	rng := rand.New(rand.NewPCG(1, 2))
	for width := range 200 {
		checkRandomPlan(t, &p, rng, width)
		checkRandomPlan(t, new(Plan), rng, width)
	}
}

func TestPlanMatchesProof(t *testing.T) { checkEveryWidth(t) }

func TestStateIDsMatchProof(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var batch spendbatch.Batch
	var want []proof.Hash
	for range 3 * leafWave {
		got := make([]proof.Hash, len(want)+1)
		StateIDs(batch, got)
		if !slices.Equal(got, append(want, proof.Hash{})) {
			t.Fatalf("wrong IDs for %d spends", len(want))
		}
		spend := proof.SignedSpend{Source: treetest.Hash(rng), Payload: treetest.Hash(rng), LastRound: rng.Uint64N(2)}
		key := treetest.Hash(rng)
		spend.Owner[0] = byte(1 + rng.IntN(3))
		copy(spend.Owner[1:], key[:])
		batch, want = spend.Append(batch), append(want, spend.StateID())
	}
}

func FuzzPlan(f *testing.F) {
	f.Add(uint64(0), uint8(21))
	f.Fuzz(func(t *testing.T, seed uint64, width uint8) {
		checkRandomPlan(t, new(Plan), rand.New(rand.NewPCG(seed, 0)), int(width))
	})
}

func BenchmarkNodes(b *testing.B) {
	for _, width := range []int{1, 2, 4, 6, 8, 10, 16, 1024} {
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			var p Plan
			for b.Loop() {
				p.Reset()
				for range width {
					p.Node(0, Zero, Zero)
				}
				p.Run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*width), "ns/hash")
		})
	}
}
