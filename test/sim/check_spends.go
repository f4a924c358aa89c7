package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

const (
	// deadlineRounds is the promise: certified or expired within ten rounds.
	deadlineRounds = 10
	// An expiry is excused unless this many rounds closed after the spend was
	// accepted, and found its shard working.
	roundsToSpare = 3
)

// spend is one signed or forged spend, however often it is sent.
type spend struct {
	proof.SignedSpend
	id     proof.Hash
	forged bool

	mayLog             int // copies that replicas got, less those they said logged nothing
	appended, streamed int // log entries that hold it, as followers and certifiers saw them
}

// request is one tag: a submission or a lookup.
type request struct {
	spend    *spend // nil for a lookup
	id       proof.Hash
	minRound uint64
	stranded bool // see wire.Lookup
	errand   *errand

	outcome bool          // the gateway asks what became of a spend, and tells no client whether one is pending
	reached time.Duration // when a replica first got it
}

// entry names a marked log entry.
type entry struct {
	shard uint16
	index uint64
}

// acceptance is a leader's word that a spend is safe.
type acceptance struct {
	entry
	spend    *spend
	deadline uint64
}

// spends checks every answer against the model, and follows each accepted spend to its end.
type spends struct {
	run       *run
	byBytes   map[string]*spend
	byReceipt map[wire.Receipt]*spend
	byState   map[proof.Hash][]*spend
	requests  []request // by tag
	deadlines map[entry]uint64
	accepted  map[acceptance]time.Duration // when
	promised  map[acceptance]bool          // not only marked
	open      []acceptance
	earliest  map[uint64]uint64 // the lowest deadline given to a tag

	// forgotten holds those whose marks six seats have lost to snapshots. They must still be certified, but need not be called pending.
	forgotten []acceptance

	hinderedUntil []time.Duration          // the ends of the hindrances in force
	outAt         map[uint16]time.Duration // when each shard was last down or cut off
}

func newSpends(r *run) *spends {
	return &spends{
		run: r, byBytes: map[string]*spend{}, byReceipt: map[wire.Receipt]*spend{}, byState: map[proof.Hash][]*spend{},
		deadlines: map[entry]uint64{}, accepted: map[acceptance]time.Duration{}, promised: map[acceptance]bool{},
		earliest: map[uint64]uint64{}, outAt: map[uint16]time.Duration{},
	}
}

func (c *spends) add(signed proof.SignedSpend, forged bool) *spend {
	raw := string(signed.Append(nil))
	if c.byBytes[raw] == nil {
		s := &spend{SignedSpend: signed, id: signed.StateID(), forged: forged}
		c.byBytes[raw], c.byState[s.id] = s, append(c.byState[s.id], s)
		c.byReceipt[wire.ReceiptOf([]byte(raw))] = s
	}
	return c.byBytes[raw]
}

func (c *spends) tag(q request) uint64 {
	c.requests = append(c.requests, q)
	return uint64(len(c.requests) - 1)
}

func (c *spends) delivered(m *wire.Submit) {
	for _, tag := range m.Tags {
		c.requests[tag].spend.mayLog++
	}
	c.reach(m.Tags)
}

func (c *spends) reach(tags []uint64) {
	for _, tag := range tags {
		c.requests[tag].reached = cmp.Or(c.requests[tag].reached, c.run.Elapsed())
	}
}

// logged counts one more log entry for each spend in data.
func (c *spends) logged(data spendbatch.Batch, count func(*spend) *int) {
	for _, raw := range data.All() {
		if s := c.byBytes[string(raw)]; s != nil {
			*count(s)++
			c.checkLogged(s)
		}
	}
}

func (c *spends) checkLogged(s *spend) {
	switch entries := max(s.appended, s.streamed); {
	case entries > 0 && s.forged:
		c.run.failf("forgery-logged", "a forged spend of %v is in the log", s.id)
	case entries > s.mayLog:
		c.run.failf("refused-but-logged", "a spend of %v is in %d entries, but only %d of its submissions were not turned away", s.id, entries, s.mayLog)
	}
}

// inserted checks a spend that a certified round has made a leaf.
func (c *spends) inserted(raw spendbatch.Spend, from entry, round uint64) {
	c.run.saw("leaves")
	switch s := c.byBytes[string(raw)]; {
	case s == nil || s.forged:
		c.run.failf("unsigned-leaf", "round %d binds %v by a spend that its owner never signed", round, raw.StateID())
	case !s.allows(round):
		c.run.failf("after-last-round", "round %d binds %v by a spend whose last round is %d", round, s.id, s.LastRound)
	}
	if deadline, ok := c.deadlines[from]; ok && round > deadline {
		c.run.failf("certified-late", "round %d binds %v, which expired at round %d", round, raw.StateID(), deadline)
	}
}

