package tree

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/proof"
)

// arena holds the records of one subtree, or of one round's changes to it:
//
//	node    hash(32) left(4) right(4)
//	twig    left(4) right(4)
//	bucket  chain(32) count(1) tags(2 x count), padded to a multiple of 8
//	tail    chain(32) count(1) added(1) tags(2 x added), padded to a multiple of 8
//
// A tail is a bucket that only grew, whose first tags are in the layers below.
// A bucket's hash is not kept: it would cost a fifth more memory.
//
// A twig is a node over two buckets, as nearly half of all nodes are. Its hash is not
// kept either, which saves a twelfth. Only a base has twigs.
// A twig's ref has the offset at which a hash would start, so it is walked as any node is.
type arena []byte

// ref is a record's offset in its arena, with its kind in the low bits.
type ref uint32

const (
	absent     ref = 0 // unchanged: the layer below has it
	nodeKind   ref = 1
	bucketKind ref = 2
	twigKind   ref = 3
	tailKind   ref = 4
	kindMask   ref = 7

	nodeSize     = proof.HashSize + 2*4
	twigSize     = nodeSize - proof.HashSize
	bucketHeader = proof.HashSize + 1
	tailHeader   = bucketHeader + 1
	bucketStep   = 8 // a bucket moves on one insert in four

	maxRecord = (bucketHeader + proof.MaxCapacity*proof.TagSize + bucketStep - 1) &^ (bucketStep - 1)

	maxArenaBytes = 1 << 32 // about a billion leaves in one subtree
)

func (r ref) isNode() bool   { return r&nodeKind != 0 }
func (r ref) isBucket() bool { return r&kindMask == bucketKind }
func (r ref) isTwig() bool   { return r&kindMask == twigKind }
func (r ref) isTail() bool   { return r&tailKind != 0 }
func (r ref) offset() int    { return int(r &^ kindMask) }

func makeRef(offset int, kind ref) ref { return ref(offset) | kind }

func bucketSize(count int) int {
	return (bucketHeader + count*proof.TagSize + bucketStep - 1) &^ (bucketStep - 1)
}

func tailSize(tags []byte) int { return (tailHeader + len(tags) + int(kindMask)) &^ int(kindMask) }

// tagRoom holds the tags of any bucket.
type tagRoom [proof.MaxCapacity * proof.TagSize]byte

// hash is a node's hash or a bucket's chain. A twig has none.
func (a arena) hash(r ref) *proof.Hash { return (*proof.Hash)(a[r.offset():]) }

func (a arena) child(r ref, side byte) ref {
	return ref(binary.LittleEndian.Uint32(a[r.offset()+proof.HashSize+4*int(side):]))
}

func (a arena) overBuckets(node ref) bool {
	return a.child(node, 0).isBucket() && a.child(node, 1).isBucket()
}

func (a arena) setChildren(r, left, right ref) {
	binary.LittleEndian.PutUint64(a[r.offset()+proof.HashSize:], uint64(left)|uint64(right)<<32)
}

func (a arena) setChild(r ref, side byte, child ref) {
	binary.LittleEndian.PutUint32(a[r.offset()+proof.HashSize+4*int(side):], uint32(child))
}

func (a arena) count(r ref) int { return int(a[r.offset()+proof.HashSize]) }

// tags returns the tags that a record holds itself, which are its bucket's last.
func (a arena) tags(r ref) []byte {
	if r.isTail() {
		return a[r.offset()+tailHeader:][:int(a[r.offset()+bucketHeader])*proof.TagSize]
	}
	return a[r.offset()+bucketHeader:][:a.count(r)*proof.TagSize]
}

// setTags gives a bucket a count, and the tags that end it.
func (a arena) setTags(r ref, count int, last []byte) {
	a[r.offset()+proof.HashSize] = byte(count)
	copy(a[r.offset()+bucketHeader+count*proof.TagSize-len(last):], last)
}

