// Package branch splits a state proof at its subtree's root. The top changes with every round that
// changes any shard. The rest, its branch, holds for as long as that one subtree stays the same.
package branch

import (
	"slices"

	"keelstone.example/keelstone/proof"
)

const (
	headSize = 2 // a state proof's version and depth
	topSize  = proof.TopDepth * proof.HashSize
)

// Branch is a state proof without the siblings above its subtree.
type Branch []byte

// Of returns the branch of a well-formed state proof. It overwrites the proof.
func Of(stateProof []byte) Branch {
	copy(stateProof[topSize:], stateProof[:headSize])
	return stateProof[topSize:]
}

// Root returns the subtree root that a state's branch leads to.
func (b Branch) Root(shape proof.Shape, id proof.Hash) (proof.Hash, error) {
	return proof.SubtreeRoot(shape, id, blank.Complete(id, b))
}

// Top is the top levels of a round's tree. The children of the hash at i are at 2i and 2i+1.
type Top [2 * proof.Subtrees]proof.Hash

var blank Top

// NewTop returns the levels above these roots.
func NewTop(roots *proof.Roots) *Top {
	t := new(Top)
	copy(t[proof.Subtrees:], roots[:])
	for i := proof.Subtrees - 1; i > 0; i-- {
		t[i] = proof.NodeHash(t[2*i], t[2*i+1])
	}
	return t
}

// Complete returns a state proof, which verifies in t's round if the branch leads to its root of that subtree.
func (t *Top) Complete(id proof.Hash, b Branch) []byte {
	if len(b) < headSize {
		return nil
	}
	whole := slices.Grow(slices.Clip(b[:headSize]), topSize+len(b))
	for shift := proof.TopDepth - 1; shift >= 0; shift-- {
		whole = append(whole, t[(proof.Subtrees+int(id[0]))>>shift^1][:]...)
	}
	return append(whole, b[headSize:]...)
}
