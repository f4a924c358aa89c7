package proof

import (
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/keelstone/internal/crypto/sigrule"
)

// PublicKey is an Ed25519 public key. Its text form is 64 hex digits.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature. Its text form is 128 hex digits.
type Signature [ed25519.SignatureSize]byte

// Verify reports whether signature is the key's over message, by the one rule
// that Keelstone has: ZIP-215, with keys of small order refused.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return sigrule.Verify(k, message, signature)
}

// Usable reports whether the key is a curve point, in its one canonical
// encoding, and not of small order. Every key made from a private key is.
func (k PublicKey) Usable() bool {
	encoded := curve.CompressedEdwardsY(k)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&encoded)
	return err == nil && encoded.IsCanonicalVartime() && !point.IsSmallOrder()
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns lower-case hex digits.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// MarshalText returns lower-case hex digits.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }
