package p256

import (
	"filippo.io/nistec"

	"keelstone.example/keelstone/proof"
)

const maxPortableWidth = 10

// portable is the curve for any processor. The library's Add is right for equal
// points, opposite points and infinity.
type portable struct {
	points  [maxPoints]nistec.P256Point
	buckets [1<<(maxPortableWidth-1) + 1]nistec.P256Point
}

func newPortable() curve { return new(portable) }

func (c *portable) tuning() tuning { return tuning{sumFrom: 64, dearSums: true} }

func (c *portable) decode(encoded []proof.P256Key, onCurve []bool) {
	for i := range encoded {
		_, err := c.points[i].SetBytes(encoded[i][:])
		onCurve[i] = err == nil
	}
}

func (c *portable) checkSingly(equations []equation, valid []bool) {
	for i := range equations {
		e := &equations[i]
		u1, u2 := e.u1.bytes(), e.u2.bytes()
		// These fail only for a scalar of another length.
		sum, _ := nistec.NewP256Point().ScalarBaseMult(u1[:])
		ofKey, _ := nistec.NewP256Point().ScalarMult(&c.points[e.key], u2[:])
		minusR := nistec.NewP256Point().Negate(&c.points[e.r])
		valid[e.index] = sum.Add(sum, ofKey).Add(sum, minusR).IsInfinity() == 1
	}
}

func (c *portable) sum(t terms) *nistec.P256Point {
	width := t.bestWidth(1, maxPortableWidth)
	total := nistec.NewP256Point()
	for bit := topStep(width); bit >= 0; bit -= width {
		for range width {
			total.Double(total)
		}
		c.addDigits(total, t.reaching(bit), bit, width)
	}
	return total
}

// addDigits adds to total each term's point times its digit at the given bit.
func (c *portable) addDigits(total *nistec.P256Point, terms []term, bit, width int) {
	buckets := c.buckets[:1<<(width-1)+1]
	for i := range buckets {
		buckets[i].Set(nistec.NewP256Point())
	}
	var opposite nistec.P256Point
	for i := range terms {
		var digit [1]int
		terms[i].digits(digit[:], bit, width)
		point, size := &c.points[terms[i].point], digit[0]
		if size < 0 {
			point, size = opposite.Negate(point), -size
		}
		if size > 0 {
			accumulate(&buckets[size], point)
		}
	}

	// Bucket i is in the running sum for the last i steps.
	running := nistec.NewP256Point()
	for size := len(buckets) - 1; size > 0; size-- {
		accumulate(running, &buckets[size])
		accumulate(total, running)
	}
}

// accumulate adds p to sum. The library takes constant time, so it would spend a
// whole addition on each bucket's first point.
func accumulate(sum, p *nistec.P256Point) {
	if sum.IsInfinity() == 1 {
		sum.Set(p)
	} else {
		sum.Add(sum, p)
	}
}
