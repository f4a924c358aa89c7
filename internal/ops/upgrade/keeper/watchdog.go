package keeper

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

const (
	// DepositEvery is how often a node gives its keeper a note.
	DepositEvery = time.Second
	// firstPatience is how many it may miss. That ends within rollback.LongSleep, after which the last counts for nothing.
	firstPatience = 7
)

// watchdog ends a program on trial that has fallen silent, since no roster could make that go back. It counts
// ticks, so a machine that was itself stalled blames nobody. A process that is only paused or slow loses
// a restart, and no more: the old program tries the new one again, which then gets twice the time.
type watchdog struct {
	trial             bool
	silence, patience int
}

func (w *watchdog) hear(trial bool) {
	if !w.bit() {
		w.trial, w.silence = trial, 0
	}
}

// tick asks for the program's stacks, which go to its log, before it kills it.
func (w *watchdog) tick(signal func(os.Signal) error) {
	if w.trial {
		w.silence++
	}
	if w.silence == w.patience {
		_ = signal(syscall.SIGQUIT) // it may have ended
	} else if w.bit() {
		_ = signal(syscall.SIGKILL)
	}
}

func (w *watchdog) bit() bool { return w.silence >= w.patience }

// relent says why the program was ended, and allows the next more time.
func (w *watchdog) relent() (why string) {
	why = fmt.Sprintf("a hang of %v", time.Duration(w.patience)*DepositEvery)
	w.silence, w.patience = 0, 2*w.patience
	return why
}
