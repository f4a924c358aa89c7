package aggregator

import (
	"maps"

	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// usualPending is more than a leader has pending at peak, without a backlog.
const usualPending = 400_000

// logEvents is the replica as its log sees it.
type logEvents struct{ r *Replica }

func (e logEvents) Marked() { e.r.advance() }

func (e logEvents) Leading(term uint64) {
	e.r.stepDown()
	e.r.term = term
	e.r.advance()
}

func (e logEvents) Following() {
	e.r.term = 0
	e.r.stepDown()
	e.r.announce()
}

func (e logEvents) Behind(need proof.Position) {
	r := e.r
	r.repair.index = max(r.repair.index, need.Index)
	if !r.ledger.loaded() { // the loading under way will see it
		return
	}
	if durable := r.spanOf(r.ledger.upkeep.durable.Cut); durable.Index >= need.Index {
		r.log.Restore(durable.Position)
		return
	}
	r.restore("the leader's log no longer reaches back to ours")
}

// leader is what a replica holds only while it leads. None of it is durable:
// the next leader derives it from the log.
type leader struct {
	r      *Replica
	env    loop.Env
	ledger *ledger

	pending     map[proof.Hash]slot // the entry that is first for each uncertified state
	mostPending int                 // since pending was made
	proposed    []*entry            // not marked yet, in log order
	last        uint8               // the top of the range that it admits for
	gate        gate
	arrivals    arrivals

	request    *wire.SliceRequest // the newest
	requester  string
	owed       bool // request has not been answered since it last came
	resent     [proof.CommitteeSize]resent
	wasted     int // slices built since one of ours was certified
	reach      reach
	schedule   schedule
	window     window
	stragglers stragglers

	sequencer *sequencer.Sequencer // in shard 0
	records   []*entry             // of the sequencer's, that the log has not taken yet
}

// slot is one spend in an entry.
type slot struct {
	entry *entry
	index int
}

// takeOver starts to lead, once the log says so and the tail has all of it. A
// replica that reloaded its tree within a term may have proposals on their way,
// and waits for them too: it would otherwise log their states again.
func (r *Replica) takeOver() {
	l := r.ledger
	if r.term == 0 || r.leader != nil || r.log.Unmarked() || l.tail.reading || l.tail.end() < r.log.Marked().Index {
		return
	}
	a := &leader{r: r, env: r.env, ledger: l, last: l.span.Last, pending: make(map[proof.Hash]slot, l.tail.spends)}
	a.gate.spends, a.gate.lookups, a.window = newAllowance(r.cfg.MaxRate, spendBurst), newAllowance(shedLookupRate, lookupBurst), newWindow(r.recent)
	var records [][]byte
	for _, e := range l.tail.entries {
		if e.resolved = e.deadline <= l.round(); !e.resolved {
			// A state is logged again only once its earlier entry has expired.
			for i := range e.leaves {
				a.pending[e.leaves[i].ID] = slot{e, i}
			}
			a.gate.backlog += e.weight()
		}
		if e.split != nil {
			a.last = min(a.last, e.split.First-1)
		}
		if e.record != nil {
			records = append(records, e.record)
		}
	}
	r.leader = a
	r.env.Log.Info("leading", "term", r.term, "round", l.round(), "pending", len(a.pending))
	if r.shard == 0 {
		a.sequencer = sequencer.Start(r.env, sequencer.Config{
			Claim: r.log.Claim(), Latest: l.applied, Handovers: r.rounds.history.Handovers(), Records: records, Log: a.logRecord,
			Certified: r.rounds.learn, Round: r.rounds.history.Get,
			RoundLength: r.env.Network.RoundLength, Timeout: r.cfg.CertifyTimeout, CertifyDelay: r.cfg.CertifyDelay,
		})
	}
	r.announce()
}

// stepDown ends the lead. Whoever waits is told to ask the next leader.
func (r *Replica) stepDown() {
	a := r.leader
	if a == nil {
		return
	}
	r.leader = nil
	if a.sequencer != nil {
		a.sequencer.Stop()
	}
	out := r.replies()
	for _, entries := range [][]*entry{a.ledger.tail.entries, a.proposed} {
		for _, e := range entries {
			for _, w := range e.takeAsks() {
				out.add(w.origin, w.unanswered(), nil)
			}
		}
	}
	out.send()
	r.sendBack(a.arrivals.spends[a.arrivals.head:])
	for _, o := range a.ledger.overlays {
		o.slice = nil
	}
	r.env.Log.Info("no longer leading")
}

func (a *leader) deposed() bool { return a.r.leader != a }

func (a *leader) handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *wire.Submit:
		a.submit(from, m)
	case *wire.SliceRequest:
		a.takeRequest(from, m)
	case *wire.SliceNeed:
		a.resend(from, m)
		a.noteNeed(from.Index, m.Round)
	case *wire.StepDone:
		a.window.done(from.Index, m, a.env.Elapsed())
		a.reviewSteps()
		a.r.advance()
	case *wire.Echo:
		if from.Role == roster.Certifier {
			a.window.distance.hear(from.Index, m, a.env.Elapsed())
			a.stragglers.heardAt[from.Index] = a.env.Elapsed()
		}
	default:
		return a.sequencer != nil && a.sequencer.Handle(from, m)
	}
	return true
}

