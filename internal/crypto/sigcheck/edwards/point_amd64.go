//go:build !purego

package edwards

var identity = point{minus: one, plus: one, z: one}

// negate sets p, which must not be q, to -q.
func (p *point) negate(q *point) {
	p.minus, p.plus, p.z = q.plus, q.minus, q.z
	sub(&p.t, &zero, &q.t)
}

// moveLane copies one lane of q to one lane of p.
func (p *point) moveLane(to int, q *point, from int) {
	p.minus.moveLane(to, &q.minus, from)
	p.plus.moveLane(to, &q.plus, from)
	p.z.moveLane(to, &q.z, from)
	p.t.moveLane(to, &q.t, from)
}

// smallOrder returns a mask of the lanes in which [8]p is the identity.
func (p *point) smallOrder() uint8 {
	q := *p
	double(&q, 3)
	notAPoint, _ := classify(&q.z) // the formulas never give Z = 0; refuse it all the same
	return equal(&q.minus, &q.z) & equal(&q.plus, &q.z) &^ notAPoint
}

// A table of rows holds point i at 2i and its negative at 2i+1.

// signedRow returns the row of the point numbered |digit|, negated if digit is negative.
func signedRow(digit int32) uint32 {
	sign := digit >> 31
	return uint32(((digit^sign)-sign)<<1 - sign)
}
