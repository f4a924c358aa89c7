package intake

import (
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// meter counts what dispatchers do in the process's metrics, and in the signs of overload.
type meter struct{ finished *atomic.Int64 }

func (meter) Resent() { resentTotal.Inc() }

func (m meter) Finished(final dispatch.Reply, lookup bool, waited time.Duration) {
	countFinal(final, lookup, waited)
	if final.Outcome != pb.Outcome_OUTCOME_REFUSED { // a refusal is far less work than a proof
		m.finished.Add(1)
	}
}

const (
	batchWait        = 2 * time.Millisecond // a request waits this long for batch-mates
	maxAnswerBatches = 1024                 // waiting for a dispatcher; the transport then waits
)

// After a batch of busyBatch requests, one that follows closely is gathered for longer.
// Each costs a message to every shard, and wakes several threads at both ends.
const busyBatch = 16

// dispatcher is the goroutine that runs one dispatch.Dispatcher. Others call only submit and post.
type dispatcher struct {
	timing dispatch.Timing

	pending atomic.Int64 // in the inbox or with logic
	batches chan postedBatch
	// recognized is apart from batches, so that refusals do not wait behind a round's proofs.
	recognized chan *wire.Recognized
	nudged     chan struct{}
	stopped    <-chan struct{}
	// oldest is when the answers in hand were posted, or zero if none waits.
	oldest atomic.Int64

	inboxMu    sync.Mutex
	inbox      []dispatch.Submission
	inboxTimer *time.Timer   // runs while the inbox is not empty
	busyUntil  clock.Instant // a batch that begins before then is gathered for longer

	// The rest belongs to run.
	logic *dispatch.Dispatcher
	taken []dispatch.Submission
	held  int // the part of pending that has left the inbox
}

func newDispatcher(config dispatch.Config, stopped <-chan struct{}) *dispatcher {
	return &dispatcher{
		timing:     config.Timing,
		batches:    make(chan postedBatch, maxAnswerBatches),
		recognized: make(chan *wire.Recognized, maxAnswerBatches),
		nudged:     make(chan struct{}, 1),
		stopped:    stopped,
		busyUntil:  clock.Already,
		inboxTimer: time.NewTimer(batchWait),
		logic:      dispatch.New(config),
	}
}

// submit takes an order, with its refusal if it has not been admitted.
func (d *dispatcher) submit(o *dispatch.Order, to dispatch.Sink, refusal *pb.Failure) {
	d.pending.Add(1)
	d.inboxMu.Lock()
	d.inbox = append(d.inbox, dispatch.Submission{Order: *o, To: to, Refusal: refusal})
	first, busyUntil := len(d.inbox) == 1, d.busyUntil
	d.inboxMu.Unlock()
	if !first {
		return
	}
	wait := batchWait
	if clock.Now() < busyUntil {
		wait = max(batchWait, d.timing.BusyBatchWait)
	}
	d.inboxTimer.Reset(wait)
}

type postedBatch struct {
	dispatch.Batch
	at clock.Instant
}

func (d *dispatcher) post(b dispatch.Batch) {
	select {
	case d.batches <- postedBatch{b, clock.Now()}:
	case <-d.stopped:
	}
}

func (d *dispatcher) run() {
	sweepDue := d.logic.SweepDue()
	sweepTimer := time.NewTimer(sweepDue - clock.Now())
	for {
		select {
		case <-d.inboxTimer.C:
			d.takeInbox()
		case b := <-d.batches:
			d.takeAnswers(b)
		case m := <-d.recognized:
			d.logic.TakeRecognized(m)
		case <-d.nudged:
			d.logic.Reroute()
		case <-sweepTimer.C:
			d.logic.Sweep()
			sweepDue = clock.Never
		case <-d.stopped:
			return
		}
		if due := d.logic.SweepDue(); due != sweepDue {
			sweepDue = due
			sweepTimer.Reset(due - clock.Now())
		}
		held := d.logic.Pending()
		d.pending.Add(int64(held - d.held))
		d.held = held
	}
}

func (d *dispatcher) takeAnswers(b postedBatch) {
	d.oldest.Store(int64(b.at))
	d.logic.TakeAnswers(b.Batch)
	if len(d.batches) == 0 {
		d.oldest.Store(0)
	}
}

func (d *dispatcher) takeInbox() {
	d.inboxMu.Lock()
	d.taken, d.inbox = d.inbox, d.taken[:0]
	d.busyUntil = clock.Already
	if len(d.taken) >= busyBatch {
		d.busyUntil = clock.Now() + d.timing.BusyBatchWait
	}
	d.inboxMu.Unlock()
	d.held += len(d.taken)
	d.logic.Submit(d.taken)
	clear(d.taken) // or their sinks could not be collected
}
