package sequencer

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// An offer that adds no leaves has no attestations, so its footing is all that ties it to a round.
func TestAnOfferIsTakenOnlyOnItsOwnFooting(t *testing.T) {
	span := proof.ShardCut{Shard: 1, First: 128, Last: 255, Position: proof.Position{Term: 2, Index: 7}}
	parent := chain.Block{Header: proof.Header{Round: 4}, Roots: proof.EmptyRoots()}
	for name, change := range map[string]func(*wire.Offer){
		"":              func(*wire.Offer) {},
		"earlier round": func(o *wire.Offer) { o.Round-- },
		"later round":   func(o *wire.Offer) { o.Round++ },
		"start":         func(o *wire.Offer) { o.First++ },
		"end":           func(o *wire.Offer) { o.Last-- },
		"parent's term": func(o *wire.Offer) { o.Parent.Term-- },
		"parent's cut":  func(o *wire.Offer) { o.Parent.Index++ },
		"roots":         func(o *wire.Offer) { o.Before[0]++ },
	} {
		o := &wire.Offer{
			Round: 5, First: span.First, Last: span.Last, Parent: span.Position,
			Before: attest.Digest(parent.Roots[span.First:]), Cut: proof.Position{Term: 2, Index: 9},
		}
		change(o)
		all := offers{}
		all.keep(span.Shard, o)
		if taken := all.on(parent, span) != nil; taken != (name == "") {
			t.Errorf("with a change of %q, taken is %v", name, taken)
		}
	}
}
