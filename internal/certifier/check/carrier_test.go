package check

import (
	"bytes"
	"reflect"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// asGateway returns a function that sends the checker a gateway's request, and returns its answers.
func asGateway(r *rig) func(request any) []any {
	var got []any
	r.AddStub(roster.GatewayName(0), func(_ roster.Node, m any) { got = append(got, m) })
	return func(request any) []any {
		got = nil
		r.send(roster.GatewayName(0), request)
		return got
	}
}

// carried returns what the checker gives for one state of a round with some roots.
func carried(r *rig, ask func(any) []any, id proof.Hash, roots *proof.Roots, from []byte) []byte {
	r.t.Helper()
	for _, m := range ask(&wire.Carry{Roots: roots, Bulk: wire.Bulk{Data: wire.AppendBranch(nil, id, from)}}) {
		for _, b := range wire.Branches(m.(*wire.Carried).Data) {
			return b
		}
	}
	return nil
}

// wantProved requires that the checker prove each state of a slice in two rounds: the one before it, and one that has taken it.
func (r *rig) wantProved(ask func(any) []any, s slice) {
	r.t.Helper()
	after := r.roots
	copy(after[s.First:], s.Roots)
	for _, leaf := range s.Leaves {
		for roots, leaves := range map[*proof.Roots][]proof.Leaf{&r.roots: nil, &after: s.Leaves} {
			if got, want := carried(r, ask, leaf.ID, roots, nil), branch.Of(chaintest.NewTree(r.Shape, leaves).Prove(leaf.ID)); !bytes.Equal(got, want) {
				r.t.Fatalf("in a tree of %d leaves it gives %x, want %x", len(leaves), got, want)
			}
		}
	}
}

func TestASeatProvesTheStatesOfAStepWhetherOrNotARoundTookIt(t *testing.T) {
	r := newRig(t, Config{})
	ask, s := asGateway(r), r.slice(0, r.entry(0, 1, 5))
	id := s.Leaves[0].ID
	if got := carried(r, ask, id, &r.roots, nil); got != nil {
		t.Fatalf("of a state that it has never heard of, it says %x", got)
	}
	r.wantProved(ask, r.deliver(s))

	missed := new(proof.Roots)
	start := branch.NewDescent(r.Shape, id, missed[id[0]]).Bytes()
	if got := carried(r, ask, id, missed, nil); !bytes.Equal(got, start) {
		t.Fatalf("of a round whose steps it has missed it says %x, and not just that it knows the state", got)
	}
	if got := carried(r, ask, id, missed, start); got != nil {
		t.Fatalf("it can add nothing, and says %x", got)
	}
}

// traced asks about a spend that has no receipt, and then about the first of a deposit.
func traced(ask func(any) []any, shard uint16, m *wire.Receipts) []wire.Found {
	request := &wire.Trace{Tag: 5, Shard: shard, Bulk: wire.Bulk{Data: make([]byte, wire.ReceiptSize)}}
	for entry := range wire.ReceiptsIn(m.Data) {
		request.Data = append(request.Data, entry.Data[:wire.ReceiptSize]...)
	}
	return wire.FoundIn(ask(request)[0].(*wire.Traced).Data, 2)
}

func TestASeatNamesASpendsAcceptanceForAsLongAsItCanProveItsOutcome(t *testing.T) {
	r, m := newRig(t, Config{}), receipts(0, 1)
	ask, last := asGateway(r), wire.CarriedRounds(r.Network)
	r.send(shard0, m)
	found := []wire.Found{{Place: 1, Position: receiptsAt, Deadline: 10}}
	for round := range last + 2 {
		if r.subject().Brief(Brief{Certified: round}); round > last {
			found = nil
		}
		if got := traced(ask, 0, m); !reflect.DeepEqual(got, found) {
			t.Fatalf("in round %d it says %v", round, got)
		}
	}
}

// Shard 1 is born in round 5.
func TestASeatNamesTheShardThatAcceptedASpendBeforeASplit(t *testing.T) {
	r, before, after := newRig(t, Config{}), receipts(4, 1), receipts(6, 1)
	ask := asGateway(r)
	r.subject().Brief(Brief{Settled: 4, Certified: 4, Cut: r.Genesis.Cut[:1]})
	r.send(shard0, before)
	r.brief.Settled, r.brief.Certified = 5, 5
	r.subject().Brief(r.brief)
	r.send(shard0, after)
	if got := traced(ask, 1, after); got != nil {
		t.Fatalf("it has searched what the old shard logged after the split, and says %v", got)
	}
	for range 2 {
		if got := traced(ask, 1, before); !reflect.DeepEqual(got, []wire.Found{{Place: 1, Shard: 0, Position: receiptsAt, Deadline: 14}}) {
			t.Fatalf("it says %v", got)
		}
		r.brief.Settled, r.brief.Certified = 8, 8
		r.losePower()
	}
}
