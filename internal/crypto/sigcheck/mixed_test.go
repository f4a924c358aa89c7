package sigcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// mixedSpends are by distinct owners, a share of them P-256. A third have a last round.
func mixedSpends(count int, p256Share float64) (spends [][]byte) {
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		key := chaintest.P256Key(i)
		if rng.Float64() >= p256Share {
			key = chaintest.Key(i)
		}
		s := chaintest.Sign(network, key, chaintest.Hash(i), chaintest.Hash("payload", i), []uint64{0, 0, 99}[rng.IntN(3)])
		spends = append(spends, s.Append(nil))
	}
	return spends
}

// expectSingleVerdicts checks a batch, and returns how many spends were valid.
func expectSingleVerdicts(t *testing.T, batch spendbatch.Batch) (valid int) {
	t.Helper()
	count, _ := batch.Count()
	ids, ok := make([]proof.Hash, count), slices.Repeat([]bool{true}, count)
	Spends(network, batch, ids, ok)
	for slot, raw := range batch.All() {
		spend, err := proof.ParseSignedSpend(raw)
		want := err == nil && spend.Verify(network) == nil
		if ok[slot] != want || want && ids[slot] != spend.StateID() {
			t.Fatalf("spend %d, %x: got %v with ID %v, want %v", slot, raw, ok[slot], ids[slot], want)
		}
		if want {
			valid++
		}
	}
	return valid
}

func TestEveryByteMattersInAMixedBatch(t *testing.T) {
	var batch spendbatch.Batch
	honest := 0
	for _, original := range mixedSpends(12, 0.5) {
		for at := 1; at < len(original); at++ { // another version would be another length
			altered := slices.Clone(original)
			altered[at] ^= 1 << (at % 8)
			batch, honest = append(append(batch, altered...), original...), honest+1
		}
	}
	onEachPath(t, func(t *testing.T) {
		if valid := expectSingleVerdicts(t, batch); valid != honest {
			t.Errorf("%d are valid, want %d", valid, honest)
		}
	})
}

func FuzzMixedBatch(f *testing.F) {
	f.Add(slices.Concat(mixedSpends(10, 0.5)...))
	f.Fuzz(func(t *testing.T, batch []byte) {
		onEachPath(t, func(t *testing.T) { expectSingleVerdicts(t, batch) })
	})
}

func BenchmarkP256Share(b *testing.B) {
	for _, share := range []float64{0, 0.01, 0.5, 1} {
		spends := mixedSpends(benchSpends/2, share)
		for _, size := range []int{128, Batch} {
			var batches []spendbatch.Batch
			for chunk := range slices.Chunk(spends, size) {
				batches = append(batches, slices.Concat(chunk...))
			}
			b.Run(fmt.Sprintf("%v_of_%d", share, size), func(b *testing.B) {
				ids, ok := make([]proof.Hash, size), make([]bool, size)
				for i := 0; b.Loop(); i++ {
					Spends(network, batches[i%len(batches)], ids, ok)
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "us/spend")
			})
		}
	}
}
