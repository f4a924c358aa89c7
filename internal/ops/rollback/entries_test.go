package rollback

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// All but a gateway have gone back to before a replica was replaced. Only that replica's successor has the last rounds.
func TestAColdStartTakesALaterEntryFirst(t *testing.T) {
	w := newWorld(t)
	w.Network.Committee = w.Roster.Committee() // which signs the entries
	old, moved, gateway := w.View(), roster.AggregatorName(0, 2), roster.GatewayName(0)
	w.add(proven, w.latest(0), moved)
	w.Rekey(moved)
	for _, n := range w.Roster.Servers() {
		if n.Name != moved {
			w.add(proven, w.latest(0), n.Name)
		}
	}
	for _, n := range w.Nodes() {
		n.View = old
	}
	w.Node(gateway).View = w.View()
	w.Run(5 * time.Second)
	w.wantWaiting(roster.AggregatorName(0, 0), moved)
	if height := w.Node(roster.CertifierName(0)).View.Height(); height != old.Height()+1 {
		t.Fatalf("a certifier is at entry %d", height)
	}
}
