package proof

import (
	"crypto/ed25519"
	"encoding/hex"
)

// SchemeEd25519 marks an Ed25519 owner, the only kind in a Spend.
const SchemeEd25519 = 1

// The layout of a Spend, after its version and scheme bytes.
const (
	SpendOwnerOffset     = 2
	SpendSourceOffset    = SpendOwnerOffset + ed25519.PublicKeySize
	SpendPayloadOffset   = SpendSourceOffset + HashSize
	SpendSignatureOffset = SpendPayloadOffset + HashSize
	SpendSize            = SpendSignatureOffset + ed25519.SignatureSize
)

// SpendDomain starts the message that an owner signs.
const SpendDomain = "keelstone/spend1"

// SpendMessageSize is the length of that message.
const SpendMessageSize = len(SpendDomain) + 3*HashSize

// Spend is an owner's signed request to bind one of their states to a payload:
//
//	version(1) scheme(1) owner(32) source(32) payload(32) signature(64)
//
// That is the first version. A SignedSpend can also have a P-256 owner, or a last round.
type Spend [SpendSize]byte

// StateID is Owner.StateID for an Ed25519 key.
func StateID(owner PublicKey, source Hash) Hash { return owner.Owner().StateID(source) }

// AppendSpendMessage appends the message that an owner signs.
func AppendSpendMessage(dst []byte, network, stateID, payload Hash) []byte {
	dst = append(append(dst, SpendDomain...), network[:]...)
	return append(append(dst, stateID[:]...), payload[:]...)
}

// NewSpend assembles a spend that was signed elsewhere. It checks nothing.
func NewSpend(owner PublicKey, source, payload Hash, signature Signature) Spend {
	s := Spend{Version, SchemeEd25519}
	copy(s[SpendOwnerOffset:], owner[:])
	copy(s[SpendSourceOffset:], source[:])
	copy(s[SpendPayloadOffset:], payload[:])
	copy(s[SpendSignatureOffset:], signature[:])
	return s
}

// SignSpend spends the state (key's owner, source) to payload on one network.
func SignSpend(network Hash, key ed25519.PrivateKey, source, payload Hash) Spend {
	owner := PublicKey(key[ed25519.SeedSize:])
	message := AppendSpendMessage(make([]byte, 0, SpendMessageSize), network, StateID(owner, source), payload)
	return NewSpend(owner, source, payload, Signature(ed25519.Sign(key, message)))
}

// ParseSpend checks the length, version and scheme, but not the signature.
func ParseSpend(b []byte) (Spend, error) {
	if len(b) != SpendSize {
		return Spend{}, invalid("spend: %d bytes, want %d", len(b), SpendSize)
	}
	s := Spend(b)
	return s, s.CheckFormat()
}

// Owner returns the owner's public key.
func (s *Spend) Owner() PublicKey { return PublicKey(s[SpendOwnerOffset:]) }

// Source returns the hash of the state being spent.
func (s *Spend) Source() Hash { return Hash(s[SpendSourceOffset:]) }

// Payload returns the hash that the state is to be bound to.
func (s *Spend) Payload() Hash { return Hash(s[SpendPayloadOffset:]) }

// Signature returns the owner's signature.
func (s *Spend) Signature() Signature { return Signature(s[SpendSignatureOffset:]) }

// StateID returns the ID of the state being spent.
func (s *Spend) StateID() Hash { return StateID(s.Owner(), s.Source()) }

// CheckFormat checks the version and the scheme.
func (s *Spend) CheckFormat() error {
	if err := checkVersion("spend", s[:]); err != nil {
		return err
	}
	if s[1] != SchemeEd25519 {
		return invalid("spend: signature scheme %d, want %d (Ed25519)", s[1], SchemeEd25519)
	}
	return nil
}

// ErrSignature is the ErrInvalid for a spend that its owner did not sign for this network.
var ErrSignature = invalid("spend: the signature is not the owner's, or is for another network")

// Verify checks the format and the owner's signature.
func (s *Spend) Verify(network Hash) error {
	if err := s.CheckFormat(); err != nil {
		return err
	}
	signed := s.Signed()
	return signed.Verify(network)
}

// Signed takes the spend apart. One that is malformed gives the zero value, which is too.
func (s Spend) Signed() SignedSpend {
	if s.CheckFormat() != nil {
		return SignedSpend{}
	}
	return SignedSpend{Owner: Owner(s[1:]), Source: s.Source(), Payload: s.Payload(), Signature: s.Signature()}
}

// MarshalText returns lower-case hex digits.
func (s Spend) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (s *Spend) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }
