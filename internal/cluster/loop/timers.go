package loop

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// timers runs callbacks in the order in which they are due, as the simulation does. Go's own
// timers each fire on a goroutine, so those that are due together reach the loop in any order.
type timers struct {
	mu      sync.Mutex
	waiting []timer // the first that is due comes first
}

type timer struct {
	due time.Duration
	run func()
}

func (t *timers) add(due time.Duration, run func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].due > due })
	t.waiting = slices.Insert(t.waiting, place, timer{due, run})
}

// runFirst is called once for each timer, when that is due. So the first is due too.
func (t *timers) runFirst() {
	t.mu.Lock()
	run := t.waiting[0].run
	t.waiting[0], t.waiting = timer{}, t.waiting[1:]
	t.mu.Unlock()
	run()
}
