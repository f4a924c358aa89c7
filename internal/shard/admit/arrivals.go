package admit

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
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
	paid    bool           // it was charged at the door
	suspect bool           // its caller has lately sent a forgery
	glanced bool           // id is set, and it has had its one chance to be refused unchecked
	signed  bool           // its signature is good, and id is set
	unspent *tree.Snapshot // the snapshot in which its state was last seen unspent
	costly  bool           // its bucket must be read and shown
	carried bool           // its gateway is to get absence: see absences.go
	absence []byte
}

func (s *spend) ask(purpose answer.Purpose) answer.Ask {
	return answer.Ask{Origin: s.Origin, ID: s.id, Payload: s.raw.Payload(), Purpose: purpose}
}

// arrivals is the queue in front of screening.
type arrivals struct {
	spends    []spend // from head on
	head      int
	inJobs    int // spends, with those that are doubted
	jobs      int
	gathering bool // a timer will screen what is waiting
}

func (q *arrivals) waiting() []spend { return q.spends[q.head:] }
func (q *arrivals) len() int         { return len(q.spends) - q.head }

// oldest returns how long the first has waited.
func (q *arrivals) oldest(now time.Duration) time.Duration {
	if q.len() == 0 {
		return 0
	}
	return now - q.spends[q.head].came
}

// drop removes the first n, and reuses the space once most of it is free.
func (q *arrivals) drop(n int) {
	q.head += n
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
	allowed, bottleneck := a.flow.Admit(asked, int(m.Withheld), now)
	answer.CountShed(bottleneck, int(m.Withheld))
	a.tellLoad()
	stuck := bottleneck == flow.RoundsBehind && a.backlog > 0 && !a.flow.CatchingUp(now) // what it has logged is about to expire
	refusals, putsOff := a.cfg.Outlet.UrgentReplies(), a.flow.PutsOff(now) && !logsNone && !stuck
	var putOff []uint64
	for i, raw := range spendbatch.Batch(m.Data).All() {
		s := spend{Origin: answer.OriginOf(from, m.Tags[i]), first: now, came: now, raw: raw, paid: i < allowed}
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
	a.gather()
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
	a.gather()
}

// gather screens the arrivals that make whole batches.
func (a *Admitter) gather() {
	enough, _ := a.flow.Screening.Gather(a.env.Network.RoundLength)
	a.screenWhile(enough)
}

// screenWhile screens the arrivals while there are at least enough, and sees that
// the rest do not wait long. If the tree was just found damaged they stay, and
// Stop sends them back.
func (a *Admitter) screenWhile(enough int) {
	q := &a.arrivals
	if a.ledger.Standing() != ledger.Unsure { // then admit sends them round again
		a.shedLate()
	}
	for q.len() >= enough && q.jobs < flow.MaxScreeners && a.ledger.Loaded() {
		n := min(q.len(), a.flow.Screening.Batch())
		a.screen(slices.Clone(q.waiting()[:n]))
		q.drop(n)
	}
	if q.len() == 0 || q.gathering {
		return
	}
	q.gathering = true
	_, wait := a.flow.Screening.Gather(a.env.Network.RoundLength)
	a.env.After(wait, func() {
		q.gathering = false
		if !a.stopped {
			a.screenWhile(1)
		}
	})
}

func (a *Admitter) shedLate() {
	q, out, now := &a.arrivals, a.cfg.Outlet.UrgentReplies(), a.env.Elapsed()
	for q.len() > flow.GatherSpends && q.oldest(now) > flow.ScreeningLimit {
		out.Shed(q.waiting()[0].Origin, flow.ScreeningBehind)
		q.drop(1)
	}
	out.Send()
}
