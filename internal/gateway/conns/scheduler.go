package conns

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// Scheduler lets clients' work onto the cores a little at a time, oldest first.
//
// Go runs whatever is ready in turn. If a flood's connections, or all the calls
// that a round answers, were ready at once, the links to the shards and the
// dispatchers would wait behind them for seconds. So those wait here instead,
// where their wait also shows how far behind the gateway is.
type Scheduler struct {
	group int // how many of each queue go in together

	mu      sync.Mutex
	readers queue // connections that have something to read
	answers answered
	// unqueued counts the readers that went straight in since the cores were last free.
	unqueued int
	running  bool
	// handshakes counts the connections that were let in since the first reader began to wait.
	handshakes atomic.Int32
}

// queue is those who wait. Each is a goroutine whose memory someone is paying for.
type queue []waiter

type waiter struct {
	since clock.Instant
	waker Waker
}

// Waker is work that Waits for its turn.
type Waker interface {
	// Wake lets it run. It must not block.
	Wake()
}

// groupPerCore is a few milliseconds of work.
const groupPerCore = 32

// NewScheduler returns one that suits the number of cores.
func NewScheduler() *Scheduler { return &Scheduler{group: groupPerCore * runtime.GOMAXPROCS(0)} }

// turn is what a reader Waits on.
type turn chan struct{}

func (t turn) Wake() { close(t) }

// awaitTurn returns when a connection may go on with what it has read.
func (s *Scheduler) awaitTurn(now clock.Instant) {
	s.mu.Lock()
	if len(s.readers) == 0 && s.unqueued < s.group {
		s.unqueued++
		s.mu.Unlock()
		return
	}
	mine := make(turn)
	s.join(waiter{now, mine})
	s.mu.Unlock()
	<-mine
}

// handshakeGroups is about 50 ms of handshakes.
const handshakeGroups = 2

// admitHandshake counts a new connection until the queue has moved past it, unless too many are
// counted. The queue's age would tell too late: it takes a wait to show one, and in that
// time a flood brings seconds of handshakes.
func (s *Scheduler) admitHandshake(now clock.Instant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if int(s.handshakes.Load()) >= handshakeGroups*s.group {
		return false
	}
	s.handshakes.Add(1)
	s.join(waiter{now, handshake{s}})
	return true
}

type handshake struct{ *Scheduler }

func (h handshake) Wake() { h.handshakes.Add(-1) }

// WakeInTurn queues a call that began at born, and now has its answer. It never blocks.
func (s *Scheduler) WakeInTurn(w Waker, born, now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers.add(waiter{born, w}, now)
	s.start()
}

// The caller of join and of start holds mu.
func (s *Scheduler) join(reader waiter) {
	s.readers = append(s.readers, reader)
	s.start()
}

func (s *Scheduler) start() {
	if !s.running {
		s.running = true
		go s.run()
	}
}

func (s *Scheduler) run() {
	ready := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		// The bound is for work that does not come through here, and never ends.
		for range 64 {
			runtime.Gosched()
			metrics.Read(ready)
			if ready[0].Value.Uint64() < uint64(s.group) {
				break
			}
		}
		readers, answers := s.next()
		if len(readers)+len(answers) == 0 {
			return
		}
		answers.wake()
		readers.wake()
	}
}

// next takes a group from each queue. If both are empty, run must end.
func (s *Scheduler) next() (readers, answers queue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	readers, answers = s.readers.take(s.group), s.answers.take(s.group)
	s.unqueued = len(readers)
	s.running = len(readers)+len(answers) > 0
	return readers, answers
}

func (l *queue) take(most int) queue {
	n := min(most, len(*l))
	first := (*l)[:n]
	*l = (*l)[n:]
	return first
}

func (l queue) wake() {
	for _, w := range l {
		w.waker.Wake()
	}
	clear(l)
}

func (l queue) age(now clock.Instant) time.Duration {
	if len(l) == 0 {
		return 0
	}
	return now - l[0].since
}

// Waits returns how long the first of each queue has waited, and how many calls do.
func (s *Scheduler) Waits(now clock.Instant) (reader, answer time.Duration, calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readers.age(now), s.answers.age(now), len(s.answers.calls)
}
