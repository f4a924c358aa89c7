package client

import (
	"errors"
	"fmt"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// ErrBadAnswer means that a gateway's answer failed verification, and that no
// other gateway gave a good one in time.
var ErrBadAnswer = errors.New("a gateway's answer does not verify")

// Outcome is what became of a request.
type Outcome uint8

// The outcomes. Neither Refused nor Expired cancels a signature, unless the result
// is Dead: whoever holds the spend can send it again.
const (
	Unknown   Outcome = iota // the spend may have been logged; send the same one again
	Accepted                 // interim: stored, and to be certified or expired by its Deadline
	Certified                // the state is bound to this spend's payload
	Conflict                 // the state is bound to another payload
	Expired                  // the state was proved unspent at the Deadline round or later, and no try of the wallet's can still be logged
	Refused                  // by the gateways' word and the wallet's record, the spend is neither logged nor certified
	Spent                    // of a lookup
	Unspent                  // of a lookup, as of AsOfRound
)

func (o Outcome) String() string {
	return nameOf(o, "unknown", "accepted", "certified", "conflict", "expired", "refused", "spent", "unspent")
}

// Refusal is why a request was Refused.
type Refusal uint8

// The refusals.
const (
	Invalid      = Refusal(pb.Refusal_REFUSAL_INVALID)      // forged, malformed or for another network
	Overloaded   = Refusal(pb.Refusal_REFUSAL_OVERLOADED)   // more is offered than can be certified in time
	Full         = Refusal(pb.Refusal_REFUSAL_FULL)         // the shard is out of memory or disk
	NoQuorum     = Refusal(pb.Refusal_REFUSAL_NO_QUORUM)    // rounds are paused, or the shard is down
	Unauthorized = Refusal(pb.Refusal_REFUSAL_UNAUTHORIZED) // a valid access token is needed
	RateLimited  = Refusal(pb.Refusal_REFUSAL_RATE_LIMITED) // over the caller's rate or quota
	TooLate      = Refusal(pb.Refusal_REFUSAL_TOO_LATE)     // its last round is under ten rounds away
	// Unreachable is the client's own: it reached no gateway, so this request never left.
	Unreachable = TooLate + 1
	// otherRefusal stands for any that a gateway gives and this client does not know.
	otherRefusal = Unreachable + 1
)

func (r Refusal) String() string {
	return nameOf(r, "", "invalid", "overloaded", "full", "no quorum", "unauthorized", "rate limited", "too late", "unreachable", "other")
}

func nameOf[T ~uint8](value T, names ...string) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprint(uint8(value))
}

// Result is the answer to a spend or a lookup.
type Result struct {
	Tag     uint64 // the caller's, on a stream
	Outcome Outcome
	StateID proof.Hash

	// The binding, for Certified, Conflict and Spent.
	Payload proof.Hash
	Round   uint64

	// The evidence: a state proof against the checkpoint of round AsOfRound.
	AsOfRound  uint64
	Proof      []byte
	Checkpoint *proof.Checkpoint

	// Where the spend was first accepted, whatever the outcome. Deadline is zero if it never was.
	Shard    uint16
	Position proof.Position
	Deadline uint64

	// Pending, with Unspent, says that a spend of the state is waiting for its round.
	// It is only the gateway's word, and false promises nothing.
	Pending bool

	// Unproven marks an Unknown whose gateway says that the spend missed its deadline, but cannot
	// prove it, as while the shard is down, or of which another try may yet be logged. Only the latter has a Proof. Send the spend again.
	Unproven bool
	// Dead says that the proof is from the spend's last round or later. This signature can never be certified, and the
	// proof shows that to anyone. The outcome is Expired, or Unknown if the wallet may have sent another signature.
	Dead bool
	// Revived marks a Certified or Conflict that came after a proof that the spend had missed its deadline.
	// Another try got the state spent before that expiry could be confirmed.
	Revived bool

	// For Refused and Unknown. Reason is for a person, and may be the gateway's text.
	// An Unknown has a Refusal if its last try was refused. After Unauthorized, get a new token before you send it again.
	Refusal    Refusal
	Reason     string
	RetryAfter time.Duration
	// HeldBack, with Overloaded, says that the client did not send this request, as its gateways
	// had lately said that they were busy. No gateway counts it as a refusal.
	HeldBack bool
	// Err wraps ErrBadAnswer if the outcome is Unknown after an answer that failed verification.
	// It is a *ForkError if the answer was from another chain.
	Err error
}
