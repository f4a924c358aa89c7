package loop

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/sys/fault"
)

// maxBacklog bounds the callbacks that wait for the loop. Beyond it Post
// blocks, which pushes back on the connections that deliver messages.
// The transport lets gateways have half.
const maxBacklog = 8192

const maxIdleWorkers = 8

// Runner is the Loop of a real process.
type Runner struct {
	send   func(to string, m any)
	queue  chan func()
	jobs   chan job // to a worker that is idle
	idle   atomic.Int32
	start  time.Time
	timers timers
	rand   *rand.Rand
	failed context.Context //nolint:containedctx // it is the runner's lifetime
	fail   context.CancelCauseFunc
}

// NewRunner returns a loop that sends through send, which must not block and
// must be safe for concurrent use.
func NewRunner(send func(to string, m any)) *Runner {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	r := &Runner{send: send, queue: make(chan func(), maxBacklog), jobs: make(chan job), start: time.Now()}
	r.rand = rand.New(rand.NewChaCha8(seed))
	r.failed, r.fail = context.WithCancelCause(context.Background())
	return r
}

// Run runs callbacks until ctx ends, when it returns nil, or until Fail, when
// it returns that error.
func (r *Runner) Run(ctx context.Context) error {
	defer r.fail(context.Canceled)
	for r.failed.Err() == nil {
		select {
		case f := <-r.queue:
			f()
		case <-r.failed.Done():
		case <-ctx.Done():
			return nil
		}
	}
	return context.Cause(r.failed)
}

// Post queues f for the loop. Any goroutine but the loop's own may call it.
func (r *Runner) Post(f func()) {
	select {
	case r.queue <- f:
	case <-r.failed.Done():
	}
}

// Now implements Loop.
func (r *Runner) Now() time.Time { return time.Now().Add(fault.Delay("clock.offset")) }

// Elapsed implements Loop.
func (r *Runner) Elapsed() time.Duration { return time.Since(r.start) }

// After implements Loop.
func (r *Runner) After(d time.Duration, f func()) {
	r.timers.add(r.Elapsed()+max(d, 0), f)
	time.AfterFunc(d, func() { r.Post(r.timers.runFirst) })
}

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	select {
	case r.jobs <- job{work, done}:
	default:
		go r.work(job{work, done})
	}
}

type job struct{ work, done func() }

// work does a job, and may stay for more. A new goroutine has to grow its stack, which costs as much as a small job.
func (r *Runner) work(j job) {
	for {
		j.work()
		if j.done != nil {
			r.Post(j.done)
		}
		if r.idle.Load() >= maxIdleWorkers {
			return
		}
		r.idle.Add(1)
		select {
		case j = <-r.jobs:
			r.idle.Add(-1)
		case <-r.failed.Done():
			return
		}
	}
}

// Send implements Loop.
func (r *Runner) Send(to string, m any) { r.send(to, m) }

// Rand implements Loop.
func (r *Runner) Rand() *rand.Rand { return r.rand }

// Fail implements Loop.
func (r *Runner) Fail(err error) { r.fail(err) }
