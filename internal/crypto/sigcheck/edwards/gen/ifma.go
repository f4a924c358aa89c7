package main

import (
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	limbs       = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbs * vectorSize

	// maxFactor is the largest limb that IFMA multiplies correctly. It bounds
	// every element in memory.
	maxFactor = 1<<52 - 1
	// maxProduct bounds the limbs of a product before its carry. Limb 0 is the
	// worst: one low half, and 19 times four low and five doubled high halves.
	maxProduct = (1 + 19*(4+2*5)) * maxFactor
)

// element is eight numbers mod 2^255-19, in registers or in memory.
type element struct {
	limb [limbs]Op
	max  uint64 // no limb is greater
}

func require(ok bool, otherwise string) {
	if !ok {
		panic("limb bound: " + otherwise)
	}
}

func boundSum(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	require(overflow == 0, "a sum may overflow; carry first")
	return sum
}

// at names the element stored at m.
func at(m Mem) element {
	e := element{max: maxFactor}
	for i := range limbs {
		e.limb[i] = m.Offset(i * vectorSize)
	}
	return e
}

// load returns e in registers.
func load(e element) element {
	for i, l := range e.limb {
		if m, ok := l.(Mem); ok {
			e.limb[i] = loadVector(m)
		}
	}
	return e
}

// store writes e, which is in registers, over dst.
func store(dst, e element) {
	require(e.max <= maxFactor, "a stored limb may pass 52 bits; carry first")
	for i := range limbs {
		VMOVDQU64(e.limb[i], dst.limb[i])
	}
}

func add(a, b element) element {
	a = load(a)
	sum := element{max: boundSum(a.max, b.max)}
	for i := range limbs {
		sum.limb[i] = apply(VPADDQ, b.limb[i], a.limb[i])
	}
	return sum
}

// sub returns a - b plus a multiple of the prime whose limbs all exceed b's.
func sub(a, b element) element {
	a = load(a)
	scale := bits.Len64(b.max+b.max>>8) - limbBits
	first, rest := uint64(limbMask-18)<<scale, uint64(limbMask)<<scale
	require(first >= b.max, "a difference may go negative; carry first")
	difference := element{max: boundSum(a.max, rest)}
	for i, bias := range []uint64{first, rest, rest, rest, rest} {
		r := apply(VPADDQ_BCST, constant(bias), a.limb[i])
		VPSUBQ(b.limb[i], r, r)
		difference.limb[i] = r
	}
	return difference
}

// carry moves each limb's bits past 51 into the next limb, all at once.
func carry(e element) element {
	return carryInto(element{limb: [limbs]Op{ZMM(), ZMM(), ZMM(), ZMM(), ZMM()}}, e)
}

// carryInto is carry, with the result in out's registers.
func carryInto(out, e element) element {
	out.max = limbMask + 19*(e.max>>limbBits)
	for i := range limbs {
		VPANDQ_BCST(constant(limbMask), e.limb[i], out.limb[i])
	}
	for _, i := range []int{4, 0, 1, 2, 3} {
		over, next := apply(VPSRLQ, U8(limbBits), e.limb[i]), out.limb[(i+1)%limbs]
		if i == limbs-1 {
			VPMADD52LUQ_BCST(constant(19), over, next)
		} else {
			VPADDQ(over, next, next)
		}
	}
	return out
}

// halfProduct is the low or the high 52 bits of a product of two limbs.
type halfProduct struct {
	instruction func(...Op)
	a, b        Op
}

// column lists the half products of one limb of a full product, by the power of
// two that each is weighted with.
type column [][]halfProduct

// columns spreads the limb products of a and b over the ten limbs of a*b. A high
// half counts twice, since limbs are 51 bits apart. So does a product that a
// square needs for both (i, j) and (j, i).
func columns(a, b element, squaring bool) (c [2 * limbs]column) {
	require(a.max <= maxFactor && b.max <= maxFactor, "a factor may pass 52 bits; carry first")
	for k := range c {
		c[k] = make(column, 2, 3)
		if squaring {
			c[k] = c[k][:3]
		}
	}
	for i := range limbs {
		for j := range limbs {
			weight := 0
			if squaring && j < i {
				continue
			} else if squaring && j > i {
				weight = 1
			}
			low, high := &c[i+j][weight], &c[i+j+1][weight+1]
			*low = append(*low, halfProduct{VPMADD52LUQ, a.limb[i], b.limb[j]})
			*high = append(*high, halfProduct{VPMADD52HUQ, a.limb[i], b.limb[j]})
		}
	}
	return c
}

// chain is a run of instructions, each waiting for the one before.
type chain []func()

// sumColumn adds up a column by Horner's rule. Unless wrapped is nil it adds 19
// times that too, as 16 + 2 + 1, sharing the rule's doublings.
func sumColumn(c column, wrapped Op) (sum VecVirtual, steps chain) {
	sum = ZMM()
	top := len(c) - 1
	if wrapped == nil {
		steps = chain{func() { setZero(sum) }}
	} else {
		steps = chain{func() { VPSLLQ(U8(4-top), wrapped, sum) }}
	}
	empty := wrapped == nil
	for weight := top; weight >= 0; weight-- {
		if weight < top && !empty {
			steps = append(steps, func() { VPADDQ(sum, sum, sum) })
		}
		if wrapped != nil && weight <= 1 {
			steps = append(steps, func() { VPADDQ(wrapped, sum, sum) })
		}
		for _, p := range c[weight] {
			steps = append(steps, func() { p.instruction(p.b, p.a, sum) })
			empty = false
		}
	}
	return sum, steps
}

// product returns a*b before its carry, and the five independent chains that compute it.
func product(a, b element, squaring bool) (element, []chain) {
	c := columns(a, b, squaring)
	out, chains := element{max: maxProduct}, make([]chain, limbs)
	for i := range limbs {
		wrapped, first := sumColumn(c[i+limbs], nil)
		sum, second := sumColumn(c[i], wrapped)
		out.limb[i], chains[i] = sum, append(first, second...)
	}
	return out, chains
}

// interleave emits one instruction of each chain in turn, to hide their latency.
func interleave(chains []chain) {
	for step, more := 0, true; more; step++ {
		more = false
		for _, c := range chains {
			if step < len(c) {
				c[step]()
				more = true
			}
		}
	}
}

// mul returns a*b before its carry. b may stay in memory.
func mul(a, b element) element {
	out, chains := product(load(a), b, false)
	interleave(chains)
	return out
}

// square returns a*a before its carry.
func square(a element) element {
	a = load(a)
	out, chains := product(a, a, true)
	interleave(chains)
	return out
}
