package hashbatch

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

func TestRootIsThatOfPackageProof(t *testing.T) {
	roots, rng := proof.EmptyRoots(), rand.New(rand.NewPCG(1, 2))
	for i := range roots {
		roots[i] = treetest.Hash(rng)
		if got, want := Root(roots), roots.Root(); got != want {
			t.Fatalf("with subtree %d changed: %v, want %v", i, got, want)
		}
	}
}

func BenchmarkRoot(b *testing.B) {
	roots := proof.EmptyRoots()
	for name, root := range map[string]func(*proof.Roots) proof.Hash{"batched": Root, "singly": (*proof.Roots).Root} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				root(roots)
			}
		})
	}
}
