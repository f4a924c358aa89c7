package dispatch

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

func TestOnlyProofsWellAheadOfTheOldestWaitToShareAWrite(t *testing.T) {
	d := &Dispatcher{timing: TimingFor(time.Second), now: time.Minute}
	d.owners[0] = new(route)
	evidence := &netview.Round{Certified: new(proof.Certified)}
	for _, c := range []struct{ waitedMs, holdMs int64 }{{1350, 0}, {1340, 0}, {1300, 0}, {1200, 50}, {400, 200}} {
		r := &request{state: decided}
		r.Born = d.now - time.Duration(c.waitedMs)*time.Millisecond
		if got := d.holdFor(r, evidence); got.Milliseconds() != c.holdMs {
			t.Errorf("after %d ms a proof is held for %v, want %d ms", c.waitedMs, got, c.holdMs)
		}
	}
}
