package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Version is the first byte of a Spend, a header and a state proof.
const Version = 1

// The first byte of everything that is hashed with SHA-256. The history tree
// uses RFC 6962's 0x00 and 0x01.
const (
	LeafTag      = 0x10
	ChainTag     = 0x11
	BucketTag    = 0x12
	NodeTag      = 0x13
	StateIDTag   = 0x14
	HeaderTag    = 0x15
	CutTag       = 0x16
	CommitteeTag = 0x17
	NonceLeafTag = 0x18
	NonceNodeTag = 0x19
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a SHA-256 value. Its text form is 64 hex digits.
type Hash [HashSize]byte

// ParseHash reads 64 hex digits, in either case, with or without 0x.
func ParseHash(s string) (Hash, error) {
	var h Hash
	err := h.UnmarshalText([]byte(s))
	return h, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns 64 lower-case hex digits.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what ParseHash reads.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// IsZero reports whether every byte is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

// Compare orders hashes as big-endian numbers.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// Bit returns bit i, counting from the top bit of the first byte. The path to
// a state goes left at depth i if its ID's bit i is 0.
func (h *Hash) Bit(i int) byte { return h[i/8] >> (7 - i%8) & 1 }

// SharesPrefix reports whether the first bits bits of two hashes are equal.
func (h *Hash) SharesPrefix(other *Hash, bits int) bool {
	whole, rest := bits/8, bits%8
	if !bytes.Equal(h[:whole], other[:whole]) {
		return false
	}
	return rest == 0 || (h[whole]^other[whole])>>(8-rest) == 0
}

// decodeHex fills dst exactly from hex digits with an optional 0x.
func decodeHex(dst, text []byte) error {
	text = withoutHexPrefix(text)
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, got %d characters", 2*len(dst), len(text))
	}
	if _, err := hex.Decode(dst, text); err != nil {
		return fmt.Errorf("want %d hex digits (0-9, a-f), got %q", 2*len(dst), string(text))
	}
	return nil
}

func withoutHexPrefix(text []byte) []byte {
	if len(text) >= 2 && text[0] == '0' && (text[1] == 'x' || text[1] == 'X') {
		return text[2:]
	}
	return text
}

// LeafHash returns the hash of one binding.
func LeafHash(leaf Leaf) Hash {
	var b [1 + LeafSize]byte
	b[0] = LeafTag
	copy(b[1:], leaf.ID[:])
	copy(b[1+HashSize:], leaf.Payload[:])
	binary.BigEndian.PutUint64(b[1+2*HashSize:], leaf.Round)
	return sha256.Sum256(b[:])
}

// ChainHash extends a bucket's chain, which starts as zeros, by one leaf hash.
func ChainHash(previous, leaf Hash) Hash { return hashPair(ChainTag, &previous, &leaf) }

// NodeHash returns the hash of an inner node of the state tree.
func NodeHash(left, right Hash) Hash { return hashPair(NodeTag, &left, &right) }

// BucketHash returns the hash of a bucket. tags holds TagSize bytes a leaf,
// big-endian, in chain order, for at most MaxCapacity leaves.
func BucketHash(tags []byte, chain Hash) Hash {
	var b [2 + MaxCapacity*TagSize + HashSize]byte
	b[0], b[1] = BucketTag, byte(len(tags)/TagSize)
	n := 2 + copy(b[2:2+len(tags)], tags)
	n += copy(b[n:n+HashSize], chain[:])
	return sha256.Sum256(b[:n])
}

func hashPair(tag byte, left, right *Hash) Hash {
	var b [1 + 2*HashSize]byte
	b[0] = tag
	copy(b[1:], left[:])
	copy(b[1+HashSize:], right[:])
	return sha256.Sum256(b[:])
}