func (a *leader) tick() {
	a.proposeRecords()
	a.shrinkPending()
	if probe := a.window.distance.probe(a.env.Elapsed()); probe != nil {
		loop.Broadcast(a.env, a.env.Roster().Certifiers(), probe)
	}
}

func (a *leader) propose(e *entry) (ok bool) {
	if e.at, ok = a.r.log.Propose(e.data); ok {
		e.born = a.env.Elapsed()
		a.proposed = append(a.proposed, e)
	}
	return ok
}

// logRecord logs the sequencer's records in order, skipping none.
func (a *leader) logRecord(record []byte, marked func()) {
	a.records = append(a.records, recordEntry(record, marked))
	a.proposeRecords()
}

func (a *leader) proposeRecords() {
	for len(a.records) > 0 && a.propose(a.records[0]) {
		a.records = a.records[1:]
	}
}

// confirm moves our proposals into the tail as they are marked. It returns how
// far the tail may be read from the log without passing one of them.
func (a *leader) confirm(marked uint64) uint64 {
	t := &a.ledger.tail
	for !a.deposed() && len(a.proposed) > 0 {
		e := a.proposed[0]
		if e.at.Index > marked || e.at.Index != t.end()+1 {
			return min(marked, e.at.Index-1)
		}
		a.proposed[0], a.proposed = nil, a.proposed[1:]
		t.push(e)
		if spends := spendsOf(e.data); spends != nil {
			fault.Point("kill.before-accepted")
			loop.Broadcast(a.env, a.env.Roster().Certifiers(), ahead(e.at.Index, spends))
			a.accept(e)
		}
		if e.data = nil; e.marked != nil {
			a.env.After(0, func() {
				if !a.deposed() {
					e.marked()
				}
			})
		}
	}
	return marked
}

// accept tells those who wait for a marked entry that their spend is safe.
func (a *leader) accept(e *entry) {
	markSeconds.Observe((a.env.Elapsed() - e.born).Seconds())
	out := a.r.replies()
	body := wire.AcceptedBody(e.at, e.deadline)
	for _, w := range e.waiters {
		out.add(w.origin(), wire.Accepted, body)
	}
	out.send()
}

// resolve answers those who wait for the entries that a round has just passed,
// and for those that it left behind at their deadline.
func (a *leader) resolve(passed []*entry) {
	for _, entries := range [][]*entry{passed, a.ledger.tail.entries, a.proposed} {
		for _, e := range entries {
			if e.resolved || len(e.leaves) == 0 || e.at.Index > a.ledger.span.Index && e.deadline > a.ledger.round() {
				continue
			}
			e.resolved = true
			waiters := len(e.waiters) + len(e.rivals)
			a.r.deliver(e, func() {
				a.forget(e)
				a.gate.backlog -= e.weight()
				a.gate.waiters -= waiters
			})
		}
	}
	a.wasted = 0
}

// forget takes a resolved entry's states out of pending. That is left until
// its proofs are on their way, as it takes a while.
func (a *leader) forget(e *entry) {
	for i := range e.leaves {
		if id := e.leaves[i].ID; a.pending[id].entry == e {
			delete(a.pending, id)
		}
	}
}

// shrinkPending gives back what a backlog made pending grow by, which a map never does.
func (a *leader) shrinkPending() {
	a.mostPending = max(a.mostPending, len(a.pending))
	if a.mostPending > usualPending && len(a.pending) < a.mostPending/4 {
		pending := make(map[proof.Hash]slot, len(a.pending))
		maps.Copy(pending, a.pending)
		a.pending, a.mostPending = pending, 0
	}
}
