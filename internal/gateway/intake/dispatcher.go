package intake

import (
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/sys/prefetch"
)

// meter counts what dispatchers do in the process's metrics, and in the signs of overload.
type meter struct{ *Intake }

func (meter) Resent() { resentTotal.Inc() }

func (m meter) Finished(final dispatch.Reply, lookup bool, waited time.Duration) {
	countFinal(final, lookup, waited)
	if final.Outcome != pb.Outcome_OUTCOME_REFUSED { // a refusal is far less work than a proof
		m.finished.Add(1)
	}
	if LosesPasses(final) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.passes.Revoke(passes.KeyOf(&final.ID))
	}
}

// maxAnswerBatches may wait for a dispatcher. The transport then waits.
const maxAnswerBatches = 1024

// dispatcher is the goroutine that runs one dispatch.Dispatcher. Others call only submit and post.
type dispatcher struct {
	pending atomic.Int64 // in the inbox or with logic
	joiners atomic.Int64 // those of them that have joined another
	// Answers without proofs are taken first. Behind several rounds' proofs, acceptances
	// would leave the window to the shard shut, and new spends would be refused with the shard idle.
	batches, notices chan postedBatch
	// recognized is apart from batches, so that refusals do not wait behind a round's proofs.
	recognized chan *wire.Recognized
	nudged     chan struct{}
	stopped    <-chan struct{}
	// oldest is when the answers in hand were posted, or zero if none waits.
	oldest atomic.Int64

	inboxMu               sync.Mutex
	inbox                 []dispatch.Submission
	inboxTimer            *time.Timer  // runs while the inbox is not empty
	gatherUntil, nextBeat atomic.Int64 // as logic last gave them
	takenAt               atomic.Int64 // when the inbox is next expected to be taken

	// The rest belongs to run.
	logic      *dispatch.Dispatcher
	taken      []dispatch.Submission
	held       int           // the part of pending that has left the inbox
	fillsUntil clock.Instant // until then, lookups are expected to fill the inbox as soon as they are read
}

func newDispatcher(config dispatch.Config, stopped <-chan struct{}) *dispatcher {
	d := &dispatcher{
		batches:    make(chan postedBatch, maxAnswerBatches),
		notices:    make(chan postedBatch, maxAnswerBatches),
		recognized: make(chan *wire.Recognized, maxAnswerBatches),
		nudged:     make(chan struct{}, 1),
		stopped:    stopped,
		inboxTimer: time.NewTimer(dispatch.BatchWait),
		logic:      dispatch.New(config),
	}
	d.showTimes()
	return d
}

// refusalsGather bounds how long refusals wait to share an inquiry. Until a client has one, it holds nothing back.
const refusalsGather = 10 * time.Millisecond

// submit takes an order, with its refusal if it has not been admitted.
func (d *dispatcher) submit(o *dispatch.Order, to dispatch.Sink, refusal *pb.Failure) {
	d.pending.Add(1)
	gatherUntil := clock.Instant(d.gatherUntil.Load())
	if refusal != nil {
		gatherUntil = min(gatherUntil, o.Born+refusalsGather)
	}
	d.inboxMu.Lock()
	d.inbox = append(d.inbox, dispatch.Submission{Order: *o, To: to, Refusal: refusal})
	if wait, changed := dispatch.InboxWait(d.inbox, gatherUntil); changed {
		d.inboxTimer.Reset(wait)
	}
	if next := len(d.inbox); next < cap(d.inbox) {
		prefetch.Of(&d.inbox[:next+1][next])
	}
	d.inboxMu.Unlock()
}

type postedBatch struct {
	dispatch.Batch
	at clock.Instant
}

func (d *dispatcher) post(b dispatch.Batch) {
	queue := d.notices
	if b.Proves() {
		queue = d.batches
	}
	select {
	case queue <- postedBatch{b, clock.Now()}:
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
		case b := <-d.notices:
			d.logic.TakeAnswers(b.Batch)
			d.takeNotices()
		case m := <-d.recognized:
			d.logic.TakeRecognized(m)
		case <-d.nudged:
			d.logic.Reroute()
		case <-sweepTimer.C:
			d.takeInbox()
			d.logic.Sweep()
			sweepDue = clock.Never
		case <-d.stopped:
			return
		}
		if due := d.logic.SweepDue(); due != sweepDue {
			sweepDue = due
			sweepTimer.Reset(due - clock.Now())
		}
		d.showTimes()
		d.count()
	}
}

func (d *dispatcher) showTimes() {
	gatherUntil := d.logic.GatherUntil()
	takenAt := min(gatherUntil, d.logic.SweepDue())
	if now := clock.Now(); now < d.fillsUntil {
		takenAt = now
	}
	d.gatherUntil.Store(int64(gatherUntil))
	d.takenAt.Store(int64(takenAt))
	d.nextBeat.Store(int64(d.logic.NextBeat()))
}

// count shows other goroutines what the logic holds.
func (d *dispatcher) count() {
	held := d.logic.Pending()
	d.pending.Add(int64(held - d.held))
	d.joiners.Store(int64(d.logic.Joiners()))
	d.held = held
}

// overdueAnswers go before all other work. The other turns each take all that is due, and clients ask again
// for as long as they wait. So one batch in each turn would leave a backlog next to none of the dispatcher's time.
const overdueAnswers = time.Second

func (d *dispatcher) takeAnswers(b postedBatch) {
	for ; ; b = <-d.batches {
		d.oldest.Store(int64(b.at))
		d.takeNotices() // so that no proof overtakes its acceptance
		d.logic.TakeAnswers(b.Batch)
		if len(d.batches) == 0 {
			d.oldest.Store(0)
			return
		}
		if clock.Now()-b.at < overdueAnswers {
			return
		}
		d.count()
	}
}

func (d *dispatcher) takeNotices() {
	for range len(d.notices) {
		d.logic.TakeAnswers((<-d.notices).Batch)
	}
}

// fillsAgainWithin covers a reader whose lookups wait for a poll, and miss one.
const fillsAgainWithin = 2 * fresh.PollEvery

func (d *dispatcher) takeInbox() {
	d.inboxMu.Lock()
	d.taken, d.inbox = d.inbox, d.taken[:0]
	d.inboxTimer.Stop()
	d.inboxMu.Unlock()
	if len(d.taken) == 0 {
		return
	}
	if dispatch.FullOfLookups(d.taken) {
		d.fillsUntil = clock.Now() + fillsAgainWithin
	}
	d.held += len(d.taken)
	d.logic.Submit(d.taken)
	clear(d.taken) // or their sinks could not be collected
}
