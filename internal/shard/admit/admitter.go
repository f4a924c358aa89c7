// Package admit takes spends from the gateways into a shard's log, and sees that
// each gets its answer.
//
// Spends gather until a beat (tempo.go). Each is then screened in a job:
// its signature is checked, and its state looked up. If it is the first for its state it is logged. A duplicate or a rival
// waits for the first. Once a round decides the entry, all who wait get proofs.
//
// An Admitter lives for one term, and none of it is durable: the next leader
// derives it from the log.
package admit

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Prover makes the proofs that spends are answered with.
type Prover interface {
	// Warm reads a state's bucket ahead of the round that needs it.
	Warm(id proof.Hash)
	// Read queues work that needs a state's bucket from the disk, unless too much waits.
	Read(id proof.Hash, work func(ledger.View, *tree.Batch, *answer.Replies) error, done func(error)) bool
	// Deliver answers asks in their turn, and then calls done.
	Deliver(logged time.Duration, asks func() []answer.Ask, done func())
	// ProofWait is how long the oldest delivery has waited.
	ProofWait() time.Duration
}

// Log is what admission must know of the replicated log's health.
type Log interface {
	Witnessed() bool
	DuesNoted() bool
	Trouble() error
	Yielding() bool
	Confirm(done func(leads bool))
	Irreplaceable(liars int) bool
}

// Config is what an Admitter stands on.
type Config struct {
	Ledger Ledger
	Log    Log
	Prover Prover
	Outlet *answer.Outlet
	Flow   *flow.Controller
	// Witnessed reports whether the seats have stored all that proves an entry's outcome.
	Witnessed func(*ledger.Entry) bool
	// Deposit has five seats sync some receipts, and then calls done. It also calls that if rounds decide their entries first.
	Deposit func(receipts []byte, done func())
	// Sealed returns the newest sealed round, and the log index of its cut.
	Sealed func() (round, cut uint64)
	// Certified returns the newest round that the sequencer says is certified.
	Certified func() uint64
	// Newest returns the newest round that this replica has verified. Deadlines count from it.
	Newest func() uint64
	// Planned returns the timetable of a recent or coming round, if there is one.
	Planned func() (flow.Slot, bool)
	// Paused reports whether rounds are paused.
	Paused func() bool
	// CommitteeUntil returns the time up to which five sitting certifiers count as present. AskCommittee probes them now.
	CommitteeUntil func() time.Duration
	AskCommittee   func()
	// SeatsFull reports whether too few seats have room to keep more spends for the archive.
	SeatsFull func() bool
	// Shortage is the worst among the leader and the followers that it needs for a majority.
	Shortage func() wire.Shortage
	// Proposed is given each entry of spends as it is logged. Marked follows its mark.
	Proposed func(*ledger.Entry)
	Marked   func()
}

// Admitter admits spends for one term. It lives on the loop.
type Admitter struct {
	env     loop.Env
	cfg     Config
	ledger  Ledger
	flow    *flow.Controller
	began   time.Duration
	stopped bool

	tempo      tempo
	arrivals   arrivals
	doubted    [][]spend     // see doubts.go
	askedAt    time.Duration // when it last called AskCommittee
	batches    []*batch      // the entries of spends that no applied round has passed, in log order
	pending    pending       // the spend that is first for each state in those
	backlog    int           // weight that is logged and not yet answered
	waiters    int
	depositing bool  // see Config.Deposit
	last       uint8 // the top of the range that it admits for
}

// Start returns the admitter of a new term. The ledger must have the whole log.
func Start(env loop.Env, cfg Config) *Admitter {
	l := cfg.Ledger
	a := &Admitter{env: env, cfg: cfg, ledger: l, flow: cfg.Flow, began: env.Elapsed(), pending: newPending()}
	a.tempo.round = env.Network.RoundLength
	a.findLast()
	for _, e := range l.Tail() {
		if l.Decided(e) {
			continue
		}
		// A state is logged again only once its earlier entry has expired.
		b := &batch{Entry: e, inherited: true}
		for i := range e.Leaves {
			if !e.Forged(i) {
				a.pending.add(b, i)
			}
		}
		a.batches = append(a.batches, b)
		a.backlog += e.Weight()
	}
	return a
}

// findLast stops the range short of any split in the log that no round has passed. Only that
// round shows whether the split happens: one that is called off may have been prepared already.
func (a *Admitter) findLast() {
	a.last = a.ledger.Span().Last
	for _, e := range slices.Concat(a.ledger.Tail(), a.ledger.Proposed()) {
		if e.Split != nil {
			a.last = min(a.last, e.Split.First-1)
		}
	}
}

// Pending returns the number of states that have an undecided spend.
func (a *Admitter) Pending() int { return a.pending.len() }

// Stop ends the term. Whoever waits is told to ask the next leader. That is urgent, as a full link may be why the term ends.
func (a *Admitter) Stop() {
	a.stopped = true
	out := a.cfg.Outlet.UrgentReplies()
	for _, b := range a.batches {
		for _, ask := range b.takeAsks() {
			out.GiveUp(ask)
		}
	}
	out.Send()
	a.sendBack(a.arrivals.waiting())
	a.sendBack(slices.Concat(a.doubted...))
}

// sendBack tells the gateways to submit spends again, to whoever leads.
func (a *Admitter) sendBack(spends []spend) {
	out := a.cfg.Outlet.UrgentReplies()
	for i := range spends {
		out.Add(spends[i].Origin, wire.Again, nil)
	}
	out.Send()
}

// Applied takes each applied round. It answers those who wait for the entries
// that the round has passed, and for those that it left behind at their deadline.
// It returns the weight of the former.
func (a *Admitter) Applied() (weight int) {
	if slot, known := a.cfg.Planned(); known {
		a.tempo.follow(a.flow.LastStepAt(slot), a.flow.RipeAfter(a.env.Elapsed()))
	}
	a.findLast()
	cut := a.ledger.Span().Index
	for _, b := range a.batches {
		if b.decided || !a.ledger.Decided(b.Entry) {
			continue
		}
		b.decided = true
		if b.At.Index <= cut {
			weight += b.Weight()
		}
		waiters := len(b.waiters) + len(b.rivals)
		a.cfg.Prover.Deliver(max(b.ProposedAt, a.began), b.takeAsks, func() {
			a.pending.forget(b) // only now, as it takes a while
			a.backlog -= b.Weight()
			a.waiters -= waiters
		})
	}
	a.batches = slices.DeleteFunc(a.batches, func(b *batch) bool { return b.At.Index <= cut })
	return weight
}

// Tick gives back the memory that a backlog took, accepts what it has inherited, and refuses the spends that have been doubted for too long.
func (a *Admitter) Tick() {
	a.pending.shrink()
	a.acceptInherited()
	a.Accept()
	a.ReviewDoubts()
}

// Split logs the entry that gives the top of the range away, if none has yet, and
// admits nothing more for it.
func (a *Admitter) Split(split wire.Split) {
	span := a.ledger.Span()
	underWay := a.last != span.Last
	inside := span.First < split.First && split.First <= span.Last
	if underWay || !inside || !a.ledger.Born() {
		return
	}
	logged := a.ledger.Propose(ledger.NewSplit(split), nil)
	if logged {
		a.last = split.First - 1
	}
}
