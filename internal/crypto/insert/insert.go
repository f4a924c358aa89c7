// Package insert is the one piece of code that adds leaves to the state tree.
//
// A Walker reads a witness, which is the part of the old tree that some new
// leaves touch, and derives the old and the new hash in one pass. Certifiers
// and auditors use only those hashes. A replica writes a witness from its own
// memory, walks it in the same way, and stores the records that the walk
// reports, so that it cannot build a tree that others would not derive.
//
// Package witness specifies the format.
package insert

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// Ref names a hash that is ready once the Walker's plan has run.
type Ref = hashbatch.Ref

// Recorder hears of the new tree in post-order.
type Recorder interface {
	// Link is a leaf chained onto previous, in the bucket that comes next.
	Link(leaf *proof.Leaf, previous Ref)
	// Bucket is a new or changed bucket. If kept is not zero, it is the old bucket
	// of that many leaves, extended. tags is valid during the call.
	Bucket(tags []byte, kept int, chain Ref)
	// Node joins the two subtrees reported last.
	Node(hash Ref)
	// Above joins the subtree reported last, which is on the right if side is 1, and one with no new leaf.
	Above(side int, hash Ref)
}

// Tracer hears what each hash of the old tree and of the new is made from, in no fixed order.
type Tracer interface {
	Node(hash, left, right Ref)
	// Bucket's tags are valid during the call, and so is Link's leaf.
	Bucket(hash Ref, tags []byte, chain Ref)
	Link(hash, previous, leafHash Ref, leaf *proof.Leaf)
}

// Walker inserts leaves. It is for one goroutine.
type Walker struct {
	hashbatch.Plan
	Recorder Recorder // nil if only hashes are wanted
	Tracer   Tracer   // likewise
	// OnlyAfter leaves out the old tree's hashes, which are nearly half. It is for a caller that knows the new hash.
	OnlyAfter bool

	shape    proof.Shape
	capacity int
	oldRound uint64 // no leaf of the old tree is later
	witness  []byte
	offset   int // of the next byte to read
	err      error
	earlier  []proof.Leaf // those that the walk has not passed

	beside [proof.MaxDepth]int // by depth, the offset of a hash on the left of the path
	tags   [proof.MaxCapacity * proof.TagSize]byte
	shown  [proof.MaxCapacity]proof.Leaf
	old    [proof.MaxCapacity]oldLeaf
	added  []proof.Leaf
}

// oldLeaf is a leaf of an opened bucket.
type oldLeaf struct {
	index int32 // in shown
	hash  Ref
}

// maxPooledHashes keeps the memory of one outsized walk out of the pool.
const maxPooledHashes = 1 << 16

var walkers spare.List[Walker]

// NewWalker returns a walker with an empty plan. Release it when done.
func NewWalker(shape proof.Shape) *Walker {
	w := walkers.Get()
	w.shape = shape
	w.Reset()
	return w
}

// Release gives the walker's memory to the next user.
func (w *Walker) Release() {
	w.Recorder, w.Tracer, w.OnlyAfter, w.witness, w.earlier = nil, nil, false, nil, nil
	if w.Size() <= maxPooledHashes {
		walkers.Put(w)
	}
}

// CheckLeaves checks that leaves lie under a position in strict ID order, with
// rounds from first to last. Walk and Build assume as much.
func CheckLeaves(at Position, leaves []proof.Leaf, first, last uint64) error {
	for i := range leaves {
		leaf := &leaves[i]
		if leaf.Round < first || leaf.Round > last {
			return fmt.Errorf("leaf %s has round %d, want %d to %d", leaf.ID, leaf.Round, first, last)
		}
		if i > 0 && !Less(&leaves[i-1].ID, &leaf.ID) {
			return fmt.Errorf("leaf %s is repeated or out of order", leaf.ID)
		}
	}
	if n := len(leaves); n > 0 && (!at.Holds(&leaves[0].ID) || !at.Holds(&leaves[n-1].ID)) {
		return errors.New("a leaf lies outside its range")
	}
	return nil
}

