package carry

import (
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// node is a position that a step changed. One that it left alone has only its hash.
type node struct {
	hash     proof.Hash
	children [2]*node
	bucket   *bucket    // or else it has children
	ref      insert.Ref // its hash, or a bucket's whole chain
}

// bucket is as much of one as a witness shows.
type bucket struct {
	tags     []byte
	hidden   int          // leaves, of which only the chain is known
	chain    proof.Hash   // of those
	shown    []proof.Leaf // the rest
	chainRef insert.Ref
}

// recorder is an insert.Recorder that builds the nodes of one walk.
type recorder struct {
	stack []*node
	next  bucket
}

func (r *recorder) Kept(hash insert.Ref) { r.stack = append(r.stack, &node{ref: hash}) }

func (r *recorder) Link(leaf *proof.Leaf, previous insert.Ref) {
	if len(r.next.shown) == 0 {
		r.next.chainRef = previous
	}
	r.next.shown = append(r.next.shown, *leaf)
}

func (r *recorder) Bucket(tags []byte, kept int, chain insert.Ref) {
	b := r.next
	b.tags, b.hidden, r.next = slices.Clone(tags), kept, bucket{}
	r.stack = append(r.stack, &node{bucket: &b, ref: chain})
}

func (r *recorder) Node(hash insert.Ref) {
	left := len(r.stack) - 2
	r.stack = append(r.stack[:left], &node{children: [2]*node(r.stack[left:]), ref: hash})
}

// finish returns the top node, once the walker has run.
func (r *recorder) finish(walker *insert.Walker) *node {
	r.stack[0].resolve(walker)
	return r.stack[0]
}

func (n *node) resolve(walker *insert.Walker) {
	if n == nil {
		return
	}
	n.hash = *walker.Hash(n.ref)
	if b := n.bucket; b != nil {
		n.hash, b.chain = proof.BucketHash(b.tags, n.hash), *walker.Hash(b.chainRef)
	}
	n.children[0].resolve(walker)
	n.children[1].resolve(walker)
}
