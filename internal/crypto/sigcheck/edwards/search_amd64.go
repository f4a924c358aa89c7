//go:build !purego

package edwards

const (
	// probeSize is how many signatures of a failed batch are checked singly, to
	// see whether invalid ones are common.
	probeSize = 3 * lanes
	// smallPart is the size from which checking singly is cheaper than halving.
	smallPart = 48
	// maxParts bounds the parts that a batch is cut into.
	maxParts = 64
)

// part is a run of signatures, with the sum of their equations in lane 0.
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
	probed := min(probeSize, len(signatures))
	if !v.judgeSingly(signatures[:probed], valid) {
		v.judgeSingly(signatures[probed:], valid)
		return
	}
	// Valid equations add only torsion, so the others have the same sum.
	v.search(part{signatures[probed:], whole.sum}, valid)
}

// search judges a part that holds an invalid signature. It halves the failed
// parts for as long as a quarter of the halves pass, which pays for their sums.
// So no placing of forgeries costs much more than checking everything singly.
func (v *Verifier) search(whole part, valid []bool) {
	var space [2][maxParts]part
	failed, next := append(space[0][:0], whole), space[1][:0]
	for parts := 1; len(failed) > 0 && len(failed[0].signatures) > smallPart && parts+len(failed) <= maxParts; {
		for _, p := range failed {
			for _, half := range v.halve(p, &v.sums[parts]) {
				if !half.accept(valid) {
					next = append(next, half)
				}
			}
			parts++
		}
		halves := 2 * len(failed)
		failed, next = next, failed[:0]
		if halves > 2 && 4*len(failed) > 3*halves {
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

// judgeSingly checks each signature by its own equation, and reports whether all are valid.
func (v *Verifier) judgeSingly(signatures []signature, valid []bool) bool {
	all := uint8(allLanes)
	for ; len(signatures) > 0; signatures = signatures[min(lanes, len(signatures)):] {
		var group [lanes]*signature
		for lane := range group {
			group[lane] = &signatures[min(lane, len(signatures)-1)]
		}
		passed := v.singles.check(v.rows[:], &group)
		for lane := range min(lanes, len(signatures)) {
			valid[group[lane].index] = passed>>lane&1 == 1
		}
		all &= passed
	}
	return all == allLanes
}
