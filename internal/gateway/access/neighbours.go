package access

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// A state's proof lists the tags of its bucket, and shows in full each leaf that
// has the state's own tag: a neighbour. So whoever makes up state IDs with the
// listed tags could read the tree by lookups, a leaf at a time.
//
// A made-up ID is unspent, so the proof of a spent state is never withheld. But
// nothing tells a made-up ID from a real unspent one, which has a neighbour by
// chance, at most once in 800. So:
//
//   - A caller who has no token and may not spend gets no such proof. Any ration
//     would let strangers list the tree, only more slowly.
//   - Any other gets them at about three times their chance share of its rate. It
//     could see as much in the proofs of its own spends.
const (
	neighbourShare  = 256
	spareNeighbours = 8
)

var neighbourNeedsToken = unauthorized("the proof that this state is unspent would show another state, so it needs an access token")

// Withhold says why c may not have a proof about id, or returns nil.
func (c *Caller) Withhold(id proof.Hash, stateProof []byte) *pb.Failure {
	if !showsOnlyNeighbours(id, stateProof) {
		return nil
	}
	l := c.limits.Load()
	switch {
	case l.revoked:
		return needsToken
	case l.own.neighbours == nil:
		return nil
	case c.anonymous && !l.maySpend():
		return neighbourNeedsToken
	case !c.admitNeighbour(l, id):
		return tooManyNeighbours
	}
	return nil
}

// admitNeighbour counts a proof about id that shows another state, and reports
// whether it is within c's ration.
func (c *Caller) admitNeighbour(l *limits, id proof.Hash) bool {
	if last := c.lastNeighboured.Load(); last != nil && *last == id {
		return true // a wallet that polls one state learns nothing more
	}
	now := time.Now()
	if !allows(l.own.neighbours, now) || !allows(l.shared.neighbours, now) {
		return false
	}
	c.lastNeighboured.Store(new(id))
	return true
}

// showsOnlyNeighbours reports whether a proof about id holds some leaf in full, and not id's own.
func showsOnlyNeighbours(id proof.Hash, stateProof []byte) bool {
	own, some := findLeaf(id, stateProof)
	return some && own == nil
}

// ShowsLeaf reports whether a proof about id holds any leaf in full, for which its replica may have read a disk.
func ShowsLeaf(id proof.Hash, stateProof []byte) bool {
	_, some := findLeaf(id, stateProof)
	return some
}

// spentIn returns the round in which a proof says that id was spent.
func spentIn(id proof.Hash, stateProof []byte) (round uint64, spent bool) {
	own, _ := findLeaf(id, stateProof)
	if len(own) < proof.LeafSize {
		return 0, false
	}
	return proof.DecodeLeaf(own).Round, true
}

// findLeaf returns a proof from id's own leaf on, or nil, and whether it holds any leaf
// in full. It verifies nothing, and finds none in a proof that ends before its opening.
func findLeaf(id proof.Hash, stateProof []byte) (own []byte, some bool) {
	if len(stateProof) < 2 || len(stateProof) < 3+int(stateProof[1])*proof.HashSize {
		return nil, false
	}
	depth, count := proof.StateBucket(stateProof)
	rest := stateProof[3+depth*proof.HashSize:]
	if len(rest) < count*proof.TagSize {
		return nil, false
	}
	tags, opening := rest[:count*proof.TagSize], rest[count*proof.TagSize:]
	tag := proof.Standard.Tag(id)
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
