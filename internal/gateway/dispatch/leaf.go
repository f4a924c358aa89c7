package dispatch

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/proof"
)

// FindLeaf returns a proof from id's own leaf on, or nil, and whether it holds any leaf
// in full. It verifies nothing, and finds none in a proof that ends before its opening.
// If the proof does verify, it shows the state spent exactly when own is not nil.
func FindLeaf(shape proof.Shape, id proof.Hash, stateProof []byte) (own []byte, some bool) {
	if len(stateProof) < 2 || len(stateProof) < 3+int(stateProof[1])*proof.HashSize {
		return nil, false
	}
	depth, count := proof.StateBucket(stateProof)
	rest := stateProof[3+depth*proof.HashSize:]
	if len(rest) < count*proof.TagSize {
		return nil, false
	}
	tags, opening := rest[:count*proof.TagSize], rest[count*proof.TagSize:]
	tag := shape.Tag(id)
	first := proof.FindTag(tags, tag)
	if first == count {
		return nil, false
	}
	skip := func(size int) { opening = opening[min(size, len(opening)):] }
	if first > 0 {
		skip(proof.HashSize) // the chain so far
	}
	for listed := range slices.Chunk(tags[first*proof.TagSize:], proof.TagSize) {
		switch {
		case binary.BigEndian.Uint16(listed) != tag:
			skip(proof.HashSize)
		case bytes.HasPrefix(opening, id[:]):
			return opening, true
		default:
			skip(proof.LeafSize)
		}
	}
	return nil, true
}
