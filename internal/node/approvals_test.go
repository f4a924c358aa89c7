package node

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// An earlier release signed both files with no serial.
func TestAQuorumStartThatWasWithdrawnBeforeAnUpgradeStaysWithdrawn(t *testing.T) {
	file := config.Approval[config.ColdStart]{Filed: true}
	env := simloop.New(1, simloop.Options{}).AddStub("certifier-0", func(roster.Node, any) {}).Env
	a := &approvals{floors: floors.Open(env), readStart: func() config.Approval[config.ColdStart] { return file }}
	if file.Value = config.ColdStartQuorum; !a.quorumStart() {
		t.Fatal("an earlier release's approval does not count")
	}
	if file.Value = config.ColdStartAll; a.quorumStart() {
		t.Fatal("its withdrawal does not count")
	}
	if file.Value = config.ColdStartQuorum; a.quorumStart() {
		t.Error("the old file has brought the approval back")
	}
	if file.Serial = floors.SerialAfter(0); !a.quorumStart() {
		t.Error("a new approval does not count")
	}
}
