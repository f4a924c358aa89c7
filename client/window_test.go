package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAnswerThatWaitedForNoRoundMakesNoOtherLookLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(2 * time.Second)
		first := w.size
		for tag := range uint64(100) {
			w.take(tag)
		}
		w.end(0, false)
		time.Sleep(4 * time.Second)
		for tag := range uint64(99) {
			w.end(tag+1, true)
		}
		if w.size <= first {
			t.Errorf("a slow committee took the window from %v to %v", first, w.size)
		}
	})
}

func TestADeadShardsRefusalsDoNotNarrowTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(2 * time.Second)
		first := w.size
		for tag := range uint64(100) {
			w.take(tag)
		}
		time.Sleep(time.Second)
		w.note(&Result{Outcome: Certified, Deadline: 10})
		time.Sleep(14 * time.Second)
		for tag := range uint64(99) {
			w.note(&Result{Tag: tag + 1, Outcome: Unknown, Refusal: NoQuorum})
		}
		if w.size <= first || w.size == maxWindow {
			t.Errorf("the window went from %v to %v", first, w.size)
		}
	})
}
