// Package runqueue runs the brief work of thousands of connections on a few goroutines.
//
// A goroutine for each would have left the processor's caches by the time it woke, and
// fetching it back costs more than its work. Here one worker does many tasks in a row.
//
// A task may still block. While tasks wait, one more worker is always ready to start, so Go
// runs that on any thread that is idle or whose worker has blocked.
package runqueue

import (
	"sync"
	"sync/atomic"
	"time"
)

// shift is how many tasks a worker runs before it leaves the rest to others. Otherwise, under
// a lasting load, each worker that Go interrupted would add one, until they crowded out all else.
const shift = 64

// Queue runs tasks, oldest first. The zero Queue is empty, and has no goroutine while it is.
type Queue struct {
	mu          sync.Mutex
	first, last *Task
	spare       bool // a worker is about to start
}

// Task is work that is run again each time that it is woken, and never twice at once.
// The zero Task has not been started, and does nothing when woken.
type Task struct {
	wakes    atomic.Int64 // since it was last queued, or -1 while it rests
	run      func()
	queue    *Queue
	next     *Task
	queuedAt time.Duration
}

var origin = time.Now()

// Start gives a task its work, and runs that once.
func (q *Queue) Start(t *Task, run func()) {
	t.run, t.queue = run, q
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
	if q.first == nil {
		return 0
	}
	return time.Since(origin) - q.first.queuedAt
}

func (q *Queue) push(t *Task) {
	t.next, t.queuedAt = nil, time.Since(origin)
	q.mu.Lock()
	if q.first == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
	q.unlockStaffed()
}

// pop returns nil if no task waits. A worker that has just started says so.
func (q *Queue) pop(starting bool) *Task {
	q.mu.Lock()
	defer q.unlockStaffed()
	q.spare = q.spare && !starting
	t := q.first
	if t != nil {
		q.first = t.next
	}
	return t
}

// unlockStaffed releases mu, and starts a spare worker if one is needed.
func (q *Queue) unlockStaffed() {
	needed := q.first != nil && !q.spare
	q.spare = q.spare || needed
	q.mu.Unlock()
	if needed {
		go q.work()
	}
}

func (q *Queue) work() {
	for done := range shift {
		t := q.pop(done == 0)
		if t == nil {
			return
		}
		served := t.wakes.Load() + 1
		t.run()
		if t.wakes.Add(-served) >= 0 {
			q.push(t)
		}
	}
}
