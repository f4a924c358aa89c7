package absence

import (
	"testing"

	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

func TestSpareProofsGiveWayToAwaitedOnes(t *testing.T) {
	as := NewStore()
	third := Record{proof: make([]byte, maxBytes/3-1024)}
	for i := range byte(6) {
		as.put(proof.Hash{i}, third)
		if i < 2 {
			as.MakeSpare(proof.Hash{i})
		}
		if held := as.awaited.bytes + as.spare.bytes; held > maxBytes {
			t.Fatalf("it holds %d bytes", held)
		}
	}
	for i, want := range []bool{false, false, true, true, true, false} {
		if _, found := as.Find(proof.Hash{byte(i)}); found != want {
			t.Errorf("proof %d is kept: %v", i, found)
		}
	}
}

func TestALeadersRepeatedProofDoesNotDisplaceACarriedOne(t *testing.T) {
	as := NewStore()
	id, round := proof.Hash{1}, new(netview.Round)
	as.put(id, Record{proof: []byte("first")})
	as.update(id, func(a *Record) { a.proof, a.Outcome, a.Carried = nil, []byte("carried"), round })
	as.put(id, Record{proof: []byte("repeat")})
	a, _ := as.Find(id)
	if a.Carried != round || string(a.Outcome) != "carried" || string(a.Latest()) != "repeat" || as.awaited.bytes != a.size() {
		t.Fatalf("it keeps %+v in %d bytes", a, as.awaited.bytes)
	}
}
