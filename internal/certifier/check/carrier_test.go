package check

import (
	"reflect"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/carry"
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

func TestAGatewayWithNoProofGetsTheOneThatTheLeaderLeftWithTheSeat(t *testing.T) {
	r, id := newRig(t, Config{}), proof.Hash{200}
	ask, request := asGateway(r), &wire.Carry{Roots: r.Genesis.Roots, Bulk: wire.Bulk{Data: wire.AppendBranch(nil, id, nil)}}
	if got := ask(request); got != nil {
		t.Fatalf("of a state that it has never heard of, it says %v", got)
	}
	absence := wire.AppendBranch(nil, id, branch.Of(chaintest.NewTree(r.Shape, nil).Prove(id)))
	r.send("aggregator-0-0", &wire.Absences{Index: 1, Deadline: 10, Bulk: wire.Bulk{Data: absence}})
	if got := ask(request); !reflect.DeepEqual(got, []any{&wire.Carried{Data: absence}}) {
		t.Fatalf("it says %v", got)
	}
	request.Roots = new(proof.Roots)
	if got := ask(request); !reflect.DeepEqual(got, []any{&wire.Carried{Data: absence, Behind: true}}) {
		t.Fatalf("of a round whose steps it has missed, it says %v", got)
	}
}

func TestASeatNamesASpendsAcceptanceUntilItsDeadline(t *testing.T) {
	r, at, digests := newRig(t, Config{}), proof.Position{Term: 2, Index: 7}, make([]byte, 2*proof.HashSize)
	digests[0] = 1
	ask, request := asGateway(r), &wire.Trace{Tag: 5, Bulk: wire.Bulk{Data: digests}}
	r.send("aggregator-0-0", &wire.Receipts{Position: at, Deadline: 10, Bulk: wire.Bulk{Data: digests[proof.HashSize:]}})
	found, nothing := &wire.Traced{Tag: 5, Data: wire.AppendAnswer(nil, 1, wire.Accepted, wire.AcceptedBody(at, 10))}, &wire.Traced{Tag: 5}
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

func TestCheckedPartsAreKeptWithinTheirBytesAndRounds(t *testing.T) {
	const limit = 1 << 20
	checker := newRig(t, Config{CarriedBytes: limit}).subject()
	parts := &checker.carrier.parts
	for round := range uint64(5) {
		part := carry.Part{Slice: carry.Slice{Round: round}, Witness: make([]byte, limit/4)}
		parts.Add(0, part, part.Size())
	}
	if kept := parts.Items(); len(kept) != 3 || kept[0].Slice.Round != 2 {
		t.Fatalf("%d parts are kept, and the last three fit", len(kept))
	}
	if checker.Brief(Brief{Certified: 4 + carriedRounds}); len(parts.Items()) != 1 {
		t.Fatalf("%d parts are kept, and only the last is recent", len(parts.Items()))
	}
	if checker.Brief(Brief{Certified: 5 + carriedRounds}); len(parts.Items()) != 0 {
		t.Fatal("a part is kept for good")
	}
}
