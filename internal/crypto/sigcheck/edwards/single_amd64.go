//go:build !purego

package edwards

import (
	"sync"

	"filippo.io/edwards25519"
)

const (
	keyWindowBits = 4
	maxKeyDigit   = 1 << (keyWindowBits - 1)
)

// baseRows returns the table whose point i is [-i]B, for i up to maxDigit.
var baseRows = sync.OnceValue(func() []row {
	var encoded [maxDigit + 1][32]byte
	p := edwards25519.NewIdentityPoint()
	for i := range encoded {
		encoded[i] = [32]byte(p.Bytes())
		p.Subtract(p, edwards25519.NewGeneratorPoint())
	}
	rows := make([]row, 2*len(encoded))
	new(decoder).decode(rows, make([]bool, len(encoded)), encoded[:], make([][32]byte, len(encoded)))
	return rows
})

// singles checks signatures by their own equations, one in each lane.
type singles struct {
	multiples   [2*maxKeyDigit + 1]point // [maxKeyDigit+i] is [i]A
	sum, picked point
}

// check returns a mask of the lanes whose signature is valid.
func (c *singles) check(rows []row, group *[lanes]*signature) uint8 {
	var keys, commitments picks
	var k, s [lanes][2]chunks
	for lane, sig := range group {
		keys[lane], commitments[lane] = 2*sig.key, 2*sig.r
		sig.k.split(&k[lane][0], &k[lane][1])
		sig.s.split(&s[lane][0], &s[lane][1])
	}
	c.tabulate(rows, &keys)

	base := baseRows()
	c.sum = identity
	for bit := 256 - keyWindowBits; bit >= 0; bit -= keyWindowBits {
		half, chunk, offset := bit/128, bit%128/chunkBits, uint(bit%chunkBits)
		var at picks
		for lane := range at {
			at[lane] = uint32(maxKeyDigit + window{offset, keyWindowBits}.digit(k[lane][half][chunk]))
		}
		pickPoints(&c.picked, c.multiples[:], &at)
		addPoints(&c.sum, &c.sum, &c.picked)
		if bit%8 == 0 {
			for lane := range at {
				at[lane] = signedRow(window{offset, 8}.digit(s[lane][half][chunk]))
			}
			addRows(&c.sum, &base[0], &at, &at)
		}
		if bit > 0 {
			double(&c.sum, keyWindowBits)
		}
	}
	addRows(&c.sum, &rows[0], &commitments, &commitments)
	return c.sum.smallOrder()
}

// tabulate fills in the multiples of each lane's key.
func (c *singles) tabulate(rows []row, keys *picks) {
	c.multiples[maxKeyDigit] = identity
	for i := 1; i <= maxKeyDigit; i++ {
		p := &c.multiples[maxKeyDigit+i]
		*p = c.multiples[maxKeyDigit+i-1]
		addRows(p, &rows[0], keys, keys)
		c.multiples[maxKeyDigit-i].negate(p)
	}
}