func (c *spends) answered(from *life, m *wire.Answers) {
	var certified *proof.Certified
	if m.Checkpoint != nil {
		certified = c.run.rounds.shown(from.m, *m.Checkpoint)
	}
	for data := m.Data; len(data) > 0 && !c.run.failed(); {
		a, rest, err := wire.NextAnswer(data)
		if err != nil || a.Tag >= uint64(len(c.requests)) {
			c.run.failf("bad-answer", "%s answers tag %d: %v", from.m, a.Tag, err)
			return
		}
		data = rest
		delete(from.owed, a.Tag)
		c.checkAnswer(from, a, certified, m.LogEnd)
	}
}

func (c *spends) checkAnswer(from *life, a wire.Answer, certified *proof.Certified, logEnd uint64) {
	s := c.requests[a.Tag].spend
	switch a.Kind {
	case wire.Accepted, wire.Marked: // a gateway never sends a marked spend again, so no round may lose it either
		c.accept(from, a)
	case wire.Refused, wire.Again:
		if s == nil {
			return
		}
		c.run.saw("turned-away")
		if a.Kind == wire.Refused && wire.Reason(a.Body[0]) == wire.Invalid && !s.forged {
			c.run.failf("wrong-answer", "%s calls a signed spend invalid", from.m)
		}
		if a.Kind == wire.Refused && wire.Reason(a.Body[0]) == wire.TooLate {
			c.checkTooLate(from, s)
		}
		s.mayLog--
		c.checkLogged(s)
	case wire.Unknown:
		c.run.saw("unknown")
	default:
		c.checkProof(from, a, certified, logEnd)
	}
}

func (c *spends) checkTooLate(from *life, s *spend) {
	c.run.saw("too-late")
	if s.allows(c.run.rounds.number() + deadlineRounds) {
		c.run.failf("wrong-answer", "%s calls last round %d too late in round %d", from.m, s.LastRound, c.run.rounds.number())
	}
}

func (c *spends) checkProof(from *life, a wire.Answer, certified *proof.Certified, logEnd uint64) {
	r, q := c.run, c.requests[a.Tag]
	if certified == nil {
		r.failf("bad-proof", "%s gives a proof with no checkpoint", from.m)
		return
	}
	got, err := certified.State(q.id, a.Body, proof.Freshness{MaxAge: proof.AnyAge})
	if err != nil {
		r.failf("bad-proof", "%s on %v in round %d: %v", from.m, q.id, certified.Round(), err)
		return
	}
	r.saw("proofs")
	if want := r.rounds.model.answer(q.id, certified.Round()); got != want {
		r.failf("wrong-answer", "%s proves %+v, and the model has %+v", from.m, got, want)
	}
	kind := wire.Proof
	switch {
	case q.spend == nil:
		if a.Kind == wire.Pending && !got.Spent && c.everLogged(q.id) {
			kind = wire.Pending
			r.saw("pending")
		}
		if a.Kind == wire.Proof && !got.Spent && !q.outcome {
			c.checkNotPending(from.m.Name, q, got.AsOf, logEnd)
		}
		if need := max(q.minRound, either(got.Spent && q.stranded, 0, from.floor)); got.AsOf < need {
			r.failf("stale-answer", "%s answers a lookup as of round %d, before round %d", from.m, got.AsOf, need)
		}
	case !got.Spent:
		kind = wire.Expired
		if q.spend.Dead(got) {
			r.saw("dead")
		} else if r.secondVersion() && got.AsOf < deadlineRounds {
			r.failf("expired-early", "%s says expired as of round %d, before any deadline, and the last round %d", from.m, got.AsOf, q.spend.LastRound)
		}
		if deadline := c.earliest[a.Tag]; got.AsOf < deadline && r.plan.mode != twoFaced {
			r.failf("expired-early", "%s says expired as of round %d, before the deadline %d", from.m, got.AsOf, deadline)
		}
	case got.Payload == q.spend.Payload:
		kind = wire.Bound
	default:
		kind = wire.Conflict
		r.saw("conflicts")
	}
	if a.Kind != kind || q.spend != nil && q.spend.forged {
		r.failf("wrong-answer", "%s gives kind %d with a proof of %+v", from.m, a.Kind, got)
	}
}

// checkNotPending judges a plain unspent. No spend of the state may have been accepted before it was asked for, and still await its round.
// A replica says so only of the log up to some index, and a gateway of all of it.
func (c *spends) checkNotPending(who string, q request, asOf, upTo uint64) {
	for _, a := range c.open {
		if slices.Contains(c.forgotten, a) && upTo == math.MaxUint64 {
			continue
		}
		// If its shard was born after that round, the gateway's confirmation names a later one, and no client gets this answer.
		span, born := c.run.rounds.chain[asOf].Cut.Of(a.shard)
		awaits := asOf < a.deadline && span.Index < a.index // a restart moves the cut past the log that it ends
		if (born || upTo == math.MaxUint64) && a.index <= upTo && a.spend.id == q.id && c.accepted[a] < q.reached && awaits {
			c.run.failf("not-pending", "%s calls %v unspent as of round %d, and not pending, though entry %d has it", who, q.id, asOf, a.index)
			return
		}
	}
}

