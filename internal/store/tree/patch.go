package tree

import (
	"encoding/binary"
	"errors"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// A patch says what some of one subtree's buckets hold. It has no leaves and no
// hashes of nodes, and lists the paths to those buckets in pre-order:
//
//	patch   subtree(1) length(4) place
//	place   node | bucket
//	node    0x80 + 1 if the left place follows + 2 if the right one does
//	bucket  count(1) given(1) chain(32) the last given tags
//
// A round's patch has the buckets that it changed. A sweep's has a range of
// buckets, whole. A tree can be restored from any unbroken run of the two that
// sweeps every bucket once. Seal then says what came of it.
const (
	patchHeader = 1 + 4

	nodeMark  = 0x80 // above any count
	withLeft  = 1
	withRight = 2
)

var errBadPatch = errors.New("tree: a patch is malformed, or does not follow from those before it")

// appendPatch frames the places that write appends.
func appendPatch(dst []byte, subtree uint8, write func([]byte) []byte) []byte {
	start := len(dst)
	dst = write(append(dst, subtree, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-patchHeader))
	return dst
}

// NextPatch splits the first patch off a list of them.
func NextPatch(patches []byte) (subtree uint8, places, rest []byte, err error) {
	if len(patches) < patchHeader {
		return 0, nil, nil, errBadPatch
	}
	length, rest := binary.BigEndian.Uint32(patches[1:]), patches[patchHeader:]
	if uint64(length) > uint64(len(rest)) {
		return 0, nil, nil, errBadPatch
	}
	return patches[0], rest[:length], rest[length:], nil
}

// patches returns those of a round that is not yet folded.
func (r *round) patches() []byte {
	const usualBytes = 52 // for each leaf
	leaves := 0
	for _, c := range r.changes {
		if c != nil {
			leaves += len(c.leaves)
		}
	}
	dst := make([]byte, 0, leaves*usualBytes)
	for i, c := range r.changes {
		if c != nil {
			touchAll(c.layer.arena)
			dst = appendPatch(dst, uint8(i), func(dst []byte) []byte { return c.layer.arena.appendPlace(dst, c.layer.root) })
		}
	}
	return dst
}

// appendPlace appends a record and all that this arena has under it.
func (a arena) appendPlace(dst []byte, r ref) []byte {
	if !r.isNode() {
		return a.appendBucket(dst, r)
	}
	mark := len(dst)
	dst = append(dst, nodeMark)
	for side := range byte(2) {
		if child := a.child(r, side); child != absent {
			dst[mark] |= withLeft << side
			dst = a.appendPlace(dst, child)
		}
	}
	return dst
}

func (a arena) appendBucket(dst []byte, r ref) []byte {
	tags := a.tags(r)
	dst = append(dst, byte(a.count(r)), byte(len(tags)/proof.TagSize))
	return append(append(dst, a.hash(r)[:]...), tags...)
}

// Sweep appends patches of the folded buckets from an ID on, and stops once dst
// is size bytes long. It returns the ID to go on from, which is zero after the
// last bucket. No Fold may run meanwhile.
func (t *Tree) Sweep(dst []byte, from proof.Hash, size int) (_ []byte, next proof.Hash) {
	for {
		dst, from = t.bases[from[0]].sweep(dst, from, size)
		if len(dst) >= size || from == (proof.Hash{}) {
			return dst, from
		}
	}
}

func (b *base) sweep(dst []byte, from proof.Hash, size int) (_ []byte, next proof.Hash) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	top := insert.At(&from, proof.TopDepth)
	s := sweeper{arena: b.arena, size: size, next: top.End()}
	if b.root != absent {
		dst = appendPatch(dst, from[0], func(dst []byte) []byte { return s.visit(dst, b.root, top, &from) })
	}
	return dst, s.next
}

// sweeper lists the buckets of one subtree, from left to right.
type sweeper struct {
	arena   arena
	size    int
	next    proof.Hash
	stopped bool
}

// visit appends what lies under a position. If from is not nil it lies there
// too, and what comes before it is left out.
func (s *sweeper) visit(dst []byte, r ref, at insert.Position, from *proof.Hash) []byte {
	if !r.isNode() {
		return s.arena.appendBucket(dst, r)
	}
	left := insert.Position{Start: at.Start, Depth: at.Depth + 1}
	right := insert.Position{Start: left.End(), Depth: left.Depth}
	if from != nil && from.Bit(at.Depth) == 1 {
		return s.visit(append(dst, nodeMark|withRight), s.arena.child(r, 1), right, from)
	}
	mark := len(dst)
	dst = s.visit(append(dst, nodeMark|withLeft), s.arena.child(r, 0), left, from)
	if !s.stopped && len(dst) >= s.size {
		s.next, s.stopped = right.Start, true
	}
	if s.stopped {
		return dst
	}
	dst[mark] |= withRight
	return s.visit(dst, s.arena.child(r, 1), right, nil)
}
