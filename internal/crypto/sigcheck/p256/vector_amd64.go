//go:build !purego

package p256

import (
	"filippo.io/nistec"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

func init() {
	if edwards.IFMA {
		newCurve = newVector
	}
}

// maxVectorWidth lets the digits of all lanes come from one 64-bit word.
const maxVectorWidth = 64 / lanes

var (
	infinity    = point{y: one}
	infinityRow = row{x: limbs{}, y: one.lane(0), z: limbs{}}
)

// vector is the curve for processors with AVX-512 IFMA.
//
// In a sum each lane takes a different digit of the same multiplier, and has
// buckets of its own. So two lanes never want the same bucket.
type vector struct {
	// These hold vectors, so they come first and are multiples of 64 bytes: an
	// allocation this large starts on a page, which leaves them all aligned.
	buckets                [1<<(maxVectorWidth-1) + 1][lanes]row // by size of digit
	total, running, picked point
	decoder                decoder
	singles                singles

	points [maxPoints]affine
}

func newVector() curve { return new(vector) }

func (c *vector) tuning() tuning { return tuning{sumFrom: 17} }

func (c *vector) decode(encoded []proof.P256Key, onCurve []bool) {
	for first := 0; first < len(encoded); first += decodeGroup {
		end := min(first+decodeGroup, len(encoded))
		c.decoder.decode(c.points[first:end], onCurve[first:end], encoded[first:end])
	}
}

func (c *vector) checkSingly(equations []equation, valid []bool) {
	for first := 0; first < len(equations); first += lanes {
		c.singles.check(c.points[:], equations[first:min(first+lanes, len(equations))], valid)
	}
}

func (c *vector) sum(t terms) *nistec.P256Point {
	width := t.bestWidth(lanes, maxVectorWidth)
	span := lanes * width
	c.total = infinity
	for bit := topStep(span); bit >= 0; bit -= span {
		c.fillBuckets(t.reaching(bit), bit, width)
		c.addBuckets(width)
		if bit > 0 {
			c.total.double(span)
		}
	}

	// Each lane's digits count 2^width times those of the lane below. Horner's rule
	// is serial, so all lanes now do the same.
	var results [lanes]row
	scatter(eachOf(&results), &c.total)
	c.total = infinity
	for lane := lanes - 1; lane >= 0; lane-- {
		r := &results[lane]
		gather(&c.picked, &[lanes]*row{r, r, r, r, r, r, r, r})
		addPoints(&c.total, &c.total, &c.picked)
		if lane > 0 {
			c.total.double(width)
		}
	}
	return c.total.export(0)
}

// fillBuckets adds each term's point to one bucket in each lane, by its eight
// digits from the given bit up. The buckets of size 0 are never read.
func (c *vector) fillBuckets(terms []term, bit, width int) {
	for size := range 1<<(width-1) + 1 {
		for lane := range lanes {
			c.buckets[size][lane] = infinityRow
		}
	}
	for i := range terms {
		var digits [lanes]int
		terms[i].digits(digits[:], bit, width)
		var rows [lanes]*row
		var negative uint8
		for lane := lanes - 1; lane >= 0; lane-- {
			// Without a branch, which would be mispredicted half the time.
			sign := digits[lane] >> 63
			rows[lane] = &c.buckets[(digits[lane]^sign)-sign][lane]
			negative = negative<<1 | uint8(sign&1)
		}
		gather(&c.picked, &rows)
		addAffine(&c.picked, &c.points[terms[i].point], negative)
		scatter(&rows, &c.picked)
	}
}

// addBuckets adds each bucket to the total, times its size.
func (c *vector) addBuckets(width int) {
	c.running = infinity
	for size := 1 << (width - 1); size > 0; size-- {
		gather(&c.picked, eachOf(&c.buckets[size]))
		addPoints(&c.running, &c.running, &c.picked)
		addPoints(&c.total, &c.total, &c.running)
	}
}

// eachOf gives each lane its own one of eight rows.
func eachOf(r *[lanes]row) *[lanes]*row {
	return &[lanes]*row{&r[0], &r[1], &r[2], &r[3], &r[4], &r[5], &r[6], &r[7]}
}

// double multiplies p by 2^times.
func (p *point) double(times int) {
	for range times {
		addPoints(p, p, p)
	}
}

// atInfinity returns a mask of the lanes that hold the point at infinity. Three
// zeros are no point: a wrong addition would leave them, and they must not pass.
func (p *point) atInfinity() uint8 {
	noZ, _ := p.z.classify()
	noY, _ := p.y.classify()
	return noZ &^ noY
}

// export returns one lane as the library's point.
func (p *point) export(lane int) *nistec.P256Point {
	if p.atInfinity()>>lane&1 == 1 {
		return nistec.NewP256Point()
	}
	// The factors of 2^260 cancel in X/Z and Y/Z.
	overZ := p.z.lane(lane).number()
	overZ.ModInverse(overZ, params.P)
	encoded := [65]byte{4} // SEC 1, uncompressed
	for i, e := range []*element{&p.x, &p.y} {
		v := e.lane(lane).number()
		v.Mul(v, overZ).Mod(v, params.P).FillBytes(encoded[1+32*i:][:32])
	}
	exported, err := nistec.NewP256Point().SetBytes(encoded[:])
	if err != nil {
		panic("p256: a sum of curve points is off the curve: this machine miscomputes")
	}
	return exported
}
