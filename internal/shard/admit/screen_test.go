package admit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/proof"
)

var network = proof.Hash{1}

// signed returns the spends of so many owners.
func signed(n int) []spend {
	spends := make([]spend, n)
	for i := range spends {
		seed := sha256.Sum256(fmt.Append(nil, i))
		s := proof.SignSpend(network, ed25519.NewKeyFromSeed(seed[:]), seed, seed)
		spends[i].raw = s[:]
	}
	return spends
}

func (s *spend) forge() { s.raw[proof.SpendPayloadOffset]++ }

func TestSuspectsAreCheckedApartAndJudgedAlike(t *testing.T) {
	spends := signed(40)
	for i := range spends {
		if spends[i].suspect = i%2 == 0; i%3 == 0 {
			spends[i].forge()
		}
	}
	for _, suspectsToo := range []bool{false, true} {
		checkBatch(network, spends, suspectsToo)
		for i, s := range spends {
			if want := i%3 != 0 && (suspectsToo || !s.suspect); s.signed != want || want && s.id != s.raw.StateID() {
				t.Fatalf("spend %d is signed: %v, with the ID %x", i, s.signed, s.id)
			}
		}
	}
}

// BenchmarkForgeries screens batches in which one caller sends some spends, and forges some of those.
func BenchmarkForgeries(b *testing.B) {
	const batches = 16
	for _, c := range []struct{ sent, forged int }{{0, 0}, {1, 1}, {8, 8}, {102, 8}, {102, 102}, {sigcheck.Batch, 8}} {
		for _, marked := range []bool{false, true} {
			b.Run(fmt.Sprintf("forges_%d_of_its_%d/marked=%v", c.forged, c.sent, marked), func(b *testing.B) {
				all := signed(batches * sigcheck.Batch)
				for batch := range slices.Chunk(all, sigcheck.Batch) {
					for i := range c.sent {
						s := &batch[(i*397+100)%len(batch)] // scattered
						if s.suspect = marked; i < c.forged {
							s.forge()
						}
					}
				}
				spends := make([]spend, sigcheck.Batch)
				for i := 0; b.Loop(); i++ {
					copy(spends, all[i%batches*sigcheck.Batch:])
					checkBatch(network, spends, false)
					checkBatch(network, spends, true)
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*sigcheck.Batch), "us/spend")
			})
		}
	}
}
