package shard

import (
	"testing"

	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/test/known"
)

// Without that proof, nobody can give the spend an outcome if the shard dies.
func TestOpenABusyLeaderSendsAnAbsenceProofForEverySpendThatItAccepts(t *testing.T) {
	known.Skip(t)
	if spends := 4 * flow.CarriedRate; absencesFor(t, spends) < spends {
		t.Fatal("some spends were accepted with none")
	}
}