// Walk reads the witness for one position from the front of witness, and adds
// leaves, whose rounds are all after oldRound.
//
// A round may be added in steps. earlier is then all that the steps so far have
// put under the position, in ID order, and before is the tree with those in it.
// A chain takes a round's leaves in ID order whatever their steps, so the witness
// gives each bucket without them, and the walk chains them on again.
func (w *Walker) Walk(at Position, oldRound uint64, earlier, leaves []proof.Leaf, witness []byte) (before, after Ref, rest []byte, err error) {
	w.capacity, w.oldRound, w.witness, w.offset, w.err = w.shape.Capacity(at.Start[0]), oldRound, witness, 0, nil
	w.earlier = earlier
	if len(leaves) == 0 {
		before = w.readHash()
		after = before
	} else {
		before, after = w.walk(at.Depth, leaves)
	}
	return before, after, witness[w.offset:], w.err
}

// Build returns the hash of a position that holds exactly these leaves.
func (w *Walker) Build(at Position, leaves []proof.Leaf) Ref {
	w.capacity = w.shape.Capacity(at.Start[0])
	return w.build(at.Depth, nil, leaves)
}

// walk takes a position that has some new leaves. Most nodes send them all one way. It goes
// down and up such a stretch with no branch on the sides, which a processor could not predict.
func (w *Walker) walk(top int, leaves []proof.Leaf) (before, after Ref) {
	id, depth, offset := &leaves[0].ID, top, w.offset
	for end := min(SharedBits(leaves), proof.MaxDepth); depth < end && offset < len(w.witness) && w.witness[offset] == NodeMarker; depth++ {
		w.beside[depth] = offset + 1 // if it is on the left
		offset += 1 + proof.HashSize*int(id.Bit(depth))
	}
	w.read(offset - w.offset)

	before, after = w.walkFork(depth, leaves)

	for offset = w.offset; depth > top && w.err == nil; {
		depth--
		side := int(id.Bit(depth))
		at := offset + (w.beside[depth]-offset)*side
		if offset += proof.HashSize * (1 - side); offset > len(w.witness) {
			break
		}
		sibling := w.Known((*proof.Hash)(w.witness[at:]))
		if !w.OnlyAfter {
			before = w.above(depth, side, before, sibling)
		}
		if after = w.above(depth, side, after, sibling); w.Recorder != nil {
			w.Recorder.Above(side, after)
		}
	}
	w.read(offset - w.offset)
	return before, after
}

// above makes the parent of a child, which is on the right if side is 1.
func (w *Walker) above(depth, side int, child, sibling Ref) Ref {
	swap := (child ^ sibling) & -Ref(side)
	return w.node(depth, child^swap, sibling^swap)
}

// walkFork takes a bucket, or a node with new leaves on both sides.
func (w *Walker) walkFork(depth int, leaves []proof.Leaf) (before, after Ref) {
	marker := w.read(1)[0]
	switch {
	case w.err != nil:
		return 0, 0
	case marker != NodeMarker:
		return w.walkBucket(depth, int(marker), leaves)
	case depth >= proof.MaxDepth:
		return w.fail("a node lies below the deepest level")
	}
	mid := Split(leaves, depth)
	if mid == 0 || mid == len(leaves) {
		return w.fail("the new leaves are out of order")
	}
	leftBefore, leftAfter := w.walk(depth+1, leaves[:mid])
	rightBefore, rightAfter := w.walk(depth+1, leaves[mid:])
	if w.err != nil {
		return 0, 0
	}
	if !w.OnlyAfter {
		before = w.node(depth, leftBefore, rightBefore)
	}
	return before, w.Join(depth, leftAfter, rightAfter)
}

func (w *Walker) walkBucket(depth, count int, leaves []proof.Leaf) (before, after Ref) {
	earlier, added := w.earlierIn(depth, &leaves[0].ID), leaves
	if count+len(earlier) > w.capacity {
		return w.fail("a bucket holds more than its capacity")
	}
	if len(earlier) > 0 {
		var distinct bool
		w.added, distinct = Merge(w.added[:0], earlier, leaves)
		if !distinct {
			return w.fail("an earlier step inserted the same state ID")
		}
		added = w.added
	}
	tags := w.read(count * proof.TagSize)
	if clash, split := Opens(w.shape, tags, len(earlier), leaves); clash || split {
		chain := w.open(depth, tags, leaves)
		if w.err != nil {
			return 0, 0
		}
		return w.bucketSoFar(tags, chain, count, earlier), w.build(depth, w.old[:count], added)
	}
	chain := hashbatch.Zero
	if count > 0 {
		chain = w.readHash()
	}
	return w.bucketSoFar(tags, chain, 0, earlier), w.extend(append(w.tags[:0], tags...), chain, 0, added)
}

