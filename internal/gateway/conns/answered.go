package conns

import (
	"container/heap"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// answered is the calls that have their answer, and wait for a turn to write it.
//
// A round's proofs come within a few tens of milliseconds, in no useful order across shards, and
// take several times as long to write. So the calls that began first go first: theirs is the longest wait.
type answered struct {
	calls byBirth
	// came has the times at which the latest answers came, one for each call that waits.
	came []clock.Instant
}

func (a *answered) add(call waiter, now clock.Instant) {
	a.calls, a.came = append(a.calls, call), append(a.came, now)
	heap.Fix(&a.calls, len(a.calls)-1) // Push would allocate
}

func (a *answered) take(most int) queue {
	first := make(queue, min(most, len(a.calls)))
	for i := range first {
		first[i] = a.calls[0]
		heap.Pop(&a.calls)
	}
	a.came = a.came[len(first):]
	return first
}

// age is how far behind the writing is: the first's wait, if calls went in the order of their answers.
func (a *answered) age(now clock.Instant) time.Duration {
	if len(a.came) == 0 {
		return 0
	}
	return now - a.came[0]
}

// byBirth is a heap of calls, each of which has waited since it began.
type byBirth []waiter

func (h *byBirth) Len() int           { return len(*h) }
func (h *byBirth) Less(i, j int) bool { return (*h)[i].since < (*h)[j].since }
func (h *byBirth) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *byBirth) Push(call any)      { *h = append(*h, call.(waiter)) }

// Pop drops the last, and returns nothing.
func (h *byBirth) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = waiter{}, (*h)[:last]
	return nil
}
