// Package bubble runs a test on a simulated clock, as synctest does, but never for ever.
//
// Synctest alone misses two kinds of hang. If anything ticks, simulated time runs on
// while the test waits in vain. And the clock stands still while a goroutine waits for
// a sync.Mutex, so it never moves again if the holder is waiting for the clock.
package bubble

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// longest is the simulated time that a test may take.
	longest = time.Hour
	// stuckAfter is the real time that one tick of simulated time may take.
	stuckAfter = 90 * time.Second
	tick       = time.Second
)

// Test is synctest.Test. If the test hangs, it ends the program with the test's name and the cause.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	testFrom(t, time.Time{}, test)
}

// Abandon is Test for code that counts on the end of its process to stop its goroutines: they
// may still be waiting when the test ends. Its clock starts at began, and not in the year 2000.
func Abandon(t *testing.T, began time.Time, test func(*testing.T)) {
	t.Helper()
	defer func() {
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "main bubble goroutine has exited") {
			panic(r)
		}
	}()
	testFrom(t, began, test)
}

func testFrom(t *testing.T, began time.Time, test func(*testing.T)) {
	t.Helper()
	ticks := make(chan struct{}, 1)
	defer close(ticks)
	go watchClock(t.Name(), ticks)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(began))
		ended := make(chan struct{})
		t.Cleanup(func() { close(ended) }) // after the test's own cleanups, which may hang too
		go keepTime(t.Name(), ticks, ended)
		test(t)
	})
}

// Run is Test for a subtest.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// keepTime runs on the simulated clock.
func keepTime(name string, ticks chan<- struct{}, ended <-chan struct{}) {
	for range longest / tick {
		select {
		case <-ended:
			return
		case <-time.After(tick):
		}
		select {
		case ticks <- struct{}{}:
		default:
		}
	}
	abort(name, fmt.Sprintf("it is still waiting after %v of simulated time", longest), "testing.tRunner")
}

// watchClock runs on the real clock, until ticks is closed.
func watchClock(name string, ticks <-chan struct{}) {
	for running := true; running; {
		select {
		case _, running = <-ticks:
		case <-time.After(stuckAfter):
			abort(name, "its simulated clock stands still; is a mutex held across a wait?", "Mutex.")
		}
	}
}

// abort prints the failure, the simulated goroutines whose stacks have the clue, and then all the others.
func abort(name, cause, clue string) {
	dump := make([]byte, 16<<20)
	dump = dump[:runtime.Stack(dump, true)]
	var suspects, others []string
	for stack := range strings.SplitSeq(string(dump), "\n\n") {
		if strings.Contains(stack, "synctest bubble") && strings.Contains(stack, clue) {
			suspects = append(suspects, stack)
		} else {
			others = append(others, stack)
		}
	}
	fmt.Fprintf(os.Stderr, "--- FAIL: %s hangs: %s\n%s\n", name, cause, strings.Join(append(suspects, others...), "\n\n"))
	os.Exit(1)
}
