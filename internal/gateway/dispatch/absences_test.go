package dispatch

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestSpareProofsGiveWayToAwaitedOnes(t *testing.T) {
	as := absences{awaited: newAbsenceSet(), spare: newAbsenceSet()}
	third := absence{proof: make([]byte, maxAbsenceBytes/3-1024)}
	for i := range byte(6) {
		as.put(proof.Hash{i}, third)
		if i < 2 {
			as.makeSpare(proof.Hash{i})
		}
		if held := as.awaited.bytes + as.spare.bytes; held > maxAbsenceBytes {
			t.Fatalf("it holds %d bytes", held)
		}
	}
	for i, want := range []bool{false, false, true, true, true, false} {
		if _, found := as.find(proof.Hash{byte(i)}); found != want {
			t.Errorf("proof %d is kept: %v", i, found)
		}
	}
}
