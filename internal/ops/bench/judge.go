package bench

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// expectation is what bench remembers of a request until its answer.
type expectation struct {
	kind     kind
	phone    bool
	replay   bool          // a retry of a spend that is old by now
	accepted bool          // of an unruly request: its client had heard that the spend was accepted
	subtree  uint8         // of a fresh spend: the first byte of its ID
	at       time.Duration // when it was due, from the start of the run
	serial   uint64        // names it in the history
	contest  *contest      // set if the state is spent more than once
	carried  *Tally        // of a phone's fresh spend that has ended: the one for its carrier
	// The binding that a recent or old lookup must show.
	payload proof.Hash
	round   uint64
}

// contest is a state that is retried, raced for, polled or replayed.
type contest struct {
	payloads []proof.Hash // all that were signed for it; fixed before the first is sent
	accepted atomic.Bool  // a stream has said so
	sentAt   atomic.Int64 // when an unruly client first sent it, or never while that waits for its turn
	refused  atomic.Bool  // its fresh spend was, and no retry has been certified since

	mu      sync.Mutex
	payload proof.Hash
	round   uint64 // of the first proof; 0 until then
	unspent uint64 // the latest round as of which a lookup showed it unspent
}

// fault says what is wrong with a verified answer, given what was sent and
// what earlier answers said. It is empty if nothing is. before is a round that
// was certified before the run began.
func (e *expectation) fault(r *client.Result, before uint64) string {
	bound := r.Outcome == client.Certified || r.Outcome == client.Conflict || r.Outcome == client.Spent
	switch {
	case e.kind == forged:
		if bound || r.Outcome == client.Expired || r.Unproven || r.Deadline != 0 {
			return "a forged spend was taken"
		}
	case r.Outcome == client.Refused && r.Refusal == client.Invalid:
		return "a valid request was refused as invalid"
	case e.kind == polled && r.Outcome == client.Unspent:
		return e.contest.unspentFault(r.AsOfRound)
	case e.kind.isLookup() && e.kind != polled:
		return e.lookupFault(r)
	case !bound:
	case r.Round <= before:
		return "a new state is bound in a round from before the run"
	case e.contest != nil:
		return e.contest.fault(r)
	case r.Outcome == client.Conflict:
		return "a state with no rival is bound to another payload"
	}
	return ""
}

func (e *expectation) lookupFault(r *client.Result) string {
	switch spent := e.kind != lookupUnspent; {
	case r.Outcome == client.Spent && !spent:
		return "a state that nobody spent is spent"
	case r.Outcome == client.Unspent && spent:
		return "a spent state is unspent"
	case r.Outcome == client.Spent && (r.Payload != e.payload || r.Round != e.round):
		return "a lookup shows another binding than the one known"
	}
	return ""
}

func (c *contest) fault(r *client.Result) string {
	if !slices.Contains(c.payloads, r.Payload) {
		return "a state is bound to a payload that its owner never signed"
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.round == 0 {
		c.payload, c.round = r.Payload, r.Round
	}
	if c.payload != r.Payload || c.round != r.Round {
		return "one state has two bindings"
	}
	return c.orderFault()
}

func (c *contest) unspentFault(asOf uint64) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unspent = max(c.unspent, asOf)
	return c.orderFault()
}

func (c *contest) orderFault() string {
	if c.round != 0 && c.round <= c.unspent {
		return "a state is unspent as of a round that had bound it"
	}
	return ""
}

// decided reports whether any answer has shown the state's binding.
func (c *contest) decided() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.round != 0
}

// headers holds the hash of each round that an answer has come with.
type headers struct {
	mu     sync.Mutex
	hashes map[uint64]proof.Hash
}

// note calls first for a header not seen before, and then returns before any
// other call does. It reports whether the round already had another.
func (h *headers) note(c *proof.Checkpoint, first func(*proof.Checkpoint)) (forked bool) {
	hash := c.Hash()
	h.mu.Lock()
	defer h.mu.Unlock()
	known, seen := h.hashes[c.Round]
	if known != hash {
		first(c)
	}
	if !seen {
		h.hashes[c.Round] = hash
	}
	return seen && known != hash
}
