package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// The gateway's promises to a client, with a little time to act on them.
const (
	// From its learning of the deadline round. See noteAdvance for the one exception.
	expiryLimit = 1500 * time.Millisecond
	// From its getting the request.
	unacceptedLimit, acceptedLimit = 11 * time.Second, 31 * time.Second
)

// call is one request to the dispatcher. It checks each reply that its client gets.
type call struct {
	host      *dispatchHost
	errand    *errand
	order     dispatch.Order
	hangsUp   time.Duration
	newest    uint64 // the round that the gateway knew when it came
	certified uint64 // and the round that the network had

	mayBeLogged []uint64 // its sendings, but for those that the gateway has heard logged nothing
	accepted    dispatch.Acceptance
	markedFor   uint64 // the deadline of its entry, if the gateway has heard only that it is marked
	acceptedAt  time.Duration
	witnesses   []*life       // the honest seats' processes that ran then
	advancedAt  time.Duration // see noteAdvance
	ended       bool
	proved      bool

	insistsUntil uint64 // the deadline that a gateway which is gone gave it
}

func newCall(h *dispatchHost, e *errand) *call {
	r := h.run
	c := &call{host: h, errand: e, hangsUp: never, order: dispatch.Order{Lookup: e.spend == nil, ID: e.id, Born: h.Elapsed()}}
	c.newest, c.certified = h.view.Chain.Tip().Newest.Round(), r.rounds.number()
	if e.spend != nil {
		c.order.Spend = e.spend.SignedSpend
	} else {
		c.order.MinRound = oneOf(r.Rand(), 0, r.rounds.number(), r.rounds.number()+1)
		if r.Chance(0.8) {
			binary.BigEndian.PutUint64(c.order.Nonce[:], r.Rand().Uint64())
		}
	}
	if !e.patient && r.Chance(0.5) {
		c.hangsUp = r.Elapsed() + r.between(0, time.Second)
	}
	return c
}

func (c *call) failf(check, format string, args ...any) {
	c.host.run.failf(check, "the client of %v "+format, append([]any{c.order.ID}, args...)...)
}

func (c *call) sent(tag uint64) {
	if c.accepted.Deadline != 0 {
		c.failf("revived", "has its spend sent again after its acceptance, with the deadline %d", c.accepted.Deadline)
	}
	c.mayBeLogged = append(c.mayBeLogged, tag)
}

// heard takes a replica's answer to one sending. That it is true is checked where it left.
func (c *call) heard(a wire.Answer) {
	if _, deadline, err := wire.ParseAccepted(a.Body); a.Kind == wire.Marked && err == nil {
		c.markedFor = cmp.Or(c.markedFor, deadline)
	}
	if a.Kind == wire.Refused || a.Kind == wire.Again {
		c.mayBeLogged = slices.DeleteFunc(c.mayBeLogged, func(tag uint64) bool { return tag == a.Tag })
	}
}

// Gone implements dispatch.Sink.
func (c *call) Gone() bool { return c.host.run.Elapsed() >= c.hangsUp }

// Withhold implements dispatch.Sink.
func (c *call) Withhold(proof.Hash, []byte, dispatch.Instant) *pb.Failure { return nil }

// Deliver implements dispatch.Sink.
func (c *call) Deliver(_ uint64, reply dispatch.Reply, _ dispatch.Instant, _ time.Duration) {
	r, e := c.host.run, c.errand
	if c.ended || reply.Outcome == pb.Outcome_OUTCOME_ACCEPTED && c.accepted.Deadline != 0 {
		c.failf("answered-twice", "gets %v", reply.Outcome)
	}
	if reply.Accepted != c.accepted {
		c.checkAcceptance(reply.Accepted, reply.Proof != nil)
	}
	if r.plan.provesAll && reply.Evidence != nil && reply.Proof == nil {
		c.failf("unsettled", "gets %v with no proof at its deadline, round %d", reply.Outcome, c.accepted.Deadline)
	}
	switch reply.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		return
	case pb.Outcome_OUTCOME_REFUSED:
		c.checkRefusal(reply.Failure)
	case pb.Outcome_OUTCOME_UNKNOWN:
		if r.plan.mode == calm && r.plan.maxRate == 0 {
			c.failf("needless-unknown", "gets no outcome, with no fault in the network")
		}
	case pb.Outcome_OUTCOME_EXPIRED:
		c.checkExpiry(reply)
		e.done = e.done || reply.Proof != nil && e.spend.diesBy(reply.Evidence.Round())
	default:
		c.checkProof(reply)
		e.done = true
	}
	if e.spend != nil && !e.spend.forged {
		r.noteOutcome(e.done)
	}
	c.ended, c.proved, e.due = true, reply.Proof != nil, r.Elapsed()+afterRefusal
}

// checkAcceptance allows the place of a spend that was only marked to come with its proof.
func (c *call) checkAcceptance(a dispatch.Acceptance, proved bool) {
	r := c.host.run
	word := acceptance{entry{a.Shard, a.Position.Index}, c.errand.spend, a.Deadline}
	backed := r.spends.promised[word] || proved && r.spends.accepted[word] != 0
	if c.accepted.Deadline != 0 || !backed && r.plan.mode != twoFaced {
		c.failf("false-acceptance", "is told of %+v, after %+v", a, c.accepted)
	}
	c.accepted, c.acceptedAt = a, r.Elapsed()
	for _, seat := range r.certifiers() {
		if seat.lie == honest && seat.Up() {
			c.witnesses = append(c.witnesses, seat.life)
		}
	}
}

