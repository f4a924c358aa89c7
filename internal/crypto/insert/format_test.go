package insert

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/proof"
)

// A tag that HasTag missed would let a state be spent twice.
func TestHasTagMatchesAPlainSearch(t *testing.T) {
	rng, edges := rand.New(rand.NewPCG(1, 1)), []byte{0, 1, 0x7f, 0x80, 0x81, 0xfe, 0xff}
	for range 200_000 {
		b := make([]byte, proof.TagSize*(1+rng.IntN(proof.MaxCapacity+1)))
		for i := range b {
			b[i] = edges[rng.IntN(len(edges))]
		}
		tag, tags := uint16(b[0])<<8|uint16(b[1]), b[proof.TagSize:]
		if got := HasTag(tags, tag); got != (proof.FindTag(tags, tag) < len(tags)/proof.TagSize) {
			t.Fatalf("HasTag(%x, %04x) = %v", tags, tag, got)
		}
	}
}
