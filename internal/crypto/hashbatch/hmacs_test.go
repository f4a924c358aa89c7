package hashbatch

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestHMACsAreThoseOfTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 200 {
		keys, want, text := make([]proof.Hash, size), make([]proof.Hash, size), make([]byte, 2*size)
		_, _ = random.Read(text)
		for i := range keys {
			_, _ = random.Read(keys[i][:])
			mac := hmac.New(sha256.New, keys[i][:])
			mac.Write(text[i:][:size])
			mac.Sum(want[i][:0])
		}
		HMACs(keys, keys, size, func(i int, message []byte) { copy(message, text[i:]) })
		for i := range keys {
			if keys[i] != want[i] {
				t.Fatalf("message %d, of %d bytes, has the wrong HMAC", i, size)
			}
		}
	}
}
