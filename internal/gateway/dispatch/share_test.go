package dispatch

import (
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/netview/netviewtest"
	"keelstone.example/keelstone/proof"
)

func TestSlowLookupsAreRefusedInTheLeadersShare(t *testing.T) {
	for took, want := range map[time.Duration]int{idleLookup: 0, 2 * idleLookup: 500} {
		d, refused := &Dispatcher{now: time.Second}, 0
		rt := &route{share: share{parts: wire.WholeShare / 2, lookupTook: took}}
		for range 1000 {
			if d.withholds(&request{Order: Order{Lookup: true}}, rt, &pipe{open: true}) {
				refused++
			}
		}
		if refused < want*9/10 || refused > want*11/10 {
			t.Errorf("when a lookup takes %v, %d of 1,000 are refused, want about %d", took, refused, want)
		}
	}
}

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
