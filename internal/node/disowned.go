package node

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A node that was down during `operator rotate`, or comes from an earlier backup, still
// has the old key, which a thief may hold. No message can give it the new one. But the
// certifiers can tell it that the old one is gone, and it then keeps the roster that it has.
//
// It asks as it starts, and hears the same in later gossip, as after its link was cut. It still takes
// a roster that says just what theirs do: that is how a thief's replica gets to know the
// operator's, which must copy from it.

// enoughToDisown is enough certifiers to include an honest one.
const enoughToDisown = roster.Seats - proof.Quorum + 1

var (
	errNotCanvassed = errors.New("the certifiers have not been asked yet")
	errDisowned     = errors.New("the operator's key has been replaced, so this node takes no roster until it is given the new " + config.TrustFile)
)

// canvass asks the certifiers for their rosters, before the node takes one from anyone.
// It needs none to answer, and ends once the rest could not change the outcome.
func (r *rosters) canvass(ctx context.Context) {
	defer close(r.canvassed)
	mine, folder := r.newest.Load(), r.node.folder
	certifiers := roster.Except(mine.roster.Certifiers(), folder.Name)
	verdicts := make(chan bool, len(certifiers))
	for _, peer := range certifiers {
		go func() {
			reply, err := gossip.Call(ctx, r.node.transport, peer, mine.signed)
			verdicts <- err == nil && disowns(reply.Roster, folder)
		}()
	}
	disowning := 0
	for unheard := len(certifiers); disowning+unheard >= enoughToDisown; unheard-- {
		if <-verdicts {
			disowning++
		}
		if disowning == enoughToDisown {
			r.disowned = folder.OperatorKey
			r.node.log.Error(errDisowned.Error())
			return
		}
	}
}

// disowns reports whether a roster that the folder's operator key did not sign calls that key a former one.
func disowns(signed []byte, f *config.Folder) bool {
	_, err := f.OpenRoster(signed)
	return err != nil && roster.Unverified(signed).Disowns(f.OperatorKey[:])
}

// checkKeyStands reports why the operator's key cannot be obeyed in a roster. adopting must be held.
func (r *rosters) checkKeyStands(next *roster.Roster) error {
	select {
	case <-r.canvassed:
	default:
		return errNotCanvassed
	}
	key := r.folder.OperatorKey
	disowned := r.disowned == key || r.refused.threeHold(func(theirs *roster.Roster) bool { return theirs.Disowns(key[:]) })
	if disowned && !r.refused.threeHold(next.SaysSameAs) {
		return errDisowned
	}
	return nil
}
