package proof_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"testing"

	"keelstone.example/keelstone/proof"
)

// The rule's edge cases are tested with the batch checks that must agree with it.

func newECDSAKey(t *testing.T, curve elliptic.Curve) *ecdsa.PrivateKey {
	private, err := ecdsa.GenerateKey(curve, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return private
}

// Half of all keys have an odd y, and half of all signatures need a negated s.
func TestSignP256(t *testing.T) {
	for i := range 64 {
		private, digest := newECDSAKey(t, elliptic.P256()), proof.Hash(sha256.Sum256([]byte{byte(i)}))
		key, err := proof.NewP256Key(private.Public())
		if err != nil {
			t.Fatal(err)
		}
		signature, err := proof.SignP256(private, digest)
		if err != nil || !key.Verify(digest, signature) {
			t.Fatalf("key %v, signature %x: %v", key, signature, err)
		}
		if _, err := key.Normalize(proof.Hash{}, signature); !errors.Is(err, proof.ErrInvalid) {
			t.Fatalf("Normalize for another digest: %v", err)
		}

		var parsed proof.P256Key
		text, _ := key.MarshalText()
		if err := parsed.UnmarshalText(text); err != nil || parsed != key {
			t.Fatalf("%s parsed as %v: %v", text, parsed, err)
		}
	}
}

// fixedSigner has a P-256 key, and gives one answer whatever it is asked to sign.
type fixedSigner struct {
	*ecdsa.PrivateKey
	answer []byte
}

func (s fixedSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) { return s.answer, nil }

func TestSignP256RefusesOtherSigners(t *testing.T) {
	private := newECDSAKey(t, elliptic.P256())
	for name, signer := range map[string]crypto.Signer{
		"Ed25519":         ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		"P-384":           newECDSAKey(t, elliptic.P384()),
		"not DER":         fixedSigner{private, make([]byte, 64)},
		"negative s":      fixedSigner{private, []byte{0x30, 6, 2, 1, 1, 2, 1, 0xff}},
		"33-byte r":       fixedSigner{private, append(append([]byte{0x30, 38, 2, 33, 1}, make([]byte, 32)...), 2, 1, 1)},
		"wrong signature": fixedSigner{private, []byte{0x30, 6, 2, 1, 1, 2, 1, 1}},
	} {
		if _, err := proof.SignP256(signer, proof.Hash{}); !errors.Is(err, proof.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
