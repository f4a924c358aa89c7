package datagramserver

import "sync/atomic"

// maxIdleHelpers is how many requests come to a busy gateway while one batch of tokens is checked, and more.
const maxIdleHelpers = 1024

// helpers run each task at once on a goroutine of its own. They reuse goroutines,
// as growing a new stack for each request was a twentieth of its cost.
type helpers struct {
	tasks chan func() // has no buffer; closed once no more can come
	idle  atomic.Int32
}

func (h *helpers) start(task func()) {
	select {
	case h.tasks <- task:
	default:
		go h.run(task)
	}
}

func (h *helpers) run(task func()) {
	for task != nil {
		task()
		task = nil
		if h.idle.Add(1) <= maxIdleHelpers {
			task = <-h.tasks
		}
		h.idle.Add(-1)
	}
}
