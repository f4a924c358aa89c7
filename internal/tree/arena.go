package tree

import (
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

// arena holds the records of one subtree, or of one round's changes to it:
//
//	node    hash(32) left(4) right(4)
//	bucket  chain(32) count(1) tags(2 x count), padded to a multiple of 16
//
// A bucket's hash is not kept: it would cost a fifth more memory.
type arena []byte

// ref is a record's offset in its arena, with its kind in the low bits.
type ref uint32

const (
	absent     ref = 0 // unchanged: the layer below has it
	nodeKind   ref = 1
	bucketKind ref = 2
	kindMask   ref = 7

	nodeSize     = proof.HashSize + 2*4
	bucketHeader = proof.HashSize + 1
	bucketStep   = 16 // a bucket moves on one insert in eight

	maxArenaBytes = 1 << 32 // about a billion leaves in one subtree
)

func (r ref) isNode() bool { return r&nodeKind != 0 }
func (r ref) offset() int  { return int(r &^ kindMask) }

func makeRef(offset int, kind ref) ref {
	if uint64(offset) >= maxArenaBytes {
		panic("tree: a subtree has outgrown 4 GiB")
	}
	return ref(offset) | kind
}

func bucketSize(count int) int {
	return (bucketHeader + count*proof.TagSize + bucketStep - 1) &^ (bucketStep - 1)
}

// hash is a node's hash or a bucket's chain.
func (a arena) hash(r ref) *proof.Hash { return (*proof.Hash)(a[r.offset():]) }

func (a arena) child(r ref, side byte) ref {
	return ref(binary.LittleEndian.Uint32(a[r.offset()+proof.HashSize+4*int(side):]))
}

func (a arena) setChildren(r, left, right ref) {
	binary.LittleEndian.PutUint64(a[r.offset()+proof.HashSize:], uint64(left)|uint64(right)<<32)
}

func (a arena) count(r ref) int { return int(a[r.offset()+proof.HashSize]) }

func (a arena) tags(r ref) []byte {
	return a[r.offset()+bucketHeader:][:a.count(r)*proof.TagSize]
}

// record returns all of a record's bytes.
func (a arena) record(r ref) []byte {
	if r.isNode() {
		return a[r.offset():][:nodeSize]
	}
	return a[r.offset():][:bucketSize(a.count(r))]
}

// layer is a subtree, or a trie of the records in which it differs from the
// layer below. Every ancestor of a changed record is in the trie, and so is
// everything under a bucket that split.
type layer struct {
	arena arena
	root  ref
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

// find returns the bucket on an ID's path.
func (s stack) find(id *proof.Hash) (a arena, bucket ref, depth int) {
	for i := range s {
		a, bucket, depth = s[i].arena, s[i].root, proof.TopDepth
		for ; bucket.isNode(); depth++ {
			bucket = a.child(bucket, id.Bit(depth))
		}
		if bucket != absent {
			break
		}
	}
	return a, bucket, depth
}

// siblings appends the records beside an ID's path, from the top down.
func (s stack) siblings(dst []place, id *proof.Hash) []place {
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
	}
	return dst
}

func (s stack) hashAt(p place) proof.Hash {
	a := s[p.layer].arena
	if p.ref.isNode() {
		return *a.hash(p.ref)
	}
	return proof.BucketHash(a.tags(p.ref), *a.hash(p.ref))
}
