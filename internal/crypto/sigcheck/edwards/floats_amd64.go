//go:build !purego

package edwards

// Without IFMA, long runs of products are quickest in floating point, where they are still exact: gen/fma.go shows why.

// floats is one number mod 2^255-19 in each lane, as the sum of six floats. Float i is a multiple of 2^(42.5 i),
// with the power rounded up. The kernels take and return a magnitude of about one unit of the next float at most,
// and two in the last.
type floats [6][lanes]float64

// floatPoint is a point. Its z and t must be a kernel's results, zero or one, which have half those magnitudes.
type floatPoint struct{ minus, plus, z, t floats }

// floatRow is a row. It stands for its negative too.
type floatRow struct{ minus, plus, t2d [6]float64 }

// setFloats cuts five limbs into floats.
func setFloats(f *[6]float64, l *[5]uint64) {
	f[0] = float64(int64(l[0] & (1<<43 - 1)))
	f[1] = float64(int64(l[0]>>43+l[1]&(1<<34-1)<<8)) * 0x1p43
	f[2] = float64(int64(l[1]>>34+l[2]&(1<<26-1)<<17)) * 0x1p85
	f[3] = float64(int64(l[2]>>26+l[3]&(1<<17-1)<<25)) * 0x1p128
	f[4] = float64(int64(l[3]>>17+l[4]&(1<<9-1)<<34)) * 0x1p170
	f[5] = float64(int64(l[4]>>9)) * 0x1p213
}

func (f *floats) set(e *element) {
	for lane := range lanes {
		var parts [6]float64
		limbs := e.lane(lane)
		setFloats(&parts, &limbs)
		for i, part := range parts {
			f[i][lane] = part
		}
	}
}

// setFloats is the reverse of floats.set. It first adds 8p, which leaves no digit negative.
func (e *element) setFloats(f *floats) {
	const wide, narrow = 8 * (1<<43 - 1), 8 * (1<<42 - 1)
	for lane := range lanes {
		d0, d1 := uint64(int64(f[0][lane])+wide-8*18), uint64(int64(f[1][lane]*0x1p-43)+narrow)
		d2, d3 := uint64(int64(f[2][lane]*0x1p-85)+wide), uint64(int64(f[3][lane]*0x1p-128)+narrow)
		d4, d5 := uint64(int64(f[4][lane]*0x1p-170)+wide), uint64(int64(f[5][lane]*0x1p-213)+narrow)
		e.setLane(lane, [5]uint64{
			d0 + d1<<43&limbMask + 19*(d5>>42), d1>>8 + d2<<34&limbMask, d2>>17 + d3<<26&limbMask, d3>>25 + d4<<17&limbMask, d4>>34 + d5<<9&limbMask,
		})
	}
}

func (f *floats) moveLane(to int, a *floats, from int) {
	f[0][to], f[1][to], f[2][to], f[3][to], f[4][to], f[5][to] = a[0][from], a[1][from], a[2][from], a[3][from], a[4][from], a[5][from]
}

// floatCurve is the curve in floats. Its rows are numbered as a table's are, but one serves for both signs.
type floatCurve struct {
	rows     [maxTerms]floatRow
	identity floatPoint
}

func newFloatCurve() *floatCurve {
	c := new(floatCurve)
	c.identity.minus.set(&one)
	c.identity.plus, c.identity.z = c.identity.minus, c.identity.minus
	return c
}

func (c *floatCurve) setRows(rows []row) {
	for i := range len(rows) / 2 {
		to, from := &c.rows[i], &rows[2*i]
		setFloats(&to.minus, &from.minus)
		setFloats(&to.plus, &from.plus)
		setFloats(&to.t2d, &from.t2d)
	}
}

func (c *floatCurve) clear(p *floatPoint)                    { *p = c.identity }
func (c *floatCurve) addRows(p *floatPoint, at, next *picks) { addRowsFMA(p, &c.rows[0], at, next) }
func (*floatCurve) add(p, q *floatPoint)                     { addPointsFMA(p, p, q) }
func (*floatCurve) double(p *floatPoint, times int)          { doubleFMA(p, times) }

func (*floatCurve) moveLane(p *floatPoint, to int, q *floatPoint, from int) {
	p.minus.moveLane(to, &q.minus, from)
	p.plus.moveLane(to, &q.plus, from)
	p.z.moveLane(to, &q.z, from)
	p.t.moveLane(to, &q.t, from)
}

func (*floatCurve) export(out *point, p *floatPoint) {
	out.minus.setFloats(&p.minus)
	out.plus.setFloats(&p.plus)
	out.z.setFloats(&p.z)
	out.t.setFloats(&p.t)
}
