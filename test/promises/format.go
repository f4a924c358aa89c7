package promises

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// Hash is a SHA-256 hash or a public key.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// UnmarshalText reads 64 hex digits.
func (h *Hash) UnmarshalText(text []byte) error {
	var b hexBytes
	if err := b.UnmarshalText(text); err != nil || len(b) != len(h) {
		return fmt.Errorf("%q is not 64 hex digits", text)
	}
	*h = Hash(b)
	return nil
}

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	if len(text) >= 2 && strings.EqualFold(string(text[:2]), "0x") {
		text = text[2:]
	}
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// The first byte hashed says what is hashed.
const (
	historyLeafTag = 0x00
	historyNodeTag = 0x01
	leafTag        = 0x10
	chainTag       = 0x11
	bucketTag      = 0x12
	nodeTag        = 0x13
	stateTag       = 0x14
	headerTag      = 0x15
	committeeTag   = 0x17
)

func hash(tag byte, parts ...[]byte) Hash {
	b := append(make([]byte, 0, 256), tag)
	for _, p := range parts {
		b = append(b, p...)
	}
	return sha256.Sum256(b)
}

// cursor reads fixed-width fields. Past the end it gives zeros, and end fails.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) bytes(n int) []byte {
	if len(c.rest) < n {
		c.rest, c.short = nil, true
		return make([]byte, n)
	}
	b := c.rest[:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) byte() int      { return int(c.bytes(1)[0]) }
func (c *cursor) hash() Hash     { return Hash(c.bytes(32)) }
func (c *cursor) uint64() uint64 { return binary.BigEndian.Uint64(c.bytes(8)) }

func (c *cursor) end() error {
	if c.short || len(c.rest) > 0 {
		return errors.New("bytes are missing or left over")
	}
	return nil
}
