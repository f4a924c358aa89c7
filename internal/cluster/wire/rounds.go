package wire

import (
	"crypto/ed25519"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Certified]()
	Register[LateVotes]()
	Register[LatestRequest]()
	Register[Latest]()
	Register[Poll]()
	Register[PollAnswer]()
	Register[RoundsRequest]()
	Register[Rounds]()
	Register[Recent]()
	Register[ConsistencyRequest]()
	Register[Consistency]()
	Register[AuditRequest]()
	Register[AuditPage]()
}

// MaxRounds bounds the rounds in one Rounds message.
const MaxRounds = 128

// Certified announces a round. Receivers verify it.
type Certified struct {
	Round chain.Round
}

// LateVotes gives gateways a round that was announced, with more than its first five votes.
type LateVotes struct {
	Checkpoint proof.Checkpoint
}

// LatestRequest asks a certifier or a replica for its newest certified round.
type LatestRequest struct {
	ID uint64
}

// Latest answers a LatestRequest, with the handovers that lead to its epoch.
type Latest struct {
	ID        uint64
	Round     chain.Round
	Handovers []proof.Handover
}

// Poll asks a certifier or a replica for the number of its newest certified round.
type Poll struct {
	Asked time.Duration // by the asker's clock
	// Root, if set, is that of the nonces of waiting lookups. A certifier signs its answer to those.
	Root proof.Hash `cbor:",omitzero"`
	// Shards are those of the lookups' states. A certifier names their extents in their place.
	Shards []uint16 `cbor:",omitempty"`
}

// DeadlineRounds is the promise: certified or expired within ten rounds. A leader counts them from its newest certified round.
const DeadlineRounds = 10

// Extent is how far a certifier knows a shard to have accepted spends. Five seats note a spend's mark and its
// deadline before it is accepted. So among any five answers, one covers every spend that was accepted before the poll.
type Extent struct {
	_     struct{} `cbor:",toarray"`
	Index uint64   // of the highest mark
	// LastDue is the latest deadline of any entry up to there. That round decides them all.
	LastDue uint64
}

// Undecided returns the index of the last entry that a round may have left undecided, or zero.
func (e Extent) Undecided(round uint64) uint64 {
	if e.LastDue <= round {
		return 0
	}
	return e.Index
}

// PollAnswer repeats its Poll, so the asker knows how old it is at most, however slow the link.
type PollAnswer struct {
	Poll
	Round uint64
	// Unsure is a certifier's lock: the newest round that may have been certified without its hearing of it.
	Unsure uint64 `cbor:",omitempty"`
	// Signature, if set, is a certifier's over the proof.ConfirmMessage of Epoch, Highest, and Root in this Generation.
	Epoch      uint32          `cbor:",omitempty"`
	Generation uint64          `cbor:",omitempty"`
	Signature  proof.Signature `cbor:",omitzero"`
	// Extents comes with a signature, which does not cover it. It has one for each of the poll's Shards.
	Extents []Extent `cbor:",omitempty"`
	// Pace comes with a signature that an agent has made. It is how far apart the seat wants the polls that it must sign.
	Pace time.Duration `cbor:",omitempty"`
	// ToCutOff is set by a leader that keeps beats: the time from the poll's arrival to its next cut-off. See package beat.
	ToCutOff time.Duration `cbor:",omitempty"`
}

// Highest returns the round after which a certifier rules out all others.
func (a *PollAnswer) Highest() uint64 { return max(a.Round, a.Unsure) }

// Sign makes the answer a statement of the seat with this key, in the answer's epoch.
func (a *PollAnswer) Sign(network proof.Hash, key ed25519.PrivateKey) {
	a.Signature = signing.Sign(key, a.Statement(network))
}

// Statement is what Signature covers.
func (a *PollAnswer) Statement(network proof.Hash) []byte {
	return proof.ConfirmMessage(network, a.Epoch, proof.RootInGeneration(a.Root, a.Generation), a.Highest())
}

// AnyRound is the PollAnswer.Unsure of a certifier that can rule out no round.
const AnyRound = ^uint64(0)

// RoundsRequest asks any replica for up to Count certified rounds, starting at From.
type RoundsRequest struct {
	ID    uint64
	From  uint64
	Count int
	// Top, if set, asks for only their headers, and for a Tie to this round.
	Top uint64 `cbor:",omitempty"`
}

// Rounds answers a RoundsRequest with consecutive rounds, as many as the replica has.
type Rounds struct {
	ID     uint64
	Rounds RoundList
	Latest uint64
	// Tie leads from the last of Rounds to round Latest, if its own votes would not be believed.
	Tie *proof.Consistency `cbor:",omitempty"`
	// Headers stands in for Rounds if the request has a Top.
	Headers []proof.Header `cbor:",omitempty"`
}

// MaxRecent bounds the rounds in one Recent message.
const MaxRecent = 64

// Recent is a certifier's answer to a RoundsRequest. It has only the newest rounds, and may have missed some.
type Recent struct {
	Rounds []chain.Round
	// Tie leads from the last of Rounds to the certifier's newest, if that is later and it has those between.
	Tie *proof.Consistency `cbor:",omitempty"`
}

// ConsistencyRequest asks any replica for the short proof between two rounds.
type ConsistencyRequest struct {
	ID       uint64
	From, To uint64
}

// Consistency answers a ConsistencyRequest. If Error is set, another replica may do better.
type Consistency struct {
	ID    uint64
	Proof proof.Consistency
	// Tie leads from the proof's later round to the replica's newest, if its own votes would not be believed.
	Tie   *proof.Consistency `cbor:",omitempty"`
	Error string
}

// AuditRequest asks a replica for one page of the witness from round From to
// round To, starting at the ID Start, which its shard must own. The page stays
// within that subtree, so that the next can be asked for without waiting.
type AuditRequest struct {
	ID       uint64
	From, To uint64
	Start    proof.Hash
}

// AuditPage answers an AuditRequest. The audit goes on at Next, unless it is
// Done. If Error is set, another replica or a later try may do better.
type AuditPage struct {
	ID    uint64
	Next  proof.Hash
	Done  bool
	Error string
	Busy  bool // the error will pass as soon as another scan ends
	Bulk
}
