package check

import (
	"bytes"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestAGatewayWithNoProofGetsTheOneThatTheSeatLastCarried(t *testing.T) {
	r, gateway, id := newRig(t, Config{}), roster.GatewayName(0), proof.Hash{200}
	var got []byte
	r.AddStub(gateway, func(_ roster.Node, m any) {
		if carried, ok := m.(*wire.Carried); ok {
			got = carried.Data
		}
	})
	carry := func(stateProof []byte) []byte {
		got = nil
		r.send(gateway, &wire.Carry{Roots: r.Genesis.Roots, Bulk: wire.Bulk{Data: wire.AppendStateProof(nil, id, stateProof)}})
		return got
	}
	if carry(nil) != nil {
		t.Fatal("it proves a state that it has never heard of")
	}
	first := carry(chaintest.NewTree(r.Shape, nil).Prove(id))
	if again := carry(nil); first == nil || !bytes.Equal(again, first) {
		t.Fatalf("it gives %x, and then %x", first, again)
	}
}
