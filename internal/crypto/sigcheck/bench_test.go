package sigcheck

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"keelstone.example/keelstone/proof"
)

const benchSpends = 16384

var distinctOwners = sync.OnceValue(func() []proof.Spend { return newMaker(8).honest(benchSpends, 0) })

// measure goes round all of spends, so that no batch stays in the processor's
// caches and the forgeries fall in different places.
func measure(b *testing.B, spends []proof.Spend, size int) {
	flat, ids, ok := flatten(spends), make([]proof.Hash, size), make([]bool, size)
	batches := len(spends) / size
	Spends(network, flat[:size*proof.SpendSize], ids, ok)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		Spends(network, flat[i%batches*size*proof.SpendSize:][:size*proof.SpendSize], ids, ok)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "us/spend")
}

func BenchmarkSize(b *testing.B) {
	for _, size := range []int{1, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 8192} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { measure(b, distinctOwners(), size) })
	}
}

func BenchmarkForged(b *testing.B) {
	for _, c := range [][2]int{{1024, 1}, {1024, 2}, {1024, 4}, {1024, 8}, {1024, 16}, {1024, 102}, {1024, 1024}, {256, 1}, {256, 3}, {256, 26}, {64, 1}, {64, 6}} {
		size, bad := c[0], c[1]
		b.Run(fmt.Sprintf("%d_of_%d", bad, size), func(b *testing.B) {
			m, spends := newMaker(9), slices.Clone(distinctOwners())
			for batch := range slices.Chunk(spends, size) {
				for _, i := range m.Perm(size)[:bad] {
					batch[i] = forged(batch[i])
				}
			}
			measure(b, spends, size)
		})
	}
}

// The costliest batches start well, and then have forgeries everywhere.
func BenchmarkForgedAfterValidStart(b *testing.B) {
	for _, start := range []int{24, 280, 600} {
		b.Run(fmt.Sprint(start), func(b *testing.B) {
			spends := slices.Clone(distinctOwners())
			for i := range spends {
				if i%Batch >= start {
					spends[i] = forged(spends[i])
				}
			}
			measure(b, spends, Batch)
		})
	}
}

func BenchmarkBusyOwners(b *testing.B) {
	for _, percent := range []int{20, 100} {
		b.Run(fmt.Sprint(percent, "_percent"), func(b *testing.B) {
			measure(b, newMaker(8).honest(benchSpends, float64(percent)/100), Batch)
		})
	}
}

// BenchmarkAllCores reports the time of one core, with GOMAXPROCS of them busy.
func BenchmarkAllCores(b *testing.B) {
	flat := flatten(distinctOwners())
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		ids, ok := make([]proof.Hash, Batch), make([]bool, Batch)
		for i := 0; pb.Next(); i++ {
			Spends(network, flat[i*Batch%benchSpends*proof.SpendSize:][:Batch*proof.SpendSize], ids, ok)
		}
	})
	b.ReportMetric(b.Elapsed().Seconds()*1e6*float64(runtime.GOMAXPROCS(0))/float64(b.N*Batch), "us/spend")
}

func BenchmarkNodeSignatures(b *testing.B) {
	signed := make([]Signed, 64)
	for i := range signed {
		key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize)), make([]byte, 67)
		signed[i] = Signed{proof.PublicKey(key[ed25519.SeedSize:]), message, proof.Signature(ed25519.Sign(key, message))}
	}
	for _, size := range []int{1, 2, 4, 8, 16, 64} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				Messages(signed[:size])
			}
		})
	}
}

func BenchmarkGivenXs(b *testing.B) {
	flat := flatten(newMaker(8).honest(benchSpends, 0.2))
	ids, ok := make([]proof.Hash, benchSpends), make([]bool, benchSpends)
	xs := SpendsFindingXs(network, flat, ids, ok)
	for _, size := range []int{256, 2048} {
		for _, each := range []int{0, len(xs) / benchSpends} {
			b.Run(fmt.Sprint(size, "_with_", each), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					first := i * size % benchSpends
					SpendsGivenXs(network, flat[first*proof.SpendSize:][:size*proof.SpendSize], xs[first*each:][:size*each], ids, ok)
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "us/spend")
			})
		}
	}
}
