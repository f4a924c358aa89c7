package dispatch

import (
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/netview/netviewtest"
	"keelstone.example/keelstone/proof"
)

func TestSlowLookupsAreAShortageOnceTheySwampTheLeader(t *testing.T) {
	for _, leads := range []bool{false, true} {
		swamped := &reader{unanswered: maxLookupBatch + 1}
		swamped.Leader = leads
		view, err := NewView(chaintest.New("net", proof.EmptyRoots(), 0).Network, proof.Standard, new(netviewtest.Host), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		d := &Dispatcher{view: view, now: time.Second}
		rt := &route{readers: []*reader{swamped}, share: share{lookupTook: time.Second}}
		d.withholds(&request{Order: Order{Lookup: true}}, rt, &pipe{open: true})
		if got, _ := view.ShardsRefuse(d.now); got != leads {
			t.Errorf("with leads %v, the shortage is %v", leads, got)
		}
	}
}
