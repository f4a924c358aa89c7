package simloop

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestARememberedSignaturePassesForNothingElse(t *testing.T) {
	signer := New(1, Options{}).Keys["certifier-0"]
	// The key, the signature and the message, so that each bit of all three can be flipped.
	const signatureAt, messageAt = ed25519.PublicKeySize, ed25519.PublicKeySize + ed25519.SignatureSize
	vote := []byte("a vote")
	all := append(append(signer.Public().(ed25519.PublicKey), ed25519.Sign(signer, vote)...), vote...)
	passes := func(b []byte) bool { return proof.PublicKey(b).Verify(b[messageAt:], proof.Signature(b[signatureAt:])) }
	for range 2 { // the second time, each has been seen
		if !passes(all) || passes(all[:len(all)-1]) {
			t.Fatal("the signature fails, or passes for a shorter message")
		}
		for bit := range 8 * len(all) {
			all[bit/8] ^= 1 << (bit % 8)
			if passes(all) {
				t.Fatalf("it passes with bit %d flipped", bit)
			}
			all[bit/8] ^= 1 << (bit % 8)
		}
	}
}
