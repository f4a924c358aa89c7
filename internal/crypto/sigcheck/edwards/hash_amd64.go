//go:build !purego

package edwards

import (
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
)

const (
	hashStride = 2 * sha512.BlockSize

	// MaxMessage is the longest message: R, A, the message and SHA-512's padding
	// fill two blocks.
	MaxMessage = hashStride - 64 - 17
)

var sha512Start = [8]uint64{
	0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
	0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
}

// hasher computes k = SHA-512(R | A | M) in each lane, for messages that fill the
// same number of blocks.
type hasher struct {
	state  [8][lanes]uint64
	padded [lanes][hashStride]byte
	sizes  [lanes]int // of the messages that the lanes are padded for
}

func paddedSize(messageSize int) int {
	return (64 + messageSize + 17 + sha512.BlockSize - 1) &^ (sha512.BlockSize - 1)
}

// pad prepares a new hasher for messages of the given size.
func (h *hasher) pad(messageSize int) {
	for lane := range h.padded {
		h.padLane(lane, messageSize)
	}
}

func (h *hasher) padLane(lane, messageSize int) {
	h.sizes[lane], h.padded[lane] = messageSize, [hashStride]byte{}
	h.padded[lane][64+messageSize] = 0x80
	binary.BigEndian.PutUint64(h.padded[lane][paddedSize(messageSize)-8:], uint64(8*(64+messageSize)))
}

func (h *hasher) set(lane int, r, a *[32]byte, message []byte) {
	if len(message) != h.sizes[lane] {
		h.padLane(lane, len(message))
	}
	b := &h.padded[lane]
	*(*[32]byte)(b[:]), *(*[32]byte)(b[32:]) = *r, *a
	copy(b[64:], message)
}

// challenges sets the k of one signature from each of the first lanes.
func (h *hasher) challenges(signatures []signature, messageSize int) {
	for i, word := range sha512Start {
		h.state[i] = [lanes]uint64{word, word, word, word, word, word, word, word}
	}
	for at := 0; at < paddedSize(messageSize); at += sha512.BlockSize {
		sha512Block(&h.state, &h.padded[0][at])
	}
	for lane := range signatures {
		var digest wide
		for i := range digest {
			digest[i] = bits.ReverseBytes64(h.state[i][lane])
		}
		signatures[lane].k.reduce(&digest)
	}
}
