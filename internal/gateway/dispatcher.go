package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// host gives package dispatch the real clocks and the transport.
type host struct{ Sender }

func (host) Now() time.Time   { return time.Now() }
func (host) Elapsed() instant { return clock() }

// meter counts what dispatchers do in the process's metrics.
type meter struct{}

func (meter) Resent() { resentTotal.Inc() }

func (meter) Finished(final dispatch.Reply, lookup bool, waited time.Duration) {
	countFinal(final, lookup, waited)
}

// dispatcher is the goroutine that runs one dispatch.Dispatcher. Others call only submit and post.
type dispatcher struct {
	timing dispatch.Timing

	pending atomic.Int64 // in the inbox or with logic
	room    int64        // bounds pending
	batches chan dispatch.Batch
	nudged  chan struct{}
	stopped <-chan struct{}

	inboxMu    sync.Mutex
	inbox      []dispatch.Submission
	inboxTimer *time.Timer // runs while the inbox is not empty

	// The rest belongs to run.
	logic *dispatch.Dispatcher
	taken []dispatch.Submission
	held  int // the part of pending that has left the inbox
}

func newDispatcher(g *Gateway, number, serial uint32, room int, stopped <-chan struct{}) *dispatcher {
	return &dispatcher{
		timing:     g.timing,
		room:       int64(room),
		batches:    make(chan dispatch.Batch, maxAnswerBatches),
		nudged:     make(chan struct{}, 1),
		stopped:    stopped,
		inboxTimer: time.NewTimer(batchWait),
		logic:      dispatch.New(dispatch.Config{View: g.view, Meter: meter{}, Timing: g.timing, Number: number, Serial: serial}),
	}
}

// submit takes an order, or reports that too many are pending.
func (d *dispatcher) submit(o *dispatch.Order, to dispatch.Sink) bool {
	if d.pending.Add(1) > d.room {
		d.pending.Add(-1)
		return false
	}
	d.inboxMu.Lock()
	d.inbox = append(d.inbox, dispatch.Submission{Order: *o, To: to})
	first := len(d.inbox) == 1
	d.inboxMu.Unlock()
	if first {
		d.inboxTimer.Reset(batchWait)
	}
	return true
}

func (d *dispatcher) post(b dispatch.Batch) {
	select {
	case d.batches <- b:
	case <-d.stopped:
	}
}

func (d *dispatcher) run() {
	sweepDue := d.logic.SweepDue()
	sweepTimer := time.NewTimer(sweepDue - clock())
	for {
		select {
		case <-d.inboxTimer.C:
			d.takeInbox()
		case b := <-d.batches:
			d.logic.TakeAnswers(b)
		case <-d.nudged:
			d.logic.Reroute()
		case <-sweepTimer.C:
			d.logic.Sweep()
			sweepDue = never
		case <-d.stopped:
			return
		}
		if due := d.logic.SweepDue(); due != sweepDue {
			sweepDue = due
			sweepTimer.Reset(due - clock())
		}
		held := d.logic.Pending()
		d.pending.Add(int64(held - d.held))
		d.held = held
	}
}

func (d *dispatcher) takeInbox() {
	d.inboxMu.Lock()
	d.taken, d.inbox = d.inbox, d.taken[:0]
	d.inboxMu.Unlock()
	d.held += len(d.taken)
	d.logic.Submit(d.taken)
	clear(d.taken) // or their sinks could not be collected
}
