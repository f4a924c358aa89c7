package node

import (
	"testing"
	"time"
)

func TestOnlyALongSleepCounts(t *testing.T) {
	for slept, want := range map[time.Duration]uint64{-time.Hour: 0, 0: 0, longSleep: 1, time.Hour: 1} {
		w := &sleepWatch{looked: time.Now().Add(-slept)}
		if first, second := w.count(), w.count(); first != want || second != want {
			t.Errorf("after %v it counts %d, and then %d", slept, first, second)
		}
	}
}

func TestASleepMayShowOnEitherClockAlone(t *testing.T) {
	if !mayHaveSlept(0, longSleep) || !mayHaveSlept(longSleep, 0) || mayHaveSlept(0, -time.Hour) {
		t.Error("a long step forwards must count on either clock, and none backwards")
	}
}
