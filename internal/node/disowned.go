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
// So it asks them before it takes any roster. A rotation reaches five seats, of which two may lie.
// With the two that missed it, four may say that the old key stands, so five must. The thief can
// list any key as a certifier's, so only keys that handovers have seated are counted.
//
// A node whose key is gone still takes a roster that says just what three seats' do:
// that is how a thief's replica gets to know the operator's, which must copy from it.

// enoughToDisown is enough certifiers to include an honest one.
const enoughToDisown = roster.Seats - proof.Quorum + 1

var (
	errUnconfirmed = errors.New("fewer than five certifiers answer that the operator's key still stands")
	errSplitUnseen = errors.New("fewer than five certifiers have its new split")
	errDisowned    = errors.New("the operator's key has been replaced, so this node takes no roster until it is given the new " + config.TrustFile)
)

// answer is what one certifier says of the operator's key.
type answer struct {
	peer    roster.Node
	held    *roster.Roster
	disowns bool
}

// tally weighs the certifiers' answers about next, a roster that is offered to a node.
type tally struct {
	next *roster.Roster
	// splits are those that the node would act on for the first time. A shard cannot take back a split
	// that it has logged, and a rotation keeps only what the certifiers list, so they must list it first.
	splits []roster.Split
	// committees has the handovers that the node or any certifier knows. No operator's key can sign one.
	committees *proof.Verifier
	answers    []answer
}

func newTally(network *proof.Network, self roster.Node, mine, next *roster.Roster) *tally {
	t := &tally{next: next, committees: proof.NewVerifier(network)}
	if self.Role == roster.Aggregator {
		t.splits = slices.DeleteFunc(slices.Clone(next.Splits), func(s roster.Split) bool { return slices.Contains(mine.Splits, s) })
	}
	if self.Role == roster.Certifier {
		t.answers = []answer{{peer: self, held: mine}}
	}
	return t
}

// learn takes the handovers that are new and true.
func (t *tally) learn(handovers []proof.Handover) {
	known := func(h proof.Handover) bool { return h.Epoch < t.committees.Epoch() }
	_ = t.committees.Learn(slices.DeleteFunc(slices.Clone(handovers), known)...) // a false one seats nobody
}

// seats counts those whose sitting keys gave such an answer.
func (t *tally) seats(such func(answer) bool) int {
	sitting, _ := t.committees.Committee(t.committees.Epoch())
	var seats ballot.Seats
	for _, a := range t.answers {
		if sitting[a.peer.Index] == proof.PublicKey(a.peer.Key) && such(a) {
			seats.Add(a.peer.Index)
		}
	}
	return seats.Len()
}

func (t *tally) disowned() bool {
	return t.seats(func(a answer) bool { return a.disowns }) >= enoughToDisown
}

// objection says why the answers so far do not let the node take the roster.
// gone says that the key is known to be replaced.
func (t *tally) objection(gone bool) error {
	hasSplits := func(a answer) bool {
		return !slices.ContainsFunc(t.splits, func(s roster.Split) bool { return !slices.Contains(a.held.Splits, s) })
	}
	switch {
	case t.seats(func(a answer) bool { return a.disowns && t.next.SaysSameAs(a.held) }) >= enoughToDisown:
		return nil
	case gone:
		return errDisowned
	case t.seats(func(a answer) bool { return !a.disowns }) < proof.Quorum:
		return errUnconfirmed
	case t.seats(hasSplits) < proof.Quorum:
		return errSplitUnseen
	}
	return nil
}

// witnesses lists the certifiers to ask. A node that has long been down knows too few of them, so next's
// count too. So does a sitting key that next brings back, which is the fifth when a replacement has stalled.
func witnesses(mine, next *roster.Roster) []roster.Node {
	known := mine.Certifiers()
	others := slices.DeleteFunc(next.Certifiers(), func(n roster.Node) bool {
		return known[n.Index].Key.Equal(n.Key) && known[n.Index].Address == n.Address
	})
	return append(known, others...)
}

// canvass asks the certifiers about a roster under the folder's operator key, until they allow it
// or all have answered. It returns their objection.
func (r *rosters) canvass(ctx context.Context, folder *config.Folder, next *signedRoster) error {
	type call struct {
		peer  roster.Node
		reply *gossip.Reply
	}
	mine, self := r.newest.Load(), r.node.folder.Self()
	t := newTally(folder.Network, self, mine.roster, next.roster)
	t.learn(r.node.handovers())
	shown := mine
	if len(t.splits) > 0 {
		shown = next // so that they take it before they answer. They never ask a replica in turn
	}
	peers := roster.Except(witnesses(mine.roster, next.roster), self.Name)
	calls := make(chan call, len(peers))
	for _, peer := range peers {
		go func() {
			reply, _ := gossip.Call(ctx, r.node.transport, peer, shown.signed) // one that fails says nothing
			calls <- call{peer, reply}
		}()
	}
	objection := func() error {
		gone := r.disowned.Load()
		return t.objection(gone != nil && *gone == folder.OperatorKey)
	}
	for range peers {
		c := <-calls
		if c.reply == nil {
			continue
		}
		a := answer{peer: c.peer, held: roster.Unverified(c.reply.Roster)}
		if _, err := folder.OpenRoster(c.reply.Roster); err != nil && a.held.Disowns(folder.OperatorKey[:]) {
			a.disowns = true
			if mine.roster.Lists(c.peer.Name, c.peer.Key) {
				r.refused.note(c.peer, c.reply.Roster, err, mine.roster)
			}
		}
		t.learn(c.reply.Handovers)
		t.answers = append(t.answers, a)
		if t.disowned() && r.disowned.Swap(&folder.OperatorKey) == nil {
			r.node.log.Error(errDisowned.Error())
		}
		if objection() == nil {
			break
		}
	}
	return objection()
}

// checkKeyStands reports why the folder's operator key cannot be obeyed in a roster.
func (r *rosters) checkKeyStands(ctx context.Context, folder *config.Folder, next *signedRoster) error {
	err := r.canvass(ctx, folder, next)
	switch {
	case errors.Is(err, errDisowned):
	case !r.hasPlaceIn(next.roster):
		return nil // the certifiers no longer answer this node, which only has to stop
	case folder.Superseded && folder.Self().Role == roster.Certifier:
		// It has just been handed the key, and a thief's roster may keep the certifiers from hearing each other.
		// If it has missed a later rotation too, it is one of the two seats that may.
		return nil
	}
	return err
}
