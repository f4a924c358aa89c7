package proof

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// OwnerSize is the length of an Owner.
const OwnerSize = P256KeySize

// Owner is the key of a state's owner, in either scheme: SchemeEd25519 and then
// a PublicKey, or a P256Key, which starts with 2 or 3.
//
// Its text form is the key's own, so 64 hex digits for Ed25519 and 66 for P-256.
type Owner [OwnerSize]byte

// Owner returns the key as an owner.
func (k PublicKey) Owner() Owner {
	o := Owner{SchemeEd25519}
	copy(o[1:], k[:])
	return o
}

// Owner returns the key as an owner.
func (k P256Key) Owner() Owner { return Owner(k) }

// NewOwner takes the public half of an Ed25519 or P-256 crypto.Signer.
func NewOwner(public crypto.PublicKey) (Owner, error) {
	if key, ok := public.(ed25519.PublicKey); ok && len(key) == ed25519.PublicKeySize {
		return PublicKey(key).Owner(), nil
	}
	key, err := NewP256Key(public)
	if err != nil {
		return Owner{}, invalid("key: it is neither Ed25519 nor ECDSA on P-256")
	}
	return key.Owner(), nil
}

// Ed25519 returns the owner's key, and whether it is of that scheme.
func (o Owner) Ed25519() (PublicKey, bool) { return PublicKey(o[1:]), o[0] == SchemeEd25519 }

// P256 returns the owner's key, and whether it is of that scheme.
func (o Owner) P256() (P256Key, bool) { return P256Key(o), o[0] == p256EvenY || o[0] == p256OddY }

// StateID names the owner's state with this source. It covers the key and its
// scheme, so nobody else can spend or freeze the state.
func (o Owner) StateID(source Hash) Hash {
	var b [1 + OwnerSize + HashSize]byte
	b[0] = StateIDTag
	copy(b[1:], o[:])
	copy(b[1+OwnerSize:], source[:])
	return sha256.Sum256(b[:])
}

// Verify reports whether signature is the owner's over message, by its scheme's rule.
func (o Owner) Verify(message []byte, signature Signature) bool {
	if key, ok := o.Ed25519(); ok {
		return key.Verify(message, signature)
	}
	key, ok := o.P256()
	return ok && key.Verify(sha256.Sum256(message), signature)
}

func (o Owner) String() string {
	if key, ok := o.Ed25519(); ok {
		return key.String()
	}
	return hex.EncodeToString(o[:])
}

// MarshalText returns lower-case hex digits.
func (o Owner) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (o *Owner) UnmarshalText(text []byte) error {
	if digits := withoutHexPrefix(text); len(digits) == 2*(2*P256KeySize-1) && string(digits[:2]) == "04" {
		return errors.New("a P-256 key must be compressed to 66 hex digits, and this one has 130")
	}
	if len(withoutHexPrefix(text)) != 2*P256KeySize {
		o[0] = SchemeEd25519
		return decodeHex(o[1:], text)
	}
	if err := decodeHex(o[:], text); err != nil {
		return err
	}
	if _, ok := o.P256(); !ok {
		return fmt.Errorf("want 64 hex digits for Ed25519, or 66 that start with 02 or 03 for P-256, got 66 that start with %02x", o[0])
	}
	return nil
}