// noteAdvance takes a replica's word that it has applied the rounds after one. If the spend made its deadline and every
// honest seat has since lost its witnesses, only the shard can prove it. The promise is then to wait while that advances.
func (c *call) noteAdvance(shard uint16, after uint64) {
	r, a := c.host.run, c.accepted
	runs := func(l *life) bool { return l.m.Up() && l.m.life == l }
	if shard != a.Shard || after >= a.Deadline || a.Deadline > r.rounds.number() || slices.ContainsFunc(c.witnesses, runs) {
		return
	}
	if cut, _ := r.rounds.chain[a.Deadline].Cut.Of(shard); cut.Index >= a.Position.Index {
		c.advancedAt = r.Elapsed()
	}
}

func (c *call) checkRefusal(why *pb.Failure) {
	s := c.errand.spend
	switch {
	case s == nil || s.forged: // no replica logs a forgery
	case why.Refusal == pb.Refusal_REFUSAL_INVALID:
		c.failf("wrong-outcome", "is told that a signed spend is invalid")
	case len(c.mayBeLogged) > 0 || c.accepted.Deadline != 0:
		c.failf("refused-but-maybe-logged", "is refused, with no word on the sendings %v, and the acceptance %+v", c.mayBeLogged, c.accepted)
	}
}

func (c *call) checkExpiry(reply dispatch.Reply) {
	r, asOf := c.host.run, reply.Evidence.Round()
	if asOf < c.accepted.Deadline && r.plan.mode != twoFaced {
		c.failf("expired-early", "is told expired as of round %d, before the deadline %d", asOf, c.accepted.Deadline)
	}
	if reply.Proof != nil {
		c.checkProof(reply)
		return
	}
	r.saw("unproven-expiries")
	if c.accepted.Deadline == 0 {
		c.failf("wrong-outcome", "is told expired, with no proof and no deadline")
		return
	}
	cut, _ := r.rounds.chain[asOf].Cut.Of(c.accepted.Shard)
	if cut.Index >= c.accepted.Position.Index {
		c.failf("wrong-outcome", "is told expired with no proof, but round %d covers its entry", asOf)
	}
}

func (c *call) checkProof(reply dispatch.Reply) {
	r, s := c.host.run, c.errand.spend
	got, err := reply.Evidence.State(c.order.ID, reply.Proof, proof.Freshness{MinRound: c.order.MinRound, MaxAge: proof.AnyAge})
	if err != nil {
		c.failf("bad-proof", "gets %v with a proof that fails: %v", reply.Outcome, err)
		return
	}
	if s == nil && got.AsOf < c.newest && (!got.Spent || c.shardIsLed()) {
		c.failf("stale-answer", "gets a proof as of round %d, though the gateway knew round %d", got.AsOf, c.newest)
	}
	if s == nil && !got.Spent {
		c.checkCurrent(reply)
	}
	var want pb.Outcome
	switch {
	case s == nil:
		want = pb.Outcome_OUTCOME_PROOF
	case !got.Spent:
		want = pb.Outcome_OUTCOME_EXPIRED
	case got.Payload == s.Payload:
		want = pb.Outcome_OUTCOME_CERTIFIED
	default:
		want = pb.Outcome_OUTCOME_CONFLICT
	}
	if reply.Pending && got.Spent || reply.Outcome != want || got != r.rounds.model.answer(c.order.ID, got.AsOf) || s != nil && s.forged {
		c.failf("wrong-outcome", "gets %v with a proof of %+v", reply.Outcome, got)
	}
}

// leaderGap without a word from any leader leaves a shard with none.
const leaderGap = 4 * time.Second

// shardIsLed reports whether the gateway has heard a leader of the state's shard for as long as the client has waited.
// With none, its replicas may be stuck at an old round. One that was asked then may answer just after a leader is heard.
func (c *call) shardIsLed() bool {
	h := c.host
	shard := h.view.Chain.Tip().Cut.Owner(c.order.ID[0]).Shard
	return h.run.Elapsed()-h.ledAt[shard] < leaderGap && h.ledSince[shard] <= c.order.Born
}

// checkOverdue is called now and then while the client waits.
func (c *call) checkOverdue() {
	h, deadline := c.host, c.accepted.Deadline
	now := h.run.Elapsed()
	if waited := now - c.order.Born; waited > either(deadline == 0 && c.markedFor == 0, unacceptedLimit, acceptedLimit) {
		c.failf("left-waiting", "has no outcome after %v", waited)
	}
	if deadline == 0 || deadline >= uint64(len(h.cutSince)) {
		return
	}
	if waited := now - max(h.cutSince[deadline], c.acceptedAt, c.advancedAt); waited > expiryLimit {
		c.failf("left-waiting", "has no outcome %v after its deadline, round %d", waited, deadline)
	}
}
