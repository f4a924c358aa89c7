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

func TestASeatNamesASpendsAcceptanceUntilItsDeadline(t *testing.T) {
	r, m := newRig(t, Config{}), receipts(0, 1)
	ask, request := asGateway(r), &wire.Trace{Tag: 5, Bulk: wire.Bulk{Data: make([]byte, 2*wire.ReceiptSize)}}
	request.Data[0] = 1
	r.send(shard0, m)
	found, nothing := &wire.Traced{Tag: 5, Data: wire.AppendAnswer(nil, 1, wire.Accepted, wire.AcceptedBody(receiptsAt, 10))}, &wire.Traced{Tag: 5}
	for _, c := range []struct {
		shard uint16
		round uint64
		want  *wire.Traced
	}{{0, 9, found}, {1, 9, nothing}, {0, 11, nothing}} {
		r.subject().Brief(Brief{Certified: c.round})
		request.Shard = c.shard
		if got := ask(request); !reflect.DeepEqual(got, []any{c.want}) {
			t.Fatalf("of shard %d in round %d it says %v", c.shard, c.round, got)
		}
	}
}
