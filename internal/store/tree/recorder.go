package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// recorder turns what a walk reports into records. Their hashes are filled in
// once the walk's plan has run.
type recorder struct {
	arena  arena
	open   []ref // finished subtrees that have no parent yet
	blanks []blank

	// If round is not zero, the chain before each recent leaf is noted too.
	round    uint64
	recent   recency
	previous []insert.Ref // for the round's own leaves, in ID order
	linked   []proof.Hash // their IDs
	moved    []movedLeaf
	movedTo  []insert.Ref
}

// blank is a hash to write at an offset.
type blank struct {
	offset int
	hash   insert.Ref
}

// reset forgets everything but the open subtrees.
func (r *recorder) reset() {
	r.arena, r.blanks = r.arena[:0], r.blanks[:0]
	r.previous, r.linked, r.moved, r.movedTo = r.previous[:0], r.linked[:0], nil, r.movedTo[:0]
}

func (r *recorder) Link(leaf *proof.Leaf, previous insert.Ref) {
	switch {
	case r.round == 0 || !r.recent.has(leaf.Round, r.round):
	case leaf.Round == r.round:
		r.previous, r.linked = append(r.previous, previous), append(r.linked, leaf.ID)
	default:
		r.moved, r.movedTo = append(r.moved, movedLeaf{id: leaf.ID}), append(r.movedTo, previous)
	}
}

func (r *recorder) Bucket(tags []byte, kept int, chain insert.Ref) {
	count := len(tags) / proof.TagSize
	if kept == 0 {
		r.add(bucketSize(count), bucketKind, chain).setTags(0, count, tags)
		return
	}
	tags = tags[kept*proof.TagSize:]
	record := r.add(tailSize(tags), tailKind, chain)
	record[proof.HashSize], record[bucketHeader] = byte(count), byte(count-kept)
	copy(record[tailHeader:], tags)
}

func (r *recorder) Node(hash insert.Ref) {
	right, left := r.pop(), r.pop()
	r.add(nodeSize, nodeKind, hash).setChildren(0, left, right)
}

func (r *recorder) Above(side int, hash insert.Ref) {
	child := r.pop()
	right := child & -ref(side)
	r.add(nodeSize, nodeKind, hash).setChildren(0, child^right, right)
}

func (r *recorder) add(size int, kind ref, hash insert.Ref) arena {
	end := r.arena.extend(size)
	r.open = append(r.open, makeRef(end, kind))
	r.blanks = append(r.blanks, blank{end, hash})
	return r.arena[end:]
}

func (r *recorder) pop() ref {
	top := r.open[len(r.open)-1]
	r.open = r.open[:len(r.open)-1]
	return top
}

// fill writes computed hashes into the blanks left for them.
func fill(dst []byte, blanks []blank, w *insert.Walker) {
	for _, b := range blanks {
		*(*proof.Hash)(dst[b.offset:]) = *w.Hash(b.hash)
	}
}