// earlierIn returns the earlier steps' leaves in the bucket at a depth on an
// ID's path. Buckets must come in ID order.
func (w *Walker) earlierIn(depth int, id *proof.Hash) []proof.Leaf {
	if len(w.earlier) == 0 {
		return nil
	}
	at, n := At(id, depth), 0
	w.earlier = w.earlier[Before(w.earlier, &at.Start):]
	for n < len(w.earlier) && at.Holds(&w.earlier[n].ID) {
		n++
	}
	return w.earlier[:n]
}

// bucketSoFar hashes an old bucket as the earlier steps left it, and records nothing.
func (w *Walker) bucketSoFar(tags []byte, chain Ref, step int, earlier []proof.Leaf) Ref {
	if w.OnlyAfter {
		return hashbatch.Zero
	}
	if len(earlier) == 0 {
		return w.bucket(tags, chain)
	}
	recorder := w.Recorder
	w.Recorder = nil
	hash := w.extend(append(w.tags[:0], tags...), chain, step, earlier)
	w.Recorder = recorder
	return hash
}

// open reads a bucket's leaves into shown and old, and returns their chain.
func (w *Walker) open(depth int, tags []byte, leaves []proof.Leaf) Ref {
	shown, chain := w.shown[:len(tags)/proof.TagSize], hashbatch.Zero
	for i := range shown {
		shown[i] = proof.DecodeLeaf(w.read(proof.LeafSize))
	}
	if fault := w.faultIn(shown, depth, tags, leaves); fault != "" || w.err != nil {
		w.fail(fault)
		return chain
	}
	for i := range shown {
		w.old[i] = oldLeaf{int32(i), w.Leaf(&shown[i])}
		if !w.OnlyAfter {
			chain = w.chain(i, chain, &shown[i], w.old[i].hash)
		}
	}
	return chain
}

// faultIn says what is wrong with the leaves shown for a bucket, if anything.
func (w *Walker) faultIn(shown []proof.Leaf, depth int, tags []byte, leaves []proof.Leaf) string {
	var seen tagFilter
	for i := range shown {
		leaf, tag := &shown[i], binary.BigEndian.Uint16(tags[i*proof.TagSize:])
		switch {
		case w.shape.Tag(leaf.ID) != tag:
			return "a shown leaf does not match its tag"
		case !sharePrefix(&leaf.ID, &leaves[0].ID, depth):
			return "a shown leaf does not belong on its path"
		case leaf.Round > w.oldRound:
			return "a shown leaf is later than the old tree"
		case i > 0 && !inChainOrder(&shown[i-1], leaf):
			return "shown leaves are out of order"
		case seen.has(tag) && Contains(shown[:i], &leaf.ID):
			return "two shown leaves have one state ID"
		}
		seen.add(tag)
	}
	for i := range leaves {
		if seen.has(w.shape.Tag(leaves[i].ID)) && Contains(shown, &leaves[i].ID) {
			return "an inserted state ID is already in the tree"
		}
	}
	return ""
}

// build makes the subtree of some old leaves, in chain order, and some new ones.
// Their IDs all differ, so it ends at MaxDepth at the latest.
func (w *Walker) build(depth int, old []oldLeaf, leaves []proof.Leaf) Ref {
	if len(old)+len(leaves) > w.capacity {
		oldMid, mid := w.splitOld(old, depth), Split(leaves, depth)
		left := w.build(depth+1, old[:oldMid], leaves[:mid])
		return w.Join(depth, left, w.build(depth+1, old[oldMid:], leaves[mid:]))
	}
	tags, chain := w.tags[:0], hashbatch.Zero
	for step, o := range old {
		tags, chain = w.link(tags, chain, step, &w.shown[o.index], o.hash)
	}
	return w.extend(tags, chain, len(old), leaves)
}

