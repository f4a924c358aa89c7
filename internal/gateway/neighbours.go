package gateway

import (
	"bytes"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// A state's proof lists the tags of its bucket, and shows in full each leaf that
// has the state's own tag: a neighbour. So whoever makes up state IDs with the
// listed tags could read the ledger by lookups, a leaf at a time.
//
// Such proofs cannot be withheld, as a real state has a neighbour by chance, at
// most once in 800. They are rationed at about three times that share of the
// caller's rate.
const (
	neighbourShare  = 256
	spareNeighbours = 8
)

func neighboursFor(old *rate.Limiter, perSecond float64, burst int) *rate.Limiter {
	return retune(old, perSecond/neighbourShare, spareNeighbours+burst/neighbourShare)
}

// withhold says why c may not have a proof about id, or returns nil.
func (c *caller) withhold(id proof.Hash, stateProof []byte, at instant) *pb.Failure {
	if showsNeighbour(id, stateProof) && !c.admitNeighbour(id, at) {
		return tooManyNeighbours
	}
	return nil
}

// admitNeighbour counts a proof about id that shows another state, and reports
// whether c may have it.
func (c *caller) admitNeighbour(id proof.Hash, at instant) bool {
	l := c.limits.Load()
	if l.neighbours == nil {
		return !l.revoked
	}
	if last := c.lastNeighboured.Load(); last != nil && *last == id {
		return true // a wallet that polls one state learns nothing more
	}
	now := processStart.Add(at)
	if !l.neighbours.AllowN(now, 1) {
		return false
	}
	if l.sharedNeighbours != nil && !l.sharedNeighbours.AllowN(now, 1) {
		return false
	}
	c.lastNeighboured.Store(new(id))
	return true
}

// showsNeighbour reports whether a proof about id holds another state's leaf. It
// verifies nothing, and is false for a proof that is cut short.
func showsNeighbour(id proof.Hash, stateProof []byte) bool {
	if len(stateProof) < 2 || len(stateProof) < 3+int(stateProof[1])*proof.HashSize {
		return false
	}
	depth, count := proof.StateBucket(stateProof)
	rest := stateProof[3+depth*proof.HashSize:]
	if len(rest) < count*proof.TagSize {
		return false
	}
	tags, opening := rest[:count*proof.TagSize], rest[count*proof.TagSize:]
	tag := proof.Standard.Tag(id)
	first := proof.FindTag(tags, tag)
	if first == count {
		return false
	}
	later := tags[(first+1)*proof.TagSize:]
	if proof.FindTag(later, tag) < len(later)/proof.TagSize {
		return true // two are shown
	}
	if first > 0 {
		opening = opening[min(proof.HashSize, len(opening)):] // the chain so far
	}
	return !bytes.HasPrefix(opening, id[:])
}
