package p256

import (
	"math/rand/v2"

	"filippo.io/nistec"
)

// tuning is what the search needs to know of a curve's costs. No verdict depends on it.
type tuning struct {
	// sumFrom is the number of equations from which a sum is cheaper than checking singly.
	sumFrom int
	// dearSums is whether a sum costs over a third of checking its equations singly.
	// Then a few forgeries would make a search cost more than it saves.
	dearSums bool
}

const (
	// A probe checks one equation in probeShare singly, and at most maxProbe. At
	// that size it finds a forgery 29 times in 30 when a tenth are forged.
	probeShare = 8
	maxProbe   = 32
)

// part is a run of equations, and their sum.
type part struct {
	equations []equation
	sum       *nistec.P256Point
}

// judge marks the valid equations. Anyone can send forgeries, so no number or
// placing of them may cost much more than checking everything singly.
func (v *verifier) judge(equations []equation, valid []bool) {
	switch tuning := v.curve.tuning(); {
	case len(equations) < tuning.sumFrom:
		v.curve.checkSingly(equations, valid)
	case tuning.dearSums:
		v.sumOnce(equations, valid)
	default:
		v.sumAndSearch(equations, valid)
	}
}

// sumOnce tries one sum, unless a probe shows that it would fail.
func (v *verifier) sumOnce(equations []equation, valid []bool) {
	rest := v.probe(equations, valid)
	if len(rest) == 0 {
		return
	}
	whole := part{rest, v.sum(rest)}
	if !whole.accept(valid) {
		v.curve.checkSingly(rest, valid)
	}
}

// sumAndSearch tries a sum of everything, and if that fails, sums of parts.
func (v *verifier) sumAndSearch(equations []equation, valid []bool) {
	whole := part{equations, v.sum(equations)}
	if whole.accept(valid) {
		return
	}
	// What a probe takes out is valid, and so leaves the sum as it is.
	whole.equations = v.probe(equations, valid)
	for _, p := range v.narrow(whole, valid) {
		v.curve.checkSingly(p.equations, valid)
	}
}

// probe checks a random sample singly, and returns the equations that are still
// to be judged. If the sample holds a forgery then forgeries are likely to be too
// common for sums to pass, so it checks all the others singly too.
func (v *verifier) probe(equations []equation, valid []bool) []equation {
	size := min(len(equations)/probeShare, maxProbe)
	for i := range size {
		j := i + rand.IntN(len(equations)-i)
		equations[i], equations[j] = equations[j], equations[i]
	}
	sample, rest := equations[:size], equations[size:]
	v.curve.checkSingly(sample, valid)
	for i := range sample {
		if !valid[sample[i].index] {
			v.curve.checkSingly(rest, valid)
			return nil
		}
	}
	return rest
}

// narrow halves a part that failed, and returns the parts that stay in doubt. It
// goes on for as long as a quarter of the halves pass, which pays for their sums.
func (v *verifier) narrow(whole part, valid []bool) []part {
	failed := []part{whole}
	for len(failed) > 0 && len(failed[0].equations) >= 2*v.curve.tuning().sumFrom {
		var next []part
		for _, p := range failed {
			for _, half := range v.halve(p) {
				if !half.accept(valid) {
					next = append(next, half)
				}
			}
		}
		halves := 2 * len(failed)
		failed = next
		if halves > 2 && 4*len(failed) > 3*halves {
			break
		}
	}
	return failed
}

// halve splits p for the price of one half's sum: the other's is what is left of p's.
func (v *verifier) halve(p part) [2]part {
	first, second := p.equations[:len(p.equations)/2], p.equations[len(p.equations)/2:]
	sum := v.sum(first)
	rest := nistec.NewP256Point().Negate(sum)
	return [2]part{{first, sum}, {second, rest.Add(rest, p.sum)}}
}

// accept marks all of p valid if its sum is zero, and reports whether it is.
func (p part) accept(valid []bool) bool {
	if p.sum.IsInfinity() == 0 {
		return false
	}
	for i := range p.equations {
		valid[p.equations[i].index] = true
	}
	return true
}
