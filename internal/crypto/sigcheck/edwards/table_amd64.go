//go:build !purego

package edwards

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Most of a lone check is 252 doublings, each of which waits for the last. With a table of the
// key's multiples for every digit's place, [k]A - [s]B is a sum of 128 rows, which the lanes share.

const (
	places       = 256 / keyWindowBits
	pointsAPlace = maxKeyDigit + 1
)

// Table holds [d * 16^i]A for one key A, each place i and each digit d. It takes 144 KiB, and is immutable.
type Table struct {
	rows [2 * places * pointsAPlace]row
	key  [32]byte
}

// NewTable takes as long as some ten checks without one. It returns nil for a key that can sign nothing.
func NewTable(key *[32]byte) *Table {
	unit, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || hasSmallOrder(key) {
		return nil
	}
	multiples := make([]edwards25519.Point, 0, places*pointsAPlace)
	for range places {
		p := edwards25519.NewIdentityPoint()
		for range pointsAPlace {
			multiples = append(multiples, *p)
			p.Add(p, unit)
		}
		for range keyWindowBits {
			unit.Add(unit, unit)
		}
	}
	t := &Table{key: *key}
	encoded, xs := encodeAll(multiples)
	new(decoder).decode(t.rows[:], make([]bool, len(encoded)), encoded, xs)
	return t
}

// encodeAll returns each point's encoding, and its x. They share one inversion, where Point.Bytes takes one each.
func encodeAll(points []edwards25519.Point) (encoded, xs [][32]byte) {
	before := make([]field.Element, len(points)) // the product of the earlier points' Z, which is never zero
	rest := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i].Set(rest)
		rest.Multiply(rest, z)
	}
	rest.Invert(rest)
	encoded, xs = make([][32]byte, len(points)), make([][32]byte, len(points))
	for i := range slices.Backward(points) {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverse := before[i].Multiply(&before[i], rest)
		rest.Multiply(rest, z)
		xs[i], encoded[i] = [32]byte(x.Multiply(x, inverse).Bytes()), [32]byte(y.Multiply(y, inverse).Bytes())
		encoded[i][31] |= byte(x.IsNegative()) << 7
	}
	return encoded, xs
}

// baseTable is that of -B.
var baseTable = sync.OnceValue(func() *Table {
	return NewTable((*[32]byte)(new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint()).Bytes()))
})

// addMultiple adds [s]A to the total of the lanes of sum.
func (t *Table) addMultiple(sum *point, s *scalar) {
	const placesAChunk = chunkBits / keyWindowBits
	var halves [2]chunks
	s.split(&halves[0], &halves[1])
	var steps [len(halves) * placesAChunk]picks
	for step := range steps {
		half, within := step/placesAChunk, step%placesAChunk
		w := window{uint(within * keyWindowBits), keyWindowBits}
		for lane, chunk := range &halves[half] {
			place := (half*lanes+lane)*placesAChunk + within
			steps[step][lane] = uint32(2*pointsAPlace*place) + signedRow(w.digit(chunk))
		}
	}
	for step := range steps {
		addRows(sum, &t.rows[0], &steps[step], &steps[(step+1)%len(steps)])
	}
}

// Tabled is a signature by a key that has a Table. Its message may have any length.
type Tabled struct {
	Table     *Table
	Message   []byte
	Signature *[64]byte
	Valid     bool // set by CheckTabled
}

// tabledChecker is the space for checking decodeWidth signatures.
type tabledChecker struct {
	decoder     decoder
	commitments [2 * decodeWidth]row
	// parts[i] has, in each signature's lane, what lane i added up for that signature.
	parts       [lanes]point
	sum         point
	encoded, xs [decodeWidth][32]byte
	onCurve     [decodeWidth]bool
}

var tabledCheckers = sync.Pool{New: func() any { return new(tabledChecker) }}

// CheckTabled judges each signature by its own equation, so a forgery makes no other check dearer.
func CheckTabled(signatures []Tabled) {
	c := tabledCheckers.Get().(*tabledChecker)
	defer tabledCheckers.Put(c)
	for group := range slices.Chunk(signatures, decodeWidth) {
		c.decodeCommitments(group)
		for first := 0; first < len(group); first += lanes {
			c.check(group[first:min(first+lanes, len(group))], first)
		}
	}
}

func (c *tabledChecker) decodeCommitments(group []Tabled) {
	for i := range group {
		c.encoded[i], c.xs[i] = [32]byte(group[i].Signature[:]), [32]byte{}
		// AVX2 takes as long for a few square roots as for sixteen.
		if !IFMA && len(group) <= lanes/2 {
			c.xs[i] = xOf(&c.encoded[i])
		}
	}
	c.decoder.decode(c.commitments[:], c.onCurve[:], c.encoded[:len(group)], c.xs[:])
}

// xOf returns zeros for what is not a point.
func xOf(encoded *[32]byte) [32]byte {
	p, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil {
		return [32]byte{}
	}
	x, _, _, _ := p.ExtendedCoordinates() // Z is 1
	return [32]byte(x.Bytes())
}

// check judges up to one signature a lane, whose Rs have been decoded from number first on.
func (c *tabledChecker) check(group []Tabled, first int) {
	var commitments picks
	var wellFormed uint8
	for i := range group {
		var s scalar
		if !s.setCanonical((*[32]byte)(group[i].Signature[32:])) || !c.onCurve[first+i] {
			continue
		}
		wellFormed |= 1 << i
		commitments[i] = uint32(2 * (first + i))
		k := group[i].challenge()
		c.sum = identity
		group[i].Table.addMultiple(&c.sum, &k)
		baseTable().addMultiple(&c.sum, &s)
		for lane := range c.parts {
			c.parts[lane].moveLane(i, &c.sum, lane)
		}
	}
	c.sum = c.parts[0]
	for lane := 1; lane < lanes; lane++ {
		addPoints(&c.sum, &c.sum, &c.parts[lane])
	}
	addRows(&c.sum, &c.commitments[0], &commitments, &commitments)
	valid := c.sum.smallOrder() & wellFormed // the other lanes hold what earlier checks left
	for i := range group {
		group[i].Valid = valid>>i&1 == 1
	}
}

// challenge returns SHA-512(R | A | M).
func (s *Tabled) challenge() (k scalar) {
	h := sha512.New()
	h.Write(s.Signature[:32])
	h.Write(s.Table.key[:])
	h.Write(s.Message)
	digest := h.Sum(make([]byte, 0, sha512.Size))
	var w wide
	for i := range w {
		w[i] = binary.LittleEndian.Uint64(digest[8*i:])
	}
	k.reduce(&w)
	return k
}
