package promises

import (
	"fmt"
	"math"
)

// The outcomes in a history, and unfinished for a request that has none.
const (
	certified  = "certified"
	conflict   = "conflict"
	expired    = "expired"
	refused    = "refused"
	unknown    = "unknown"
	spent      = "spent"
	unspent    = "unspent"
	unfinished = "unfinished"
)

func (q *request) String() string {
	return fmt.Sprintf("request %d (%s) for state %v", q.sent.ID, q.sent.Kind, q.sent.StateID)
}

func (q *request) isSpend() bool { return q.sent.Spend != nil }
func (q *request) spend() spend  { return spend(q.sent.Spend) }

// claim returns the leaf that the result claims, or nil for none. proven says
// whether it makes any claim about the tree.
func (q *request) claim() (l *leaf, proven bool) {
	switch r := q.result; r.Outcome {
	case certified, conflict, spent:
		return &leaf{q.sent.StateID, r.Payload, r.Round}, true
	}
	// An expiry that a stray try leaves unknown still comes with its proof.
	return nil, q.result.Outcome == unspent || q.result.Outcome == expired || q.result.Unproven && len(q.result.Proof) > 0
}

// toldOfExpiry reports whether the client heard that the spend missed its deadline. Without
// a proof its outcome is unknown, but an honest gateway's word must be as true and as timely.
func (q *request) toldOfExpiry() bool {
	return q.result.Outcome == expired || q.result.Outcome == unknown && q.result.Unproven
}

// judge checks one request by itself, and records what it says about its state.
func (c *Checker) judge(q *request) {
	if q.result.Wrong != "" {
		c.broke(Client, "%v: %s", q, q.result.Wrong)
	}
	if claimed, proven := q.claim(); proven && c.checkEvidence(q, claimed) {
		c.noteAnswer(q.sent.StateID, claimed, q.evidence.Round)
	}
	if q.isSpend() {
		c.judgeSpend(q)
		return
	}
	switch q.result.Outcome {
	case unspent:
		c.noteDenial(q)
	case spent, refused, unknown, unfinished:
	default:
		c.broke(Verdict, "%v: a lookup is %s", q, q.result.Outcome)
	}
}

// checkEvidence reports whether the result names a round that it could be true of.
func (c *Checker) checkEvidence(q *request, claimed *leaf) bool {
	h := q.evidence
	switch {
	case h == nil:
		c.broke(Proof, "%v is %s with no checkpoint", q, q.result.Outcome)
		return false
	case claimed != nil && claimed.round > h.Round:
		c.broke(Proof, "%v is bound in round %d by the proof of round %d", q, claimed.round, h.Round)
	case claimed == nil && h.Round < q.sent.MinRound:
		c.broke(Proof, "%v asked for round %d, and got %d", q, q.sent.MinRound, h.Round)
	}
	if q.result.Proof != nil {
		shown, err := verifyState(h.Root, h.Round, q.sent.StateID, q.result.Proof)
		if err != nil {
			c.broke(Proof, "%v, as of round %d: %v", q, h.Round, err)
		} else if (shown == nil) != (claimed == nil) || shown != nil && *shown != *claimed {
			c.broke(Proof, "%v is %s, which is not what its proof shows", q, q.result.Outcome)
		}
	}
	return true
}

func (c *Checker) judgeSpend(q *request) {
	s, r := q.spend(), q.result
	valid := c.options.TrustFresh && q.sent.Kind == "fresh" || s.valid(c.network.ID)
	turnedAway := r.Outcome == refused
	switch {
	case s.stateID() != q.sent.StateID:
		c.broke(Verdict, "%v is a spend of another state", q)
	case !valid && (q.accepted != nil || q.toldOfExpiry() || !turnedAway && r.Outcome != unknown && r.Outcome != unfinished):
		c.broke(Unsigned, "%v is forged, and was taken", q)
	case valid && r.Refusal == "invalid":
		c.broke(Verdict, "%v is valid, and was refused as invalid", q)
	case r.Refusal == "too late" && s.lastRound() == noLastRound:
		c.broke(Verdict, "%v has no last round, and was refused as too late", q)
	case q.accepted != nil && q.accepted.Deadline > s.lastRound():
		c.broke(LastRound, "%v was given deadline %d, after its last round %d", q, q.accepted.Deadline, s.lastRound())
	case turnedAway && q.accepted != nil:
		c.broke(Verdict, "%v was accepted, and then said to have logged nothing", q)
	case r.Outcome == certified && r.Payload != s.payload(), r.Outcome == conflict && r.Payload == s.payload(),
		r.Outcome == spent, r.Outcome == unspent:
		c.broke(Verdict, "%v with payload %v is %s, bound to %v", q, s.payload(), r.Outcome, r.Payload)
	case r.Outcome == expired && r.Unproven:
		c.broke(FalseExpiry, "%v is called expired with no proof", q)
	case q.toldOfExpiry() && (q.evidence == nil || q.accepted != nil && q.evidence.Round < q.accepted.Deadline):
		c.broke(FalseExpiry, "%v expired before its deadline", q)
	case r.Outcome == expired && q.evidence.Round < s.lastRound() && q.evidence.Time*1000 < q.sent.At-c.options.ClockSkew.Microseconds():
		c.broke(FalseExpiry, "%v is called expired by round %d, which closed before it was sent", q, q.evidence.Round)
	}
	o, died := offer{payload: s.payload(), lastRound: s.lastRound()}, false
	if r.Outcome == expired && q.evidence != nil {
		o.expiredBy, died = q.evidence.Round, q.evidence.Round >= s.lastRound()
	}
	if valid && (turnedAway || r.Outcome == expired && !died) {
		c.noteDenial(q)
	}
	// A state that was bound later is another signature's doing, if anyone's.
	itsOwn := r.Outcome == certified && r.Payload == s.payload() && r.Round <= s.lastRound()
	c.noteSpend(q.sent.StateID, o, valid && !turnedAway, itsOwn)
	if a := q.accepted; itsOwn && a != nil && r.Round <= a.Deadline && c.options.logEnd(a.Shard, q.sent.At) == math.MaxInt64 {
		c.noteHonoured(q.sent.StateID, a.At)
	}
}

// tally records what requests say about the logs, the clocks and the totals.
func (c *Checker) tally(requests []*request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, q := range requests {
		if q.evidence != nil {
			keepEarliest(c.seenAt, q.evidence.Round, q.result.At)
		}
		if q.result.Proof != nil {
			c.report.Proofs++
		}
		if !q.isSpend() {
			c.report.Lookups++
			continue
		}
		c.report.Spends++
		c.report.Outcomes[q.result.Outcome]++
		if q.sent.Kind == "abandoned" && q.result.Outcome == unknown {
			c.report.HungUp++
		}
		if q.toldOfExpiry() {
			c.report.Expiries++
		}
		if last := q.spend().lastRound(); last != noLastRound {
			c.report.Limited++
			if q.result.Refusal == "too late" {
				keepEarliest(c.log.tooLateAt, last, q.result.At)
			}
		}
		if q.accepted != nil {
			c.report.Accepted++
			c.noteAcceptance(q)
		}
	}
}