// record returns all the bytes of a record.
func (a arena) record(r ref) []byte {
	switch r & kindMask {
	case nodeKind:
		return a[r.offset():][:nodeSize]
	case twigKind:
		return a[r.offset()+proof.HashSize:][:twigSize]
	case tailKind:
		return a[r.offset():][:tailSize(a.tags(r))]
	}
	return a[r.offset():][:bucketSize(a.count(r))]
}

// appendRecord copies a record. A node's children still refer to the other arena.
func (a *arena) appendRecord(from arena, r ref) ref {
	record := from.record(r)
	offset := a.extend(len(record))
	copy((*a)[offset:], record)
	return makeRef(offset, r&kindMask)
}

// layer is a subtree, or a trie of the records in which it differs from the
// layer below. Every ancestor of a changed record is in the trie, and so is
// everything under a bucket that split.
type layer struct {
	arena arena
	root  ref
}

// child returns the part of a layer that lies on one side of its root, which may be none.
func (l layer) child(side byte) layer {
	if !l.root.isNode() {
		return layer{}
	}
	return layer{l.arena, l.arena.child(l.root, side)}
}

var (
	emptyLayer = layer{make(arena, bucketSize(0)), bucketKind}
	emptyRoot  = proof.BucketHash(nil, proof.Hash{})
)

// place is a record in one of a stack's layers.
type place struct {
	layer uint32
	ref   ref
}

// stack is one version of a subtree: layers, newest first, down to the base.
// What lies at a position is what the first layer that reaches it says.
type stack []layer

// found is a bucket as a stack has it. It is valid while the stack is locked.
type found struct {
	tags  []byte
	chain *proof.Hash
	depth int
}

func (f found) count() int { return len(f.tags) / proof.TagSize }

// find returns the bucket on an ID's path, whose tags it may gather in room.
func (s stack) find(id *proof.Hash, room *tagRoom) found {
	places, depth := make([]place, 0, usualLayers), 0
	for i := range s {
		a, r, d := s[i].arena, s[i].root, proof.TopDepth
		for ; r.isNode(); d++ {
			r = a.child(r, id.Bit(d))
		}
		if r != absent {
			places, depth = append(places, place{uint32(i), r}), d
			if !r.isTail() {
				break
			}
		}
	}
	return found{s.tags(places, room), s[places[0].layer].arena.hash(places[0].ref), depth}
}

// tags returns a bucket's tags, given its records from the top layer down.
func (s stack) tags(places []place, room *tagRoom) []byte {
	a, r := s[places[0].layer].arena, places[0].ref
	if !r.isTail() {
		return a.tags(r)
	}
	tags := room[:a.count(r)*proof.TagSize]
	for _, p := range places {
		a = s[p.layer].arena
		own := a.tags(p.ref)
		copy(tags[a.count(p.ref)*proof.TagSize-len(own):], own)
		if !p.ref.isTail() {
			break
		}
	}
	return tags
}

// siblings is find, and also lists in dst, which is empty, the records beside the ID's path, from the top down.
func (s stack) siblings(dst []place, id *proof.Hash, room *tagRoom) ([]place, found) {
	places := make([]place, 0, usualLayers)
	for i := range s {
		a, r := s[i].arena, s[i].root
		for n := 0; r.isNode(); n++ {
			side := id.Bit(proof.TopDepth + n)
			if sibling := (place{uint32(i), a.child(r, 1-side)}); n == len(dst) {
				dst = append(dst, sibling)
			} else if dst[n].ref == absent {
				dst[n] = sibling
			}
			r = a.child(r, side)
		}
		if r != absent {
			places = append(places, place{uint32(i), r})
		}
	}
	return dst, found{s.tags(places, room), s[places[0].layer].arena.hash(places[0].ref), proof.TopDepth + len(dst)}
}

// extend lengthens an arena by n bytes, whatever they hold, and returns their offset.
// Storing the slice only when it moves spares the collector's write barrier.
func (a *arena) extend(n int) int {
	end := len(*a)
	if end+n > cap(*a) {
		*a = slices.Grow(*a, n)
	}
	*a = (*a)[:end+n]
	return end
}
