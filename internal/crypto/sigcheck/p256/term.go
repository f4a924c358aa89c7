package p256

import "math"

// The sizes of multipliers, with the zero bit that signed digits need on top.
const (
	longBits  = 256
	shortBits = 128
)

// multiplier is a number under 2^255, and a sign.
type multiplier struct {
	size scalar
	sign int // 1 or -1
}

// newMultiplier returns k, or k - n if k has its top bit set.
func newMultiplier(k scalar) multiplier {
	if k[3]>>63 == 0 {
		return multiplier{k, 1}
	}
	k.subtract(&order, &k)
	return multiplier{k, -1}
}

// digits fills out with signed digits of m, from the given bit up. Together they
// span at most 64 bits, and each is from -2^(width-1) to 2^(width-1).
//
// By Booth's rule a digit is its own bits read in two's complement, plus the bit
// below them. So any digit can be found without those under it.
func (m *multiplier) digits(out []int, from, width int) {
	word, below := m.size.word(from), 0
	if from > 0 {
		below = int(m.size.word(from-1) & 1)
	}
	shift := uint(width) % 64
	for i := range out {
		bits := int(word & (1<<shift - 1))
		top := bits << 1 >> shift
		out[i] = m.sign * (bits - top<<shift + below)
		word, below = word>>shift, top
	}
}

// term is a multiple of one of the batch's points.
type term struct {
	multiplier
	point int
}

// terms is a sum to compute by Pippenger's method. For each digit position, every
// point is added to the bucket of its digit's size. Then the buckets are added up,
// each times its size, for two additions a bucket.
type terms struct {
	all  []term
	long int // the terms after this many have multipliers of shortBits
}

// reaching returns the terms that can have digits at or above a bit.
func (t terms) reaching(bit int) []term {
	if bit < shortBits {
		return t.all
	}
	return t.all[:t.long]
}

// bestWidth returns the width of digit that takes the fewest additions, when one
// pass over the terms handles the given number of digits.
func (t terms) bestWidth(digitsAPass, maxWidth int) (best int) {
	fewest := math.MaxInt
	for width := 2; width <= maxWidth; width++ {
		additions := 0
		for bit := 0; bit < longBits; bit += digitsAPass * width {
			additions += len(t.reaching(bit)) + 1<<width
		}
		if additions < fewest {
			best, fewest = width, additions
		}
	}
	return best
}

// topStep returns the greatest multiple of step that is a bit of a long multiplier.
func topStep(step int) int { return (longBits - 1) / step * step }
