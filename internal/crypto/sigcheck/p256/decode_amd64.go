//go:build !purego

package p256

import "keelstone.example/keelstone/proof"

// decodeGroup is the number of points that are decoded together.
const decodeGroup = 4 * lanes

// decoder finds the y of compressed points.
type decoder struct {
	x, ySquared, y [4]element
	earlier        [4]element
	spare          element
}

// decode takes up to decodeGroup points. It leaves nonsense in out for those that
// are not on the curve.
func (d *decoder) decode(out []affine, onCurve []bool, encoded []proof.P256Key) {
	d.x = [4]element{}
	for i := range encoded {
		prefix, x := encoded[i][0], readScalar(encoded[i][1:])
		onCurve[i] = (prefix == 2 || prefix == 3) && x.less(&prime)
		d.x[i/lanes].setLane(i%lanes, limbsOf(x))
	}
	for i := range d.x {
		x, ySquared := &d.x[i], &d.ySquared[i]
		mul(x, x, &intoForm)
		mul(ySquared, x, x)
		sub(ySquared, ySquared, &three)
		mul(ySquared, ySquared, x)
		add(ySquared, ySquared, &curveB)
	}
	d.takeRoots()

	for first := 0; first < len(encoded); first += lanes {
		x, y := &d.x[first/lanes], &d.y[first/lanes]
		mul(&d.spare, y, y)
		sub(&d.spare, &d.spare, &d.ySquared[first/lanes])
		isRoot, _ := d.spare.classify()
		// No point has y = 0, so y and -y always differ in parity.
		_, odd := y.classify()
		sub(&d.spare, &zero, y)

		for lane := range min(lanes, len(encoded)-first) {
			i := first + lane
			onCurve[i] = onCurve[i] && isRoot>>lane&1 == 1
			p := &out[i]
			p.x, p.y, p.minusY = x.lane(lane), y.lane(lane), d.spare.lane(lane)
			if odd>>lane&1 != encoded[i][0]&1 {
				p.y, p.minusY = p.minusY, p.y
			}
		}
	}
}

// takeRoots sets y to ySquared^((p+1)/4), which is a square root if there is one.
// From the top, that exponent is 32 ones, 31 zeros, a one, 95 zeros, a one and 94 zeros.
func (d *decoder) takeRoots() {
	d.y = d.ySquared
	for ones := 1; ones < 32; ones *= 2 {
		d.earlier = d.y
		d.shiftIn(ones, &d.earlier)
	}
	d.shiftIn(32, &d.ySquared)
	d.shiftIn(96, &d.ySquared)
	squareFour(&d.y, 94)
}

// shiftIn sets y to y^(2^shift) * factor.
func (d *decoder) shiftIn(shift int, factor *[4]element) {
	squareFour(&d.y, shift)
	for i := range d.y {
		mul(&d.y[i], &d.y[i], &factor[i])
	}
}
