package evidence

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

// It can fail only where an int has 32 bits: run it with GOARCH=386.
func TestAnyEpochTakesTheHandoversThatAreKnown(t *testing.T) {
	c := proof.Checkpoint{Header: proof.Header{Epoch: 1 << 31}}
	if side := NewSide(c, make([]proof.Handover, 2)); len(side.Handovers) != 2 {
		t.Errorf("a side has %d handovers", len(side.Handovers))
	}
	if bundle := proof.NewVerifier(new(proof.Network)).Bundle(c, nil); len(bundle.Handovers) != 0 {
		t.Errorf("a bundle has %d handovers", len(bundle.Handovers))
	}
}
