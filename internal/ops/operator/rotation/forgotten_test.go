package rotation

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// The folder of a replica that was retired long ago lies beside the operator's, and a thief has brought back the roster of that time.
func TestARotationTakesNoForgottenKeyForALaterChange(t *testing.T) {
	const name = "aggregator-0-0"
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	own := o.Roster.Next()
	for range roster.KeptKeys + 1 {
		own.Rekey(name, unheldKey())
	}
	present, _ := own.Node(name)
	f := &findings{own: own, held: o.Roster}
	if f.keepKnown(o, nil); !f.own.Lists(name, present.Key) {
		t.Error("the retired key has its name back")
	}
}
