package genesis

import (
	"crypto/sha256"
	"fmt"
	"math"
	"testing"

	"keelstone.example/keelstone/proof"
)

// collect scans subtrees first to last, checking what a Source promises.
func collect(t testing.TB, source Source, first, last int) (all []proof.Leaf) {
	t.Helper()
	for subtree := first; subtree <= last; subtree++ {
		if err := source.Scan(uint8(subtree), func(batch []proof.Leaf) error {
			if len(batch) > batchLeaves {
				return fmt.Errorf("a batch has %d leaves", len(batch))
			}
			for _, leaf := range batch {
				if int(leaf.ID[0]) != subtree || leaf.Round != 0 || len(all) > 0 && compareIDs(&all[len(all)-1], &leaf) >= 0 {
					return fmt.Errorf("%v is out of place in subtree %d", leaf, subtree)
				}
				all = append(all, leaf)
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func TestScanAndLeafAgree(t *testing.T) {
	for _, n := range []uint64{0, 1, 2, 3, 255, 513, 10_000, 1_500_000} {
		g := Generated{Leaves: n, Seed: n % 7}
		all := collect(t, g, 0, 255)
		if uint64(len(all)) != n {
			t.Fatalf("got %d leaves, want %d", len(all), n)
		}
		for i := uint64(0); i < n; i += 1 + n/20_000 {
			if g.Leaf(i) != all[i] {
				t.Fatalf("leaf %d of %d differs from the scan's", i, n)
			}
		}
	}
}

// Networks in use have these leaves in their roots.
func TestGeneratedLeavesNeverChange(t *testing.T) {
	sum := sha256.New()
	for _, g := range []Generated{{1, 0}, {1000, 1}, {1000, 2}, {200_000_000, 1}, {20_000_000_000, math.MaxUint64}} {
		for i := uint64(0); i < g.Leaves; i += 1 + g.Leaves/500 {
			sum.Write(g.Leaf(i).Append(nil))
		}
	}
	if got, want := fmt.Sprintf("%x", sum.Sum(nil)), "1a2152c14fa45df6f4db8233d89e0b48a9afcd9f165c2c2f867cbfa5aaee1fa0"; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

// With hashes for IDs, a prefix's count has a variance equal to its mean. IDs
// spread more evenly than that would make a tree's buckets split in step.
func TestPrefixCountsVaryAsHashesWould(t *testing.T) {
	all := collect(t, Generated{Leaves: 1 << 21, Seed: 5}, 0, 255)
	for _, c := range []struct{ offset, bits int }{{0, 8}, {0, 11}, {0, 16}, {0, 20}, {2, 16}, {30, 16}} {
		counts := make([]float64, 1<<c.bits)
		for i := range all {
			id := append(all[i].ID[:], 0)[c.offset:]
			counts[(int(id[0])<<16|int(id[1])<<8|int(id[2]))>>(24-c.bits)]++
		}
		cells, ratio := float64(len(counts)), 0.0
		mean := float64(len(all)) / cells
		for _, n := range counts {
			ratio += (n - mean) * (n - mean) / mean / cells
		}
		if math.Abs(ratio-1) > 4*math.Sqrt(2/cells) {
			t.Errorf("%d bits at byte %d: the variance is %.3f times the mean", c.bits, c.offset, ratio)
		}
	}
}

func BenchmarkScan(b *testing.B) {
	leaves := 0
	for i := 0; b.Loop(); i++ {
		_ = Generated{Leaves: 200_000_000}.Scan(uint8(i), func(batch []proof.Leaf) error {
			leaves += len(batch)
			return nil
		})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(leaves), "ns/leaf")
}

func BenchmarkLeaf(b *testing.B) {
	for i := uint64(0); b.Loop(); i++ {
		Generated{Leaves: 200_000_000}.Leaf(mix(i) % 200_000_000)
	}
}
