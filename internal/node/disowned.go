package node

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A node that was down or cut off during `operator rotate`, or comes from an earlier backup,
// still has the old key, which a thief may hold. No message can give it the new one. But the
// certifiers can tell it that the old one is gone, and it then keeps the roster that it has.
//
// So it asks them before it takes any roster. A rotation reaches five, which leaves two that have not
// heard of it: three must answer that the key stands. It still takes a roster that says just
// what theirs do: that is how a thief's replica gets to know the operator's, which must copy from it.

// enoughToDisown is enough certifiers to include an honest one.
const enoughToDisown = roster.Seats - proof.Quorum + 1

var (
	errUnconfirmed = errors.New("fewer than three certifiers can be asked whether the operator's key still stands")
	errDisowned    = errors.New("the operator's key has been replaced, so this node takes no roster until it is given the new " + config.TrustFile)
)

// verdicts are what the seats say of the operator's key.
type verdicts struct{ stands, disowned ballot.Seats }

// witnesses lists the certifiers to ask. A node that has long been down knows too few of them, so next's count too.
func witnesses(mine, next *roster.Roster) []roster.Node {
	known := mine.Certifiers()
	others := slices.DeleteFunc(next.Certifiers(), func(n roster.Node) bool {
		return known[n.Index].Key.Equal(n.Key) && known[n.Index].Address == n.Address
	})
	return append(known, others...)
}

// seated reports whether a certifier's word counts: the node's own roster lists it, or handovers
// give it its seat, which no operator's key can sign. The node knows of so many handovers itself.
func seated(peer roster.Node, shown []proof.Handover, mine *roster.Roster, network *proof.Network, known int) bool {
	if mine.Lists(peer.Name, peer.Key) {
		return true
	}
	verifier := proof.NewVerifier(network)
	if verifier.Learn(shown...) != nil || len(verifier.Handovers()) < known {
		return false
	}
	return ballot.CurrentEpoch(network, verifier.Handovers()).Committee[peer.Index] == proof.PublicKey(peer.Key)
}

// canvass asks the certifiers about the folder's operator key, until the rest could not change the outcome.
func (r *rosters) canvass(ctx context.Context, folder *config.Folder, next *roster.Roster) (v verdicts) {
	type answer struct {
		peer  roster.Node
		reply *gossip.Reply
	}
	mine := r.newest.Load()
	peers := roster.Except(witnesses(mine.roster, next), folder.Name)
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			reply, _ := gossip.Call(ctx, r.node.transport, peer, mine.signed) // one that fails says nothing
			answers <- answer{peer, reply}
		}()
	}
	if self := folder.Self(); self.Role == roster.Certifier {
		v.stands.Add(self.Index)
	}
	for range peers {
		a := <-answers
		if a.reply == nil || !seated(a.peer, a.reply.Handovers, mine.roster, folder.Network, len(r.node.handovers())) {
			continue
		}
		if _, err := folder.OpenRoster(a.reply.Roster); err != nil && roster.Unverified(a.reply.Roster).Disowns(folder.OperatorKey[:]) {
			v.disowned.Add(a.peer.Index)
			r.refused.note(a.peer, a.reply.Roster, err, mine.roster)
		} else {
			v.stands.Add(a.peer.Index)
		}
		if v.stands.Len() >= proof.Quorum || v.disowned.Len() >= enoughToDisown {
			break
		}
	}
	if v.disowned.Len() >= enoughToDisown && r.disowned.Swap(&folder.OperatorKey) == nil {
		r.node.log.Error(errDisowned.Error())
	}
	return v
}

// checkKeyStands reports why the folder's operator key cannot be obeyed in a roster.
func (r *rosters) checkKeyStands(ctx context.Context, folder *config.Folder, next *roster.Roster) error {
	v, key := r.canvass(ctx, folder, next), folder.OperatorKey
	gone := r.disowned.Load()
	switch {
	case gone != nil && *gone == key, r.refused.threeHold(func(theirs *roster.Roster) bool { return theirs.Disowns(key[:]) }):
		if !r.refused.threeHold(next.SaysSameAs) {
			return errDisowned
		}
	case folder.Superseded, !r.hasPlaceIn(next):
		// The certifiers may no longer list this node. It has just been handed the key, or only has to stop.
	case v.stands.Len() < enoughToDisown:
		return errUnconfirmed
	}
	return nil
}
