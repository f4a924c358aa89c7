package signing

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestSignAgreesWithTheStandardLibrary(t *testing.T) {
	for size := range 200 {
		key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(size)}, ed25519.SeedSize)), make([]byte, size)
		if got := Sign(key, message); !bytes.Equal(got[:], ed25519.Sign(key, message)) {
			t.Fatalf("the signatures of %d bytes differ", size)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 67)
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			Sign(key, message)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(key, message)
		}
	})
}
