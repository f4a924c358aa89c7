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
	mine := r.newest.Load()
	certifiers := roster.Except(mine.roster.Certifiers(), r.node.folder.Name)
	verdicts := make(chan bool, len(certifiers))
	for _, peer := range certifiers {
		go func() {
			reply, err := gossip.Call(ctx, r.node.transport, peer, mine.signed)
			verdicts <- err == nil && r.heed(peer, reply.Roster)
		}()
	}
	disowning := 0
	for unheard := len(certifiers); disowning < enoughToDisown && disowning+unheard >= enoughToDisown; unheard-- {
		if <-verdicts {
			disowning++
		}
	}
}

// heed notes, and reports, whether a peer is a certifier whose roster disowns the key that this node obeys.
func (r *rosters) heed(from roster.Node, signed []byte) bool {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	if from.Role != roster.Certifier || !roster.Disowns(signed, r.folder.OperatorKey[:]) {
		return false
	}
	if _, err := r.folder.OpenRoster(signed); err == nil {
		return false // that key signed it
	}
	before := len(r.disownedBy)
	r.disownedBy[from.Name] = true
	if before < enoughToDisown && len(r.disownedBy) == enoughToDisown {
		r.node.log.Error(errDisowned.Error())
	}
	return true
}

// checkKeyStands reports why the operator's key cannot be obeyed now. adopting must be held.
func (r *rosters) checkKeyStands() error {
	if len(r.disownedBy) >= enoughToDisown {
		return errDisowned
	}
	select {
	case <-r.canvassed:
		return nil
	default:
		return errNotCanvassed
	}
}