// everLogged reports whether some replica may have logged a spend of a state.
func (c *spends) everLogged(id proof.Hash) bool {
	return slices.ContainsFunc(c.byState[id], func(s *spend) bool { return s.mayLog > 0 && !s.forged })
}

func (c *spends) accept(from *life, a wire.Answer) {
	r, s := c.run, c.requests[a.Tag].spend
	at, deadline, err := wire.ParseAccepted(a.Body)
	if err != nil || s == nil || s.forged || deadline > r.rounds.number()+deadlineRounds {
		r.failf("wrong-answer", "%s accepts tag %d with deadline %d in round %d: %v", from.m, a.Tag, deadline, r.rounds.number(), err)
		return
	}
	if !s.allows(deadline) {
		r.failf("after-last-round", "%s accepts tag %d with deadline %d, after its last round %d", from.m, a.Tag, deadline, s.LastRound)
	}
	if first, ok := c.earliest[a.Tag]; !ok || deadline < first {
		c.earliest[a.Tag] = deadline
	}
	word := acceptance{entry{from.m.id.Shard, at.Index}, s, deadline}
	r.checkLogNotLost(from, word.entry, c.requests[a.Tag].reached)
	from.owed[a.Tag] = cmp.Or(from.owed[a.Tag], r.Elapsed())
	c.follow(word, a.Kind == wire.Accepted)
}

// receipts are a leader's word too. They go just ahead of its answers, and a gateway may hear only them.
func (c *spends) receipts(from *life, m *wire.Receipts) {
	for e := range wire.ReceiptsIn(m.Data) {
		for _, receipt := range wire.EachReceipt(e.Data) {
			s := c.byReceipt[receipt]
			if s == nil || s.forged || !s.allows(e.Deadline) {
				c.run.failf("wrong-answer", "%s gives a receipt for %x, which it may not accept with deadline %d", from.m, receipt, e.Deadline)
				return
			}
			c.follow(acceptance{entry{from.m.id.Shard, e.Position.Index}, s, e.Deadline}, true)
		}
	}
}

func (c *spends) follow(word acceptance, promised bool) {
	r := c.run
	c.promised[word] = c.promised[word] || promised
	if c.accepted[word] != 0 || r.plan.mode == twoFaced {
		return
	}
	r.saw("accepted")
	r.noteAccepted(word.shard, word.spend.id)
	c.accepted[word], c.deadlines[word.entry] = r.Elapsed(), word.deadline
	if !c.ended(word) {
		c.open = append(c.open, word)
	}
}

// settle follows each new round.
func (c *spends) settle() { c.open = slices.DeleteFunc(c.open, c.ended) }

// ended reports whether an accepted spend's fate is known, and checks it: the
// first round whose cut reaches its entry binds it, unless the deadline came first.
func (c *spends) ended(a acceptance) bool {
	r, chances, lostToSplit, threeFaulty := c.run, 0, 0, false
	for n := max(a.deadline, deadlineRounds) - deadlineRounds + 1; n <= a.deadline; n++ {
		if n > r.rounds.number() {
			return false
		}
		round := r.rounds.chain[n]
		span, _ := round.Cut.Of(a.shard)
		if _, restarted := r.restartIn(span); restarted && span.Index >= a.index {
			r.saw("lost-with-their-log")
			return true
		}
		if span.Index >= a.index {
			if got := r.rounds.model.answer(a.spend.id, n); !got.Spent || got.Payload != a.spend.Payload || got.Round != n {
				r.failf("accepted-spend-lost", "round %d passes entry %d of shard %d, and has %+v", n, a.index, a.shard, got)
			}
			return true
		}
		excused := r.offers.excused[excuse{shardRound{a.shard, n}, round.ballot}]
		threeFaulty = threeFaulty || excused
		if round.working[a.shard] && !excused && round.closed > c.accepted[a] {
			chances++
			if r.rounds.awaitsSplit(a.shard, n) {
				lostToSplit++
			}
		}
	}
	if threeFaulty { // the rounds that a split takes must be spared only within the fault budget
		chances -= lostToSplit
	}
	r.saw("expired")
	if chances >= roundsToSpare || r.plan.mode == sickly {
		r.failf("needless-expiry", "entry %d of shard %d expired at round %d, though the shard was working for %d of its rounds", a.index, a.shard, a.deadline, chances)
	} else if !threeFaulty {
		c.checkWasDown(a)
	}
	return true
}
