//go:build !purego

package ifma

const maxParts = 64

var (
	smallPart    = 16
	denseAt      = 4
	sampleGroups = 0
)

// part is a run of signatures whose sum is not zero, so that one at least is invalid.
type part struct {
	signatures []signature
	sum        *point
}

// judge marks the valid signatures.
func (v *Verifier) judge(signatures []signature, valid []bool) {
	if len(signatures) <= lanes {
		v.judgeSingly(signatures, valid)
		return
	}
	whole := part{signatures, &v.sums[0]}
	v.sum(whole.sum, signatures)
	if whole.accept(valid) {
		return
	}
	if n := sampleGroups * lanes; n > 0 && len(signatures) > 8*n {
		if v.judgeSingly(signatures[:n], valid) > 1 {
			v.judgeSingly(signatures[n:], valid)
			return
		}
	}

	var space [2][maxParts]part
	failed, next := append(space[0][:0], whole), space[1][:0]
	for used := 1; len(failed[0].signatures) > smallPart && used+len(failed) <= maxParts; {
		for _, p := range failed {
			for _, half := range v.halve(p, &v.sums[used]) {
				if !half.accept(valid) {
					next = append(next, half)
				}
			}
			used++
		}
		dense := len(next) == 2*len(failed) && len(next) >= denseAt
		failed, next = next, failed[:0]
		if dense {
			break
		}
	}
	for _, p := range failed {
		v.judgeSingly(p.signatures, valid)
	}
}

// accept marks all of p valid if its sum is zero, and reports whether it is.
func (p part) accept(valid []bool) bool {
	if p.sum.smallOrder()&1 == 0 {
		return false
	}
	for i := range p.signatures {
		valid[p.signatures[i].index] = true
	}
	return true
}

// halve splits p. It sums the first half into space; the second half's sum is
// what is left of p's.
func (v *Verifier) halve(p part, space *point) [2]part {
	middle := (len(p.signatures)/2 + lanes - 1) / lanes * lanes
	v.sum(space, p.signatures[:middle])
	v.spare.negate(space)
	addPoints(p.sum, p.sum, &v.spare)
	return [2]part{{p.signatures[:middle], space}, {p.signatures[middle:], p.sum}}
}

// judgeSingly checks each signature by its own equation, and returns how many are invalid.
func (v *Verifier) judgeSingly(signatures []signature, valid []bool) (invalid int) {
	for ; len(signatures) > 0; signatures = signatures[min(lanes, len(signatures)):] {
		var group [lanes]*signature
		for lane := range group {
			group[lane] = &signatures[min(lane, len(signatures)-1)]
		}
		passed := v.singles.check(v.rows[:], &group)
		for lane := range min(lanes, len(signatures)) {
			valid[group[lane].index] = passed>>lane&1 == 1
			invalid += int(^passed >> lane & 1)
		}
	}
	return invalid
}
