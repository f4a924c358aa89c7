package proof

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// The second version of a spend keeps the first's offsets, and adds a last round:
//
//	version(1) owner(33) source(32) payload(32) signature(64) last round(8)
const (
	SpendVersion2       = 2
	MaxSpendSize        = SpendSize + 8
	SpendDomain2        = "keelstone/spend2"
	MaxSpendMessageSize = SpendMessageSize + 8
)

// MaxLastRound is the highest last round, so that every language can hold one in a number.
const MaxLastRound = 1<<53 - 1

// SignedSpend is a spend of either version, taken apart.
//
// It has one binary form. That is the first version's, a Spend, for an Ed25519
// owner with no last round, and otherwise the second's.
type SignedSpend struct {
	Owner           Owner
	Source, Payload Hash
	Signature       Signature
	// LastRound is the last round that may certify this signature. Zero is no limit.
	LastRound uint64
}

// Sign spends the state (signer's owner, source) to payload on one network. The
// signer is an Ed25519 or P-256 key, which may be held in hardware.
//
// No round after lastRound can certify the spend, unless that is zero. A shard
// takes it only while its last round is at least ten rounds away.
func Sign(network Hash, signer crypto.Signer, source, payload Hash, lastRound uint64) (SignedSpend, error) {
	owner, err := NewOwner(signer.Public())
	if err != nil {
		return SignedSpend{}, err
	}
	s := SignedSpend{Owner: owner, Source: source, Payload: payload, LastRound: min(lastRound, MaxLastRound)}
	message := s.Message(network)
	if _, ok := owner.P256(); ok {
		s.Signature, err = SignP256(signer, sha256.Sum256(message))
		return s, err
	}
	signature, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return SignedSpend{}, fmt.Errorf("sign with Ed25519: %w", err)
	}
	copy(s.Signature[:], signature)
	return s, nil
}

// Version returns the version of the spend's binary form.
func (s *SignedSpend) Version() byte {
	if s.Owner[0] == SchemeEd25519 && s.LastRound == 0 {
		return Version
	}
	return SpendVersion2
}

// StateID returns the ID of the state being spent.
func (s *SignedSpend) StateID() Hash { return s.Owner.StateID(s.Source) }

// Message returns what the owner signs. A P-256 owner signs its SHA-256, as ECDSA does.
func (s *SignedSpend) Message(network Hash) []byte {
	return s.AppendMessage(make([]byte, 0, MaxSpendMessageSize), network, s.StateID())
}

// AppendMessage is Message for a caller that has already worked out s.StateID().
func (s *SignedSpend) AppendMessage(dst []byte, network, stateID Hash) []byte {
	if s.Version() == Version {
		return AppendSpendMessage(dst, network, stateID, s.Payload)
	}
	dst = append(append(dst, SpendDomain2...), network[:]...)
	dst = append(append(dst, stateID[:]...), s.Payload[:]...)
	return binary.BigEndian.AppendUint64(dst, s.LastRound)
}

// Append appends the binary form.
func (s *SignedSpend) Append(dst []byte) []byte {
	dst = append(append(dst, s.Version()), s.Owner[:]...)
	dst = append(append(dst, s.Source[:]...), s.Payload[:]...)
	dst = append(dst, s.Signature[:]...)
	if s.Version() == Version {
		return dst
	}
	return binary.BigEndian.AppendUint64(dst, s.LastRound)
}

// ParseSignedSpend reads the binary form of either version. It checks the format,
// but not the signature.
func ParseSignedSpend(b []byte) (SignedSpend, error) {
	if len(b) > 0 && b[0] > SpendVersion2 {
		return SignedSpend{}, invalid("spend: format version %d, and this program reads versions %d and %d", b[0], Version, SpendVersion2)
	}
	if len(b) == 0 || b[0] != SpendVersion2 {
		first, err := ParseSpend(b)
		return first.Signed(), err
	}
	if len(b) != MaxSpendSize {
		return SignedSpend{}, invalid("spend: %d bytes, want %d in version %d", len(b), MaxSpendSize, SpendVersion2)
	}
	s := SignedSpend{
		Owner: Owner(b[1:]), Source: Hash(b[SpendSourceOffset:]), Payload: Hash(b[SpendPayloadOffset:]),
		Signature: Signature(b[SpendSignatureOffset:]), LastRound: binary.BigEndian.Uint64(b[SpendSize:]),
	}
	if s.Version() != SpendVersion2 {
		return SignedSpend{}, invalid("spend: one with an Ed25519 owner and no last round must be in version %d", Version)
	}
	return s, s.CheckFormat()
}

// CheckFormat checks the owner's scheme, and the range of the last round.
func (s *SignedSpend) CheckFormat() error {
	_, isEd25519 := s.Owner.Ed25519()
	_, isP256 := s.Owner.P256()
	if !isEd25519 && !isP256 {
		return invalid("spend: signature scheme %d, want 1 (Ed25519), or 2 or 3 (P-256)", s.Owner[0])
	}
	if s.LastRound > MaxLastRound {
		return invalid("spend: its last round is above %d", uint64(MaxLastRound))
	}
	return nil
}

// Verify checks the format and the owner's signature.
func (s *SignedSpend) Verify(network Hash) error {
	if err := s.CheckFormat(); err != nil {
		return err
	}
	if !s.Owner.Verify(s.Message(network), s.Signature) {
		return ErrSignature
	}
	return nil
}

// Dead reports whether a verified answer shows, for good, that this signature
// failed: the state was still unspent in its last round, or later.
// It says nothing of other signatures that the owner has made for the state.
func (s *SignedSpend) Dead(a Answer) bool {
	return s.LastRound != 0 && !a.Spent && a.AsOf >= s.LastRound && a.ID == s.StateID()
}

// MarshalText returns the binary form in lower-case hex digits.
func (s SignedSpend) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s.Append(nil)), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (s *SignedSpend) UnmarshalText(text []byte) (err error) {
	var b HexBytes
	if err := b.UnmarshalText(text); err != nil {
		return err
	}
	*s, err = ParseSignedSpend(b)
	return err
}
