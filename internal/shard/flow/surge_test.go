package flow

import (
	"testing"
	"time"
)

// carry applies a round of this weight each second. If refusing, the leader refuses spends in each.
func carry(g *Gauges, weight int, refusing bool, from, to time.Duration) {
	for now := from; now < to; now += time.Second {
		if refusing {
			g.NoteFlood(now)
		}
		g.NoteRound(weight, time.Second, now)
	}
}

func TestAQueueThatARiseHasBuiltExcusesNoSilenceThoughNothingIsRefusedYet(t *testing.T) {
	for name, c := range map[string]struct {
		rate   int
		load   Load
		outage bool
	}{
		"a rise and a queue":         {30_000, Load{Log: time.Second}, false},
		"a rise that is carried":     {30_000, Load{}, true},
		"a queue at the usual load":  {10_000, Load{Log: time.Second}, true},
		"a rise and a moment's wait": {30_000, Load{Log: 300 * ms}, true},
	} {
		shard, now := busy(), start+time.Second
		offer(shard, Load{}, c.rate, 1, start, now)
		shard.Review(c.load, now)
		if shard.gauges.Flooded(now) {
			t.Fatalf("%s is a flood", name)
		}
		now += time.Second
		if shard.gauges.NoteOutage(500*ms, time.Second, now); shard.CatchingUp(now) != c.outage {
			t.Errorf("after %s, catching up is %v", name, !c.outage)
		}
	}
}

func TestASurgeOutlastsALullInItsRefusalsAndNoMore(t *testing.T) {
	for quiet, outage := range map[time.Duration]bool{lull / 2: false, lull + time.Second: true} {
		g, last := busy().gauges, start+10*time.Second
		carry(g, 30_000, true, start, last)
		carry(g, 30_000, false, last, last+quiet)
		if g.NoteOutage(500*ms, time.Second, last+quiet); g.CatchingUp(last+quiet) != outage {
			t.Errorf("%v after the last refusal, catching up is %v", quiet, !outage)
		}
	}
}

func TestOnlyALoadThatIsCarriedBecomesTheUsual(t *testing.T) {
	for _, refusing := range []bool{true, false} {
		g := busy().gauges
		if carry(g, 20_000, refusing, start, start+5*time.Minute); g.Raised() != refusing {
			t.Errorf("with refusals %v, the load counts as raised after five minutes: %v", refusing, !refusing)
		}
	}
}
