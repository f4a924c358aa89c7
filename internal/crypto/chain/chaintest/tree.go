package chaintest

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Tree is the state tree of a set of leaves, built from scratch.
type Tree struct {
	shape proof.Shape
	root  *node
}

type node struct {
	hash     proof.Hash
	children [2]*node     // nil in a bucket
	leaves   []proof.Leaf // of a bucket, in chain order
}

// NewTree builds the tree of leaves, whose IDs must differ.
func NewTree(shape proof.Shape, leaves []proof.Leaf) *Tree {
	t := &Tree{shape: shape}
	t.root = t.build(slices.SortedFunc(slices.Values(leaves), proof.ChainOrder), 0)
	return t
}

func (t *Tree) build(leaves []proof.Leaf, depth int) *node {
	if depth >= proof.TopDepth && (len(leaves) == 0 || len(leaves) <= t.shape.Capacity(leaves[0].ID[0])) {
		return &node{hash: proof.BucketHash(Tags(t.shape, leaves), ChainOf(leaves)), leaves: leaves}
	}
	var sides [2][]proof.Leaf
	for _, leaf := range leaves {
		side := leaf.ID.Bit(depth)
		sides[side] = append(sides[side], leaf)
	}
	left, right := t.build(sides[0], depth+1), t.build(sides[1], depth+1)
	return &node{hash: proof.NodeHash(left.hash, right.hash), children: [2]*node{left, right}}
}

// Tags returns the tags of a bucket's leaves.
func Tags(shape proof.Shape, leaves []proof.Leaf) (tags []byte) {
	for _, leaf := range leaves {
		tags = binary.BigEndian.AppendUint16(tags, shape.Tag(leaf.ID))
	}
	return tags
}

// ChainOf returns the chain over leaves, in the order given.
func ChainOf(leaves []proof.Leaf) (chain proof.Hash) {
	for _, leaf := range leaves {
		chain = proof.ChainHash(chain, proof.LeafHash(leaf))
	}
	return chain
}

// Root returns the root hash.
func (t *Tree) Root() proof.Hash { return t.root.hash }

// Roots returns the subtree roots.
func (t *Tree) Roots() *proof.Roots {
	roots := new(proof.Roots)
	for i := range roots {
		n, id := t.root, proof.Hash{byte(i)}
		for depth := range proof.TopDepth {
			n = n.children[id.Bit(depth)]
		}
		roots[i] = n.hash
	}
	return roots
}

// Path returns the siblings on the way to id's bucket, and the bucket's leaves.
func (t *Tree) Path(id proof.Hash) (siblings []proof.Hash, bucket []proof.Leaf) {
	n := t.root
	for n.children[0] != nil {
		side := id.Bit(len(siblings))
		siblings, n = append(siblings, n.children[1-side].hash), n.children[side]
	}
	return siblings, n.leaves
}

// Prove returns the state proof for id.
func (t *Tree) Prove(id proof.Hash) []byte {
	siblings, bucket := t.Path(id)
	return proof.AppendStateProof(nil, t.shape, id, siblings, Tags(t.shape, bucket), proof.Hash{}, bucket)
}
