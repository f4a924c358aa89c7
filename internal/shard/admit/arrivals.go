package admit

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// spend is a submitted spend on its way to the log.
type spend struct {
	answer.Origin
	raw     spendbatch.Spend
	first   time.Duration // when it came from the gateway
	came    time.Duration // when it last joined the arrivals
	id      proof.Hash
	paid    bool                   // it was charged at the door
	suspect bool                   // its caller has lately sent a forgery
	glanced bool                   // id is set, and it has had its one chance to be refused unchecked
	signed  bool                   // its signature is good, and id is set
	unspent *tree.Snapshot         // the snapshot in which its state was last seen unspent
	costly  bool                   // its bucket must be read and shown
	prompt  bool                   // its client, or one in the same message, waits for the acceptance
	receipt wire.Receipt           // once it is signed
	xs      *[sigcheck.XsSize]byte // what checking its signature found, if anything
}

func (s *spend) ask(purpose answer.Purpose) answer.Ask {
	return answer.Ask{Origin: s.Origin, ID: s.id, Payload: s.raw.Payload(), Purpose: purpose}
}

// arrivals is the queue in front of screening.
type arrivals struct {
	spends []spend // from head on
	head   int
	inJobs int // spends, with those that are doubted
	jobs   int

	dueAt time.Duration // when a timer will screen all that wait; zero if none is set
	due   int           // how many of the first have had their time
	// stuckSince is when those, or a whole batch, began to wait for a job. It is zero if none does.
	stuckSince time.Duration
}

func (q *arrivals) waiting() []spend { return q.spends[q.head:] }
func (q *arrivals) len() int         { return len(q.spends) - q.head }

// oldest returns how long the first has waited for a job. A wait for the beat shows no shortage, and does not count.
func (q *arrivals) oldest(now time.Duration) time.Duration {
	if q.len() == 0 || q.stuckSince == 0 {
		return 0
	}
	return now - max(q.spends[q.head].came, q.stuckSince)
}

// drop removes the first n, and reuses the space once most of it is free.
func (q *arrivals) drop(n int) {
	q.head, q.due = q.head+n, max(q.due-n, 0)
	if q.head >= q.len() {
		q.spends, q.head = slices.Delete(q.spends, 0, q.head), 0
	}
}

// Submit takes a gateway's spends, as far as the rate allows. It refuses the rest
// here, before they have cost anything, unless usePass shows one to have been lately accepted.
func (a *Admitter) Submit(from roster.Node, m *wire.Submit, usePass func(passes.Question) bool) {
	q, now := &a.arrivals, a.env.Elapsed()
	count, whole := spendbatch.Batch(m.Data).Count()
	switch {
	case !whole || count != len(m.Tags) || count > wire.MaxEntrySpends:
		a.cfg.Outlet.RefuseAll(from, m.Tags, wire.Invalid)
		return
	case a.ledger.Standing() == ledger.Unsure:
		a.cfg.Outlet.AgainAll(from, m.Tags)
		return
	}
	a.Review()
	logsNone := a.ReviewHealth() != 0 // and still answers those of spent states
	yielding := a.cfg.Log.Yielding()  // and its successor may have room
	asked := len(m.Tags)
	if logsNone || yielding { // so that neither counts as a flood
		asked = 0
	}
	if logsNone {
		a.flow.NoteRefused(len(m.Tags), now)
	}
	if m.Full {
		a.flow.NoteFullGateway(now)
	}
	allowed, bottleneck := a.flow.Admit(from.Index, asked, int(m.Withheld), now)
	answer.CountShed(bottleneck, int(m.Withheld))
	a.tellLoad()
	stuck := bottleneck == flow.RoundsBehind && a.backlog > 0 && !a.flow.CatchingUp(now) // what it has logged is about to expire
	refusals, putsOff := a.cfg.Outlet.UrgentReplies(), a.flow.PutsOff(now) && !logsNone && !stuck
	var putOff []uint64
	for i, raw := range spendbatch.Batch(m.Data).All() {
		s := spend{Origin: answer.OriginOf(from, m.Tags[i]), first: now, came: now, raw: raw, paid: i < allowed, prompt: m.Prompt}
		s.suspect = i < len(m.Suspects) && m.Suspects[i]
		switch {
		case s.paid || q.len()+q.inJobs < flow.MaxArrivals && (logsNone || a.isRetry(s.raw, usePass)): // the rate bounds only those that pay
			q.spends = append(q.spends, s)
		case yielding:
			refusals.Add(s.Origin, wire.Again, nil)
		case putsOff:
			putOff = append(putOff, m.Tags[i])
		default:
			refusals.Shed(s.Origin, bottleneck)
		}
	}
	refusals.Send()
	if len(putOff) > 0 {
		a.env.After(flow.PutOffFor, func() { a.cfg.Outlet.AgainAll(from, putOff) })
	}
	a.tempo.noteOffered(len(m.Tags), now)
	a.gather(m.Prompt || logsNone || yielding)
}

