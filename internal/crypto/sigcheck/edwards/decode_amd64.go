//go:build !purego

package edwards

import "encoding/hex"

// decodeWidth is the number of points decoded together.
const decodeWidth = 2 * lanes

// decoder turns encoded points into rows.
type decoder struct {
	y, u, v, uv, x          [2]element
	minus, plus, t, negated element
	power                   power
}

// decode sets onCurve[i] to whether encoded[i] is a point, and if so sets rows
// 2i and 2i+1 to it and its negative, and xs[i] to its x.
//
// What xs[i] holds beforehand is a guess at that x, which spares the square root if it
// is right. It goes through correctRoot as a computed root does, so no guess changes a result.
func (d *decoder) decode(rows []row, onCurve []bool, encoded, xs [][32]byte) {
	for first := 0; first < len(encoded); first += decodeWidth {
		group := encoded[first:min(first+decodeWidth, len(encoded))]
		found := d.solve(group, xs[first:][:len(group)])
		for half := 0; half*lanes < len(group); half++ {
			at, n := first+half*lanes, min(lanes, len(group)-half*lanes)
			d.writeRows(rows[2*at:2*(at+n)], half)
		}
		for i := range group {
			onCurve[first+i] = found>>i&1 == 1
		}
	}
}

// solve sets y and x for up to decodeWidth points, and returns a mask of those that are on the curve.
// The equation is vx² = u, where u = y²-1 and v = dy²+1 is never zero.
func (d *decoder) solve(encoded, xs [][32]byte) (found uint16) {
	var signs uint16
	for i := range encoded {
		d.y[i/lanes].setBytes(i%lanes, &encoded[i])
		d.x[i/lanes].setBytes(i%lanes, &xs[i])
		signs |= uint16(encoded[i][31]>>7) << i
	}
	for h := range 2 {
		mul(&d.u[h], &d.y[h], &d.y[h])
		mul(&d.v[h], &d.u[h], &curveD)
		sub(&d.u[h], &d.u[h], &one)
		add(&d.v[h], &d.v[h], &one)
	}
	guessed := xs[0] != [32]byte{}
	if all := uint16(1<<len(encoded) - 1); guessed && d.correctRoots(signs)&all == all {
		return all
	}
	d.guessRoots()
	found = d.correctRoots(signs)
	for i := range xs {
		d.x[i/lanes].putBytes(&xs[i], i%lanes)
	}
	return found
}

// guessRoots sets x to u(uv)^((p-5)/8). If there is a root, that is one, or one times √-1.
func (d *decoder) guessRoots() {
	for h := range 2 {
		mul(&d.uv[h], &d.u[h], &d.v[h])
	}
	d.power.raise(&d.x, &d.uv)
	for h := range 2 {
		mul(&d.x[h], &d.x[h], &d.u[h])
	}
}

func (d *decoder) correctRoots(signs uint16) (found uint16) {
	return uint16(d.correctRoot(0, uint8(signs))) | uint16(d.correctRoot(1, uint8(signs>>lanes)))<<lanes
}

// correctRoot makes x the root with the given sign, and returns a mask of the
// lanes that have one.
func (d *decoder) correctRoot(h int, signs uint8) (found uint8) {
	x, t := &d.x[h], &d.t
	mul(t, x, x)
	mul(t, t, &d.v[h])
	found = equal(t, &d.u[h])
	if found != allLanes {
		add(t, t, &d.u[h])
		turned, _ := classify(t)
		mul(t, x, &rootOfMinusOne)
		blend(x, t, turned)
		found |= turned
	}

	_, odd := classify(x)
	sub(t, &zero, x)
	blend(x, t, odd^signs)
	return found
}

func (d *decoder) writeRows(rows []row, h int) {
	sub(&d.minus, &d.y[h], &d.x[h])
	add(&d.plus, &d.y[h], &d.x[h])
	mul(&d.t, &d.x[h], &d.y[h])
	mul(&d.t, &d.t, &curveD)
	add(&d.t, &d.t, &d.t)
	sub(&d.negated, &zero, &d.t)
	for lane := range min(lanes, len(rows)/2) {
		p, negative := &rows[2*lane], &rows[2*lane+1]
		d.minus.copyLane(&p.minus, lane)
		d.plus.copyLane(&p.plus, lane)
		d.t.copyLane(&p.t2d, lane)
		d.plus.copyLane(&negative.minus, lane)
		d.minus.copyLane(&negative.plus, lane)
		d.negated.copyLane(&negative.t2d, lane)
	}
}

// smallOrderYs is every 255-bit y of a point whose order divides 8.
var smallOrderYs = [...][32]byte{
	fromHex("0000000000000000000000000000000000000000000000000000000000000000"), // order 4
	fromHex("0100000000000000000000000000000000000000000000000000000000000000"), // order 1
	fromHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"), // order 8
	fromHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"), // order 8
	fromHex("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // order 2
	fromHex("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // p, order 4
	fromHex("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), // p+1, order 1
}

func fromHex(digits string) [32]byte {
	b, _ := hex.DecodeString(digits)
	return [32]byte(b)
}

// hasSmallOrder reports whether encoded is a point whose order divides 8.
func hasSmallOrder(encoded *[32]byte) bool {
	for i := range smallOrderYs {
		y := &smallOrderYs[i]
		if y[31] == encoded[31]&0x7f && [31]byte(y[:]) == [31]byte(encoded[:]) {
			return true
		}
	}
	return false
}
