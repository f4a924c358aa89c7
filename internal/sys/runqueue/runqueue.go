// Package runqueue runs the brief work of thousands of connections on a few goroutines.
//
// A goroutine for each would have left the processor's caches by the time it woke, and
// fetching it back costs more than its work. Here one worker does many tasks in a row, and
// has the next one's memory fetched meanwhile.
//
// Every further worker wakes a thread, whose caches are cold too. So there is one for each
// [share] of the waiting tasks. A task may still block. Once any has waited for [patience], no
// busy worker counts until the queue is empty. So one more is always ready to start, and Go runs
// that on any thread that is idle or whose worker has blocked.
package runqueue

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/sys/prefetch"
)

const (
	// share is about a millisecond of work.
	share = 128
	// patience is how long a task waits for the workers that there are.
	patience = 2 * time.Millisecond
	// shift is how many tasks a worker runs before it leaves an overdue queue to others. Otherwise, under
	// a lasting load, each worker that Go interrupted would add one, until they crowded out all else.
	shift = 64
)

// Queue runs tasks, oldest first. The zero Queue is empty, and has no goroutine while it is.
type Queue struct {
	mu       sync.Mutex
	waiting  []entry // from next on
	next     int
	workers  int         // apart from those that may be blocked
	starting int         // those of them that have yet to take a task
	counts   uint64      // how often workers has been counted afresh
	watch    *time.Timer // runs while tasks wait, unless it is overdue
	overdue  bool
}

type entry struct {
	task     *Task
	queuedAt time.Duration
}

// Task is work that is run again each time that it is woken, and never twice at once.
// The zero Task has not been started, and does nothing when woken.
type Task struct {
	wakes atomic.Int64 // since it was last queued, or -1 while it rests
	run   func()
	queue *Queue

	// Set these before it is started.
	Blocks bool         // it usually does
	Uses   prefetch.Set // on most runs
}

var origin = time.Now()

// Start gives a task its work, and runs that once.
func (q *Queue) Start(t *Task, run func()) {
	t.run, t.queue = run, q
	t.Uses.Add(run)
	q.push(t)
}

// Wake has the task run after this moment. It never blocks, and reports whether the task was at rest.
func (t *Task) Wake() bool {
	rested := t.wakes.Add(1) == 0
	if rested {
		t.queue.push(t)
	}
	return rested
}

// Wait returns how long the oldest task has waited for a worker.
func (q *Queue) Wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waited()
}

func (q *Queue) waited() time.Duration {
	if q.next == len(q.waiting) {
		return 0
	}
	return time.Since(origin) - q.waiting[q.next].queuedAt
}

func (q *Queue) push(t *Task) {
	now := time.Since(origin)
	q.mu.Lock()
	defer q.unlockStaffed()
	switch {
	case q.watch == nil:
		q.watch = time.AfterFunc(patience, q.review)
	case len(q.waiting) == 0:
		q.watch.Reset(patience)
	case q.next > len(q.waiting)/2:
		left := copy(q.waiting, q.waiting[q.next:])
		clear(q.waiting[left:])
		q.waiting, q.next = q.waiting[:left], 0
	}
	q.waiting = append(q.waiting, entry{t, now})
}

// review finds out whether the workers are too few, or blocked.
func (q *Queue) review() {
	q.mu.Lock()
	defer q.unlockStaffed()
	left := patience - q.waited()
	if q.overdue = left <= 0; q.overdue {
		q.counts, q.workers = q.counts+1, q.starting
	} else if len(q.waiting) > 0 {
		q.watch.Reset(left)
	}
}

// worker is one goroutine's.
type worker struct {
	done      int    // tasks
	countedIn uint64 // the count of workers that has it, plus one
}

// pop gives a worker its next task, or dismisses it.
func (q *Queue) pop(w *worker) *Task {
	q.mu.Lock()
	defer q.unlockStaffed()
	if w.done == 0 {
		q.starting--
	} else if w.countedIn != q.counts+1 {
		q.workers++
	}
	waiting := q.waiting[q.next:]
	if len(waiting) == 0 || q.overdue && w.done >= shift {
		q.workers--
		return nil
	}
	t := waiting[0].task
	waiting[0].task = nil
	q.next++
	w.done, w.countedIn = w.done+1, q.counts+1
	if t.Blocks || q.overdue {
		w.countedIn = 0
		q.workers--
	}
	switch len(waiting) {
	case 1:
		q.waiting, q.next, q.overdue = q.waiting[:0], 0, false
		q.watch.Stop()
	default:
		prefetch.Of(waiting[2].task)
		fallthrough
	case 2:
		waiting[1].task.Uses.Fetch()
	}
	return t
}

// unlockStaffed releases mu, and starts a worker if one is needed.
func (q *Queue) unlockStaffed() {
	needed := q.starting == 0 && q.workers*share < len(q.waiting)-q.next
	if needed {
		q.workers++
		q.starting++
	}
	q.mu.Unlock()
	if needed {
		go q.work()
	}
}

// growStack has a new goroutine's stack grown once, and while there are no frames to move.
//
//go:noinline
func growStack(at int) byte {
	var room [4 << 10]byte
	room[at] = 1
	return room[0]
}

func (q *Queue) work() {
	growStack(0)
	var w worker
	for t := q.pop(&w); t != nil; t = q.pop(&w) {
		served := t.wakes.Load() + 1
		t.run()
		if t.wakes.Add(-served) >= 0 {
			q.push(t)
		}
	}
}