// isRetry reports whether a spend's state is in the log already, or was lately certified. Such
// a spend adds no work but its screening, and its sender may have been told that it is accepted.
func (a *Admitter) isRetry(s spendbatch.Spend, usePass func(passes.Question) bool) bool {
	id := s.StateID()
	_, pending := a.pending.find(id)
	return pending || usePass(passes.Question{State: passes.KeyOf(&id)}) // all who can send the spend share these
}

// paidFor counts the spends that were charged at the door.
func paidFor(spends []spend) (n int) {
	for i := range spends {
		if spends[i].paid {
			n++
		}
	}
	return n
}

// screenAgain queues spends whose screening a new round has overtaken.
func (a *Admitter) screenAgain(spends ...spend) {
	if a.stopped {
		a.sendBack(spends)
		return
	}
	for _, s := range spends {
		s.came, s.paid = a.env.Elapsed(), false
		a.arrivals.spends = append(a.arrivals.spends, s)
	}
	a.gather(true) // they have had their beat
}

// worthAnEntry spends need no beat in a shard that gets little through. Its link may be narrow,
// and a larger entry would then hold up a round's steps.
const worthAnEntry = flow.GatherSpends / 2

// gather screens the arrivals that make whole batches, and sets a time for the rest.
func (a *Admitter) gather(prompt bool) {
	a.screenDue()
	q, now := &a.arrivals, a.env.Elapsed()
	at := a.tempo.due(prompt || q.len() >= worthAnEntry && a.flow.GetsLittleThrough(), now)
	if q.len() == 0 || q.dueAt != 0 && q.dueAt <= at {
		return
	}
	q.dueAt = at
	a.env.After(at-now, func() {
		if q.dueAt == at && !a.stopped {
			q.dueAt, q.due = 0, q.len()
			a.gather(false)
		}
	})
}

// screenDue screens the arrivals that are due, or make whole batches, as far as there are jobs
// to spare. If the tree was just found damaged they stay, and Stop sends them back.
func (a *Admitter) screenDue() {
	q := &a.arrivals
	if a.ledger.Standing() != ledger.Unsure { // then admit sends them round again
		a.shedLate()
	}
	for q.due > 0 || q.len() >= flow.MaxBatch {
		if q.jobs >= flow.MaxScreeners || !a.ledger.Loaded() {
			q.stuckSince = cmp.Or(q.stuckSince, a.env.Elapsed())
			return
		}
		n := min(q.len(), a.flow.Screening.Batch(), a.flow.SliceLimit()) // a slice takes only whole entries
		a.screen(slices.Clone(q.waiting()[:n]))
		q.drop(n)
	}
	q.stuckSince = 0
}

func (a *Admitter) shedLate() {
	q, out, now := &a.arrivals, a.cfg.Outlet.UrgentReplies(), a.env.Elapsed()
	for q.len() > flow.GatherSpends && q.oldest(now) > flow.ScreeningLimit {
		out.Shed(q.waiting()[0].Origin, flow.ScreeningBehind)
		q.drop(1)
	}
	out.Send()
}
