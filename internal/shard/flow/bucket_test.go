package flow

import (
	"testing"
	"time"
)

func TestAStalledShardPutsOffALightLoadAndRefusesAHeavyOne(t *testing.T) {
	for perPulse, putsOff := range map[int]bool{10: true, 6000: false} {
		c, now := busy(), start
		for ; now < start+4*time.Second; now += PulseEvery {
			reviewed(c, Load{Queued: 600_000}, now, now)
			c.Admit(0, perPulse, 0, now)
		}
		if allowed, _ := c.Admit(0, perPulse, 0, now); allowed > 0 || c.PutsOff(now) != putsOff {
			t.Errorf("of %d spends a pulse, %d are let in, and the rest are put off: %v", perPulse, allowed, c.PutsOff(now))
		}
	}
}

func TestOnlyAQuietShardPutsOffASuddenLoad(t *testing.T) {
	for weight, putsOff := range map[int]bool{100: true, 10_000: false} {
		c := NewController(Limits{}, time.Second, afterRounds(weight, weight, weight), start)
		c.NoteRefused(20_000, start)
		if c.Light(start) || c.PutsOff(start) != putsOff {
			t.Errorf("after rounds of %d, the load is light: %v, and is put off: %v", weight, c.Light(start), c.PutsOff(start))
		}
	}
}

func TestWhatOneStepTakesIsNoQueueEvenInAFlood(t *testing.T) {
	for beyond, want := range []Bottleneck{NoBottleneck, SlicesBehind} {
		c := NewController(Limits{}, time.Second, afterRounds(5000, 5000, 5000), start)
		c.gauges.NoteFlood(start)
		if v := c.Review(Load{Queued: c.StepLimit() + beyond}, start); v.Bottleneck != want {
			t.Errorf("with %d more than a step: %+v", beyond, v)
		}
	}
}

func TestAWaitThroughALongSilenceOfTheSeatsDoesNotCount(t *testing.T) {
	if v := reviewed(busy(), Load{Log: time.Minute}, start, start+time.Minute); v.behind() {
		t.Errorf("%+v", v)
	}
}

func TestAVerySlowMarkCountsAgainstTheNextEntry(t *testing.T) {
	c := busy()
	c.NoteMarked(1, 5*time.Second)
	if v := c.Review(Load{Log: ms}, start); v.Bottleneck != LogBehind {
		t.Errorf("%+v", v)
	}
}
