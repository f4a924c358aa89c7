// Package answer is how a replica answers the gateways: what a proof means to
// whoever asked, and the batching of answers into messages.
package answer

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// usualProof is room for most proofs, in bytes.
const usualProof = 2048

// Origin says who asked: a gateway, and its tag for the request.
type Origin struct {
	Tag     uint64
	Gateway uint16
}

// OriginOf returns the origin of one tag in a gateway's message.
func OriginOf(from roster.Node, tag uint64) Origin { return Origin{tag, uint16(from.Index)} }

// Purpose is why a state's proof is wanted. It decides what an unspent state means.
type Purpose uint8

// The purposes.
const (
	Screened Purpose = iota // a spend that is not logged yet: if unspent it goes on, with no answer
	Logged                  // a spend in a decided entry: if unspent it has expired
	Dead                    // a spend whose last round has passed: if unspent it has expired for good
	Rival                   // of such a spend: if unspent it may try again
	Lookup                  // the proof itself is the answer
)

// Ask is a request that waits for a state's proof.
type Ask struct {
	Origin
	ID, Payload proof.Hash
	Purpose     Purpose
	// OnlySpent sends a lookup round again if its state is unspent.
	OnlySpent bool
	// Of a lookup: that it is about an accepted spend, and that its state had an undecided one when it came.
	Owed, Pending bool
	// LogEnd is how far the log was searched for that.
	LogEnd uint64
}

// GiveUp answers an ask whose proof this replica will not get to.
func (p *Replies) GiveUp(a Ask) {
	if a.Purpose == Logged {
		p.Add(a.Origin, wire.Unknown, nil)
		return
	}
	p.Add(a.Origin, wire.Again, nil)
}

// Prove proves one state in a view, and adds what that means for the asker. The
// error is tree.ErrStale if a newer view must be used, and tree.ErrNeedsRead if
// neither memory nor batch, which may be nil, is enough.
func (p *Replies) Prove(v ledger.View, a Ask, batch *tree.Batch) (spent bool, err error) {
	if !v.Span.Has(a.ID[0]) {
		if a.Purpose != Screened {
			p.GiveUp(a)
		}
		return false, nil
	}
	if a.Purpose == Logged && p.outlet.links[a.Gateway].unsent() > maxQueued {
		p.GiveUp(a)
		return false, nil
	}
	if v.Unchecked { // a later round will do
		return false, tree.ErrStale
	}
	if p.scratch == nil {
		p.scratch = make([]byte, 0, usualProof)
	}
	var leaf proof.Leaf
	p.scratch, leaf, spent, err = v.Snapshot.Prove(p.scratch[:0], a.ID, batch)
	if errors.Is(err, tree.ErrOutOfRange) { // the shard has been split since the view was taken
		err = tree.ErrStale
	}
	if err != nil {
		return false, err
	}
	var kind wire.Kind
	switch {
	case !spent && (a.OnlySpent || a.Purpose == Rival):
		p.Add(a.Origin, wire.Again, nil)
		return false, nil
	case a.Purpose == Lookup && a.Pending && !spent:
		kind = wire.Pending
	case a.Purpose == Lookup:
		kind = wire.Proof
		if p.counts[kind] == 0 || a.LogEnd < p.logEnd {
			p.logEnd = a.LogEnd
		}
	case spent && leaf.Payload == a.Payload:
		kind = wire.Bound
	case spent:
		kind = wire.Conflict
	case a.Purpose == Logged || a.Purpose == Dead:
		kind = wire.Expired
	default:
		return false, nil
	}
	p.checkpoint = v.Checkpoint
	p.Add(a.Origin, kind, p.scratch)
	return spent, nil
}
