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
	queued atomic.Int32 // callbacks that have been posted and have not ended
	// turn holds a token while Run is running and no callback is. Whoever runs one takes it meanwhile.
	turn   chan struct{}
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
	r := &Runner{send: send, queue: make(chan func(), maxBacklog), turn: make(chan struct{}, 1), jobs: make(chan job), start: time.Now()}
	r.rand = rand.New(rand.NewChaCha8(seed))
	r.failed, r.fail = context.WithCancelCause(context.Background())
	return r
}

// Run runs callbacks until ctx ends, when it returns nil, or until Fail, when
// it returns that error.
func (r *Runner) Run(ctx context.Context) error {
	r.turn <- struct{}{}
	defer func() { <-r.turn }()
	defer r.fail(context.Canceled)
	for r.failed.Err() == nil {
		select {
		case f := <-r.queue:
			<-r.turn
			r.runInTurn(f)
			r.queued.Add(-1)
		case <-r.failed.Done():
		case <-ctx.Done():
			return nil
		}
	}
	return context.Cause(r.failed)
}

// Post queues f for the loop. Any goroutine but the loop's own may call it.
func (r *Runner) Post(f func()) {
	r.queued.Add(1)
	select {
	case r.queue <- f:
	case <-r.failed.Done():
	}
}

// RunOrPost is Post, but if the loop is idle, the caller takes its place and runs f. That spares waking
// another thread, which costs more than most callbacks. So f must not wait for anything of the caller's.
func (r *Runner) RunOrPost(f func()) {
	if r.queued.Load() == 0 {
		select {
		case <-r.turn:
			r.runInTurn(f)
			return
		default:
		}
	}
	r.Post(f)
}

// runInTurn runs f unless the loop has failed, and gives up the turn.
func (r *Runner) runInTurn(f func()) {
	defer func() { r.turn <- struct{}{} }()
	if r.failed.Err() == nil {
		f()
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
			r.RunOrPost(j.done)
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
