package access

import (
	"fmt"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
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
	return c.admitNeighbours([]proof.Hash{id})
}

// WithholdBundle is Withhold for all of a bundle's proofs or none, so a bundle that
// is refused takes nothing from the ration. It is an error if no wait would make it fit.
func (c *Caller) WithholdBundle(states []proof.ProvedState) (*pb.Failure, error) {
	var ids []proof.Hash
	for _, s := range states {
		if showsOnlyNeighbours(s.ID, s.Proof) {
			ids = append(ids, s.ID)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	why := c.admitNeighbours(ids)
	if own := c.limits.Load().own.neighbours; why == tooManyNeighbours && own != nil && len(ids) > own.Burst() {
		return nil, fmt.Errorf("this caller may have %d proofs that show other states at once; ask for fewer states", own.Burst())
	}
	return why, nil
}

// admitNeighbours counts proofs that show other states, or says why c may not have them all.
func (c *Caller) admitNeighbours(ids []proof.Hash) *pb.Failure {
	l := c.limits.Load()
	switch {
	case l.revoked:
		return needsToken
	case l.own.neighbours == nil:
		return nil
	case c.anonymous && !l.maySpend():
		return neighbourNeedsToken
	}
	count, now := len(ids), time.Now()
	if last := c.lastNeighboured.Load(); last != nil && slices.Contains(ids, *last) {
		count-- // a wallet that polls one state learns nothing more
	}
	if count == 0 {
		return nil
	}
	if !l.own.neighbours.AllowN(now, count) {
		return tooManyNeighbours
	}
	if shared := l.shared.neighbours; shared != nil && !shared.AllowN(now, count) {
		l.own.neighbours.AllowN(now, -count)
		return tooManyNeighbours
	}
	c.lastNeighboured.Store(new(ids[len(ids)-1]))
	return nil
}

// showsOnlyNeighbours reports whether a proof about id holds some leaf in full, and not id's own.
func showsOnlyNeighbours(id proof.Hash, stateProof []byte) bool {
	own, some := dispatch.FindLeaf(proof.Standard, id, stateProof)
	return some && own == nil
}

// ShowsLeaf reports whether a proof about id holds any leaf in full, for which its replica may have read a disk.
func ShowsLeaf(id proof.Hash, stateProof []byte) bool {
	_, some := dispatch.FindLeaf(proof.Standard, id, stateProof)
	return some
}

// spentIn returns the round in which a proof says that id was spent.
func spentIn(id proof.Hash, stateProof []byte) (round uint64, spent bool) {
	own, _ := dispatch.FindLeaf(proof.Standard, id, stateProof)
	if len(own) < proof.LeafSize {
		return 0, false
	}
	return proof.DecodeLeaf(own).Round, true
}
