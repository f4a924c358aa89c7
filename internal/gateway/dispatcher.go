package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/proof"
)

// dispatcher is one goroutine that owns pending requests. Others call only submit and post.
type dispatcher struct {
	sender Sender
	ledger *ledger
	health *health
	timing timing

	pending atomic.Int64 // in the inbox or the table
	room    int64        // bounds pending
	batches chan answerBatch
	nudged  chan struct{}
	stopped <-chan struct{}

	inboxMu    sync.Mutex
	inbox      []submission
	inboxTimer *time.Timer // runs while the inbox is not empty

	// The rest belongs to run.
	now      instant
	tip      *tip
	table    table
	taken    []submission
	routes   map[uint16]*route
	owners   [proof.Subtrees]*route // by the first byte of an ID
	paths    uint32                 // how many paths the pipes have had
	sweepAt  int                    // the slot at which the sweep goes on
	sweepDue *time.Timer
}

type submission struct {
	order
	to sink
}

// answerBatch is a wire.Answers with its checkpoint verified.
type answerBatch struct {
	shard    uint16
	data     []byte
	evidence *round
}

func newDispatcher(g *Gateway, number uint32, room int, stopped <-chan struct{}) *dispatcher {
	d := &dispatcher{
		sender: g.sender, ledger: g.ledger, health: g.health, timing: g.timing,
		batches:    make(chan answerBatch, maxAnswerBatches),
		nudged:     make(chan struct{}, 1),
		room:       int64(room),
		stopped:    stopped,
		inboxTimer: time.NewTimer(batchWait),
		sweepDue:   time.NewTimer(sweepEvery),
		tip:        g.ledger.tip(),
		table:      newTable(number),
		routes:     map[uint16]*route{},
	}
	// Until a cut is known, everything waits on a shard that has no replicas.
	nowhere := &route{leaderSeen: clock()}
	for i := range d.owners {
		d.owners[i] = nowhere
	}
	return d
}

// submit takes an order, or reports that too many are pending.
func (d *dispatcher) submit(o *order, to sink) bool {
	if d.pending.Add(1) > d.room {
		d.pending.Add(-1)
		return false
	}
	d.inboxMu.Lock()
	d.inbox = append(d.inbox, submission{*o, to})
	first := len(d.inbox) == 1
	d.inboxMu.Unlock()
	if first {
		d.inboxTimer.Reset(batchWait)
	}
	return true
}

func (d *dispatcher) post(b answerBatch) {
	select {
	case d.batches <- b:
	case <-d.stopped:
	}
}

func (d *dispatcher) run() {
	for {
		select {
		case <-d.inboxTimer.C:
			d.now = clock()
			d.takeInbox()
		case b := <-d.batches:
			d.now = clock()
			d.takeAnswers(b)
		case <-d.nudged:
			d.now = clock()
			d.reroute()
		case <-d.sweepDue.C:
			d.now = clock()
			d.sweep()
		case <-d.stopped:
			return
		}
		d.flush()
	}
}

func (d *dispatcher) takeInbox() {
	d.inboxMu.Lock()
	d.taken, d.inbox = d.inbox, d.taken[:0]
	d.inboxMu.Unlock()
	for i := range d.taken {
		s := &d.taken[i]
		d.attend(d.table.add(&s.order, s.to))
		s.to = nil
	}
}

// finish gives a request its final answer.
func (d *dispatcher) finish(r *request, final reply, hold time.Duration) {
	final.accepted = r.accepted
	d.table.sinks[r.slot].deliver(r.clientTag, final, d.now, hold)
	countFinal(final, r.lookup, d.now-r.born)
	d.forget(r)
}

func (d *dispatcher) forget(r *request) {
	d.table.remove(r)
	d.pending.Add(-1)
}
