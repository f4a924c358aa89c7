package gateway

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

func TestTheArchiveIsNotCurrentBeforeAnyShardHasReported(t *testing.T) {
	g := &Gateway{config: Config{
		Network: &proof.Network{RoundLength: time.Second},
		Roster:  func() *roster.Roster { return &roster.Roster{Archive: "somewhere"} },
	}}
	status := g.archiveStatus(&dispatch.Tip{Newest: &dispatch.Round{Certified: new(proof.Certified)}})
	if status.State != "copying" {
		t.Errorf("the archive is called %q", status.State)
	}
}
