package dispatch

import (
	"testing"
	"time"
)

func TestSlowLookupsAreAShortageOnceTheySwampTheLeader(t *testing.T) {
	for _, leads := range []bool{false, true} {
		swamped := &reader{unanswered: maxLookupBatch + 1}
		swamped.Leader = leads
		d := &Dispatcher{view: &View{}, now: time.Second}
		rt := &route{readers: []*reader{swamped}, share: share{lookupTook: time.Second}}
		d.withholds(&request{Order: Order{Lookup: true}}, rt, &pipe{open: true})
		if got := d.view.swampedAt.Load() != 0; got != leads {
			t.Errorf("with leads %v, the shortage is %v", leads, got)
		}
	}
}
