//go:build !purego

package edwards

// power raises pairs of elements to the power (p-5)/8, which is nearly all the work of a square root.
type power struct {
	integers chain[element]
	floats   chain[floats]
	pair     [2]floats
}

func (p *power) raise(out, a *[2]element) {
	if IFMA {
		p.integers.raise(out, a, squarePairIFMA, mulIFMA)
		return
	}
	p.pair[0].set(&a[0])
	p.pair[1].set(&a[1])
	p.floats.raise(&p.pair, &p.pair, squarePairFMA, mulFMA)
	out[0].setFloats(&p.pair[0])
	out[1].setFloats(&p.pair[1])
}

// chain holds the intermediate values of that power.
type chain[E any] struct{ ones5, ones10, ones50, t, squared [2]E }

// raise may be given a as out. The exponent is 250 one bits, a zero and a one.
func (c *chain[E]) raise(out, a *[2]E, squarePair func(out, a *[2]E, times int), mul func(out, a, b *E)) {
	shiftMul := func(out, a *[2]E, shift int, b *[2]E) { // a^(2^shift) * b
		squarePair(&c.squared, a, shift)
		mul(&out[0], &c.squared[0], &b[0])
		mul(&out[1], &c.squared[1], &b[1])
	}
	t := &c.t
	shiftMul(t, a, 1, a) // 2 ones
	shiftMul(t, t, 2, t) // 4
	shiftMul(&c.ones5, t, 1, a)
	shiftMul(&c.ones10, &c.ones5, 5, &c.ones5)
	shiftMul(t, &c.ones10, 10, &c.ones10) // 20
	shiftMul(t, t, 20, t)                 // 40
	shiftMul(&c.ones50, t, 10, &c.ones10)
	shiftMul(t, &c.ones50, 50, &c.ones50) // 100
	shiftMul(t, t, 100, t)                // 200
	shiftMul(t, t, 50, &c.ones50)         // 250
	shiftMul(out, t, 2, a)
}
