package gateway

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// usher lets clients' work onto the cores a little at a time, oldest first.
//
// Go runs whatever is ready in turn. If a flood's connections, or all the calls
// that a round answers, were ready at once, the links to the shards and the
// dispatchers would wait behind them for seconds. So those wait here instead,
// where their wait also shows how far behind the gateway is.
type usher struct {
	group int // how many of each line go in together

	mu sync.Mutex
	// Connections that have something to read, and calls that have their answer.
	readers, answers line
	// unqueued counts the readers that went straight in since the cores were last free.
	unqueued int
	running  bool
	// newcomers counts the connections that were let in since the first reader began to wait.
	newcomers atomic.Int32
}

// line is those who wait. Each is a goroutine whose memory someone is paying for.
type line []waiter

type waiter struct {
	since instant
	wake  interface{ wake() }
}

// groupPerCore is a few milliseconds of work.
const groupPerCore = 32

func newUsher() *usher { return &usher{group: groupPerCore * runtime.GOMAXPROCS(0)} }

// turn is what a reader waits on.
type turn chan struct{}

func (t turn) wake() { close(t) }

// awaitTurn returns when a connection may go on with what it has read.
func (u *usher) awaitTurn(now instant) {
	u.mu.Lock()
	if len(u.readers) == 0 && u.unqueued < u.group {
		u.unqueued++
		u.mu.Unlock()
		return
	}
	mine := make(turn)
	u.join(&u.readers, waiter{now, mine})
	u.mu.Unlock()
	<-mine
}

// newcomerGroups is about 50 ms of handshakes.
const newcomerGroups = 2

// letIn counts a new connection until the line has moved past it, unless too many are
// counted. The line's age would tell too late: it takes a wait to show one, and in that
// time a flood brings seconds of handshakes.
func (u *usher) letIn(now instant) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if int(u.newcomers.Load()) >= newcomerGroups*u.group {
		return false
	}
	u.newcomers.Add(1)
	u.join(&u.readers, waiter{now, newcomer{u}})
	return true
}

type newcomer struct{ *usher }

func (n newcomer) wake() { n.newcomers.Add(-1) }

// wakeInTurn never blocks.
func (u *usher) wakeInTurn(c *call, now instant) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.join(&u.answers, waiter{now, c})
}

// join adds to a line. The caller holds mu.
func (u *usher) join(l *line, w waiter) {
	*l = append(*l, w)
	if !u.running {
		u.running = true
		go u.run()
	}
}

func (u *usher) run() {
	ready := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		// The bound is for work that does not come through here, and never ends.
		for range 64 {
			runtime.Gosched()
			metrics.Read(ready)
			if ready[0].Value.Uint64() < uint64(u.group) {
				break
			}
		}
		readers, answers := u.next()
		if len(readers)+len(answers) == 0 {
			return
		}
		answers.wake()
		readers.wake()
	}
}

// next takes a group from each line. If both are empty, run must end.
func (u *usher) next() (readers, answers line) {
	u.mu.Lock()
	defer u.mu.Unlock()
	readers, answers = u.readers.take(u.group), u.answers.take(u.group)
	u.unqueued = len(readers)
	u.running = len(readers)+len(answers) > 0
	return readers, answers
}

func (l *line) take(most int) line {
	n := min(most, len(*l))
	first := (*l)[:n]
	*l = (*l)[n:]
	return first
}

func (l line) wake() {
	for _, w := range l {
		w.wake.wake()
	}
	clear(l)
}

func (l line) age(now instant) time.Duration {
	if len(l) == 0 {
		return 0
	}
	return now - l[0].since
}

// waits returns how long the first of each line has waited, and how many calls do.
func (u *usher) waits(now instant) (reader, answer time.Duration, calls int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.readers.age(now), u.answers.age(now), len(u.answers)
}