// splitOld moves the leaves that go left to the front, keeping chain order.
func (w *Walker) splitOld(old []oldLeaf, depth int) int {
	if len(old) == 0 {
		return 0
	}
	var right [proof.MaxCapacity]oldLeaf
	lefts, rights := 0, 0
	for _, o := range old {
		side := int(w.shown[o.index].ID.Bit(depth))
		old[lefts], right[rights] = o, o
		lefts, rights = lefts+1-side, rights+side
	}
	copy(old[lefts:], right[:rights])
	return lefts
}

// extend finishes a bucket by adding new leaves in (round, ID) order. The plan
// has already been asked for step links of its chain.
func (w *Walker) extend(tags []byte, chain Ref, step int, leaves []proof.Leaf) Ref {
	var room [proof.MaxCapacity]uint8
	kept := len(tags)/proof.TagSize - step
	for i, index := range byRound(room[:len(leaves)], leaves) {
		tags, chain = w.link(tags, chain, step+i, &leaves[index], w.Leaf(&leaves[index]))
	}
	if w.Recorder != nil {
		w.Recorder.Bucket(tags, kept, chain)
	}
	return w.bucket(tags, chain)
}

// byRound fills order with the leaves' indexes, stably sorted by round.
func byRound(order []uint8, leaves []proof.Leaf) []uint8 {
	for i := range order {
		j := i
		for ; j > 0 && leaves[order[j-1]].Round > leaves[i].Round; j-- {
			order[j] = order[j-1]
		}
		order[j] = uint8(i)
	}
	return order
}

func (w *Walker) link(tags []byte, chain Ref, step int, leaf *proof.Leaf, hash Ref) ([]byte, Ref) {
	if w.Recorder != nil {
		w.Recorder.Link(leaf, chain)
	}
	return binary.BigEndian.AppendUint16(tags, w.shape.Tag(leaf.ID)), w.chain(step, chain, leaf, hash)
}

// Join makes a node of the new tree.
func (w *Walker) Join(depth int, left, right Ref) Ref {
	hash := w.node(depth, left, right)
	if w.Recorder != nil {
		w.Recorder.Node(hash)
	}
	return hash
}

func (w *Walker) node(depth int, left, right Ref) Ref {
	hash := w.Node(depth, left, right)
	if w.Tracer != nil {
		w.Tracer.Node(hash, left, right)
	}
	return hash
}

func (w *Walker) bucket(tags []byte, chain Ref) Ref {
	hash := w.Bucket(tags, chain)
	if w.Tracer != nil {
		w.Tracer.Bucket(hash, tags, chain)
	}
	return hash
}

func (w *Walker) chain(step int, previous Ref, leaf *proof.Leaf, leafHash Ref) Ref {
	hash := w.Chain(step, previous, leafHash)
	if w.Tracer != nil {
		w.Tracer.Link(hash, previous, leafHash, leaf)
	}
	return hash
}

// zeros is what a witness that was cut short reads as.
var zeros [proof.MaxCapacity * proof.TagSize]byte

func (w *Walker) read(n int) []byte {
	if len(w.witness)-w.offset < n {
		w.fail("it is cut short")
		return zeros[:min(n, len(zeros))]
	}
	w.offset += n
	return w.witness[w.offset-n : w.offset]
}

func (w *Walker) readHash() Ref { return w.Known((*proof.Hash)(w.read(proof.HashSize))) }

func (w *Walker) fail(fault string) (before, after Ref) {
	if w.err == nil {
		w.err = errors.New(fault)
	}
	return 0, 0
}

func inChainOrder(a, b *proof.Leaf) bool {
	return a.Round < b.Round || a.Round == b.Round && Less(&a.ID, &b.ID)
}

// Contains reports whether one of a few leaves has an ID.
func Contains(leaves []proof.Leaf, id *proof.Hash) bool {
	return slices.ContainsFunc(leaves, func(leaf proof.Leaf) bool { return leaf.ID == *id })
}

// tagFilter is a set of tags that may claim to hold more than it does.
type tagFilter [64]uint64

func (f *tagFilter) add(tag uint16)      { f[tag>>6%64] |= 1 << (tag % 64) }
func (f *tagFilter) has(tag uint16) bool { return f[tag>>6%64]>>(tag%64)&1 != 0 }
