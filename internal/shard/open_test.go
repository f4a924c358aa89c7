package shard

import (
	"flag"
	"testing"

	"keelstone.example/keelstone/internal/shard/flow"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// Without that proof, nobody can give the spend an outcome if the shard dies.
func TestOpenABusyLeaderSendsAnAbsenceProofForEverySpendThatItAccepts(t *testing.T) {
	skipUnlessOpen(t)
	if spends := 4 * flow.CarriedRate; absencesFor(t, spends) < spends {
		t.Fatal("some spends were accepted with none")
	}
}
