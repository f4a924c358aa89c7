package proof

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/asn1"
	"encoding/hex"
	"fmt"
	"math/big"

	"filippo.io/nistec"
)

// P256KeySize is the length of a P256Key.
const P256KeySize = 1 + p256NumberSize

const (
	p256NumberSize = 32
	// A compressed point starts with one of these.
	p256EvenY, p256OddY = 2, 3
)

// p256Order is n, the number of points on the curve.
var p256Order = elliptic.P256().Params().N

// P256Key is a P-256 public key in the compressed form of SEC 1: 2 if y is even
// or 3 if it is odd, then x. Its text form is 66 hex digits.
//
// Its signatures are r and then s, each 32 bytes and big-endian, as in WebCrypto.
type P256Key [P256KeySize]byte

// NewP256Key compresses the public half of a P-256 crypto.Signer.
func NewP256Key(public crypto.PublicKey) (P256Key, error) {
	key, ok := public.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() {
		return P256Key{}, invalid("key: not ECDSA on P-256")
	}
	xy, err := key.Bytes()
	if err != nil {
		return P256Key{}, invalid("key: %v", err)
	}
	compressed := P256Key(xy)
	compressed[0] = p256EvenY + xy[len(xy)-1]%2
	return compressed, nil
}

// Verify reports whether signature is the key's over digest, by the one rule that
// Keelstone has. The key is a curve point Q with x < p, r and s are from 1 to
// n-1, and with the digest read as a number e, the point
//
//	R = [e/s]G + [r/s]Q
//
// has x equal to r and an even y.
//
// ECDSA asks only that x be r mod n. Under the stricter rule r names one point,
// which lets many signatures be checked in one equation. Pass what an ordinary
// signer returns through Normalize.
func (k P256Key) Verify(digest Hash, signature Signature) bool {
	prefix, ok := k.commitment(digest, signature)
	return ok && prefix == p256EvenY
}

// Normalize turns an ordinary ECDSA signature into the one that Verify accepts.
// It needs no secret: if R has an odd y, it replaces s with n-s, which negates R.
//
// It fails if the signature is not the key's over digest, or if R has an x of n
// or more. Signing makes such an R once in 2^130 times.
func (k P256Key) Normalize(digest Hash, signature Signature) (Signature, error) {
	prefix, ok := k.commitment(digest, signature)
	if !ok {
		return Signature{}, invalid("signature: not by this P-256 key over this digest")
	}
	if prefix != p256EvenY {
		s := new(big.Int).SetBytes(signature[p256NumberSize:])
		s.Sub(p256Order, s).FillBytes(signature[p256NumberSize:])
	}
	return signature, nil
}

// commitment computes R. It returns the first byte of R's compressed form, and
// whether the signature meets every part of the rule but the even y.
func (k P256Key) commitment(digest Hash, signature Signature) (prefix byte, ok bool) {
	r := new(big.Int).SetBytes(signature[:p256NumberSize])
	s := new(big.Int).SetBytes(signature[p256NumberSize:])
	if !isP256Scalar(r) || !isP256Scalar(s) {
		return 0, false
	}
	key, err := nistec.NewP256Point().SetBytes(k[:])
	if err != nil {
		return 0, false
	}

	inverse := new(big.Int).ModInverse(s, p256Order)
	overS := func(v *big.Int) []byte {
		quotient := new(big.Int).Mul(v, inverse)
		return quotient.Mod(quotient, p256Order).FillBytes(make([]byte, p256NumberSize))
	}
	// These fail only for a scalar of another length.
	point, _ := nistec.NewP256Point().ScalarBaseMult(overS(new(big.Int).SetBytes(digest[:])))
	key, _ = key.ScalarMult(key, overS(r))

	// The point at infinity is one byte long, so it equals no r.
	encoded := point.Add(point, key).BytesCompressed()
	return encoded[0], bytes.Equal(encoded[1:], signature[:p256NumberSize])
}

func isP256Scalar(v *big.Int) bool { return v.Sign() > 0 && v.Cmp(p256Order) < 0 }

// SignP256 signs a SHA-256 digest and normalizes the signature. The signer may be
// an *ecdsa.PrivateKey, or a key that is held in hardware.
func SignP256(signer crypto.Signer, digest Hash) (Signature, error) {
	key, err := NewP256Key(signer.Public())
	if err != nil {
		return Signature{}, err
	}
	der, err := signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	if err != nil {
		return Signature{}, fmt.Errorf("sign with P-256: %w", err)
	}
	var numbers struct{ R, S *big.Int }
	rest, err := asn1.Unmarshal(der, &numbers)
	if err != nil || len(rest) > 0 || !isP256Scalar(numbers.R) || !isP256Scalar(numbers.S) {
		return Signature{}, invalid("signature: the signer did not return ECDSA's r and s in DER")
	}
	var signature Signature
	numbers.R.FillBytes(signature[:p256NumberSize])
	numbers.S.FillBytes(signature[p256NumberSize:])
	return key.Normalize(digest, signature)
}

// Usable reports whether the key is a curve point. Every key made from a private key is.
func (k P256Key) Usable() bool {
	_, err := nistec.NewP256Point().SetBytes(k[:])
	return err == nil
}

func (k P256Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns lower-case hex digits.
func (k P256Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (k *P256Key) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }
