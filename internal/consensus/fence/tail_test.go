package fence

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A tail is an array, so a new field would make those of replicas that await their upgrade unreadable.
func TestTheSixthReleasesTailIsRead(t *testing.T) {
	var got Tail
	want := Tail{Nonce: 1, Term: 2, Last: proof.Position{Term: 2, Index: 3}}
	if err := wire.Unpack(1, wire.Pack(1, []any{want.Nonce, want.Term, want.Last}), &got); err != nil || got != want {
		t.Errorf("it reads as %+v (%v)", got, err)
	}
}
