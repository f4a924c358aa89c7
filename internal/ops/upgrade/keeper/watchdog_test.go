package keeper

import (
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestOnlyASilentProgramOnTrialIsEndedAndItsNextTryGetsLonger(t *testing.T) {
	w := watchdog{patience: firstPatience}
	want := func(when string, trial bool, ticks int, signals ...os.Signal) {
		t.Helper()
		var got []os.Signal
		w.hear(trial)
		for range ticks {
			w.tick(func(s os.Signal) error { got = append(got, s); return nil })
		}
		if !slices.Equal(got, signals) || w.bit() != (signals != nil) {
			t.Fatalf("%s: it got %v, want %v", when, got, signals)
		}
	}
	want("not on trial", false, 100)
	want("late", true, firstPatience-1)
	want("late again", true, firstPatience-1)
	want("silent", true, firstPatience, syscall.SIGQUIT)
	want("heard too late", true, 1, syscall.SIGKILL)
	w.relent()
	want("as slow at its next try", true, 2*firstPatience-1)
	want("silent at its next try", true, 2*firstPatience, syscall.SIGQUIT)
}
