package dispatch

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/gateway/fair"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// Order is what a client asked for.
type Order struct {
	Lookup    bool
	Spend     proof.SignedSpend // unless it is a lookup
	ID        proof.Hash
	MinRound  uint64      // of a lookup
	Nonce     proof.Nonce // of a lookup that wants its confirmation
	AtOnce    bool        // a lookup does not wait for the proof of a pending spend
	Prompt    bool        // a spend's client waits only for its acceptance, so it waits for no beat
	Called    bool        // a phone has waited for its turn, and that has come
	ClientTag uint64      // comes back with each reply
	Born      Instant
	// The intake sets the rest.
	Asker passes.Asker
	Place fair.Place
}

// Question is what the order needs a pass for, if there is no room for it.
func (o *Order) Question() passes.Question {
	return passes.Question{State: passes.KeyOf(&o.ID), Asker: o.Asker}
}

// Acceptance is a spend's place in a shard's log. Deadline is zero if it has none.
type Acceptance struct {
	Shard uint16
	// onlyMarked says that the leader has not accepted it yet, so no client may be told of the place without a proof.
	onlyMarked bool
	Position   proof.Position
	Deadline   uint64
}

// Encode fills and returns into, or returns nil if the spend has no place.
func (a Acceptance) Encode(into *pb.Acceptance) *pb.Acceptance {
	if a.Deadline == 0 {
		return nil
	}
	into.Shard, into.Term, into.Index, into.Deadline = uint32(a.Shard), a.Position.Term, a.Position.Index, a.Deadline
	return into
}

// Reply is an outcome, as a Sink gets it.
type Reply struct {
	ID       proof.Hash // of the state; set in a final reply
	Lookup   bool       // it answers one; set in a final reply
	Outcome  pb.Outcome
	Accepted Acceptance
	Evidence *netview.Round
	Proof    []byte
	Pending  bool // the proof shows a lookup's state unspent, and a spend of it awaits its round
	// Confirmation shows that the proof is current, if the state is unspent and the lookup has a nonce. NoncePath leads to its root.
	Confirmation *fresh.Confirmation
	NoncePath    []byte
	Failure      *pb.Failure // shared, and never modified
	// Dead marks the expiry of a spend that came after its last round, which is no fault of the network's.
	Dead bool

	read logRead // of a lookup's proof
}

// WithLateVotes gives a lookup's answer all the votes that have come for its round.
// It leaves any other reply as it is.
func (r Reply) WithLateVotes() Reply {
	if r.Outcome == pb.Outcome_OUTCOME_PROOF && r.Evidence != nil {
		r.Evidence = r.Evidence.Fullest()
	}
	return r
}

// WithFiveVotes leaves out the votes that an answer can do without.
func (r Reply) WithFiveVotes() Reply {
	if r.Evidence != nil {
		r.Evidence = r.Evidence.Lean()
	}
	return r
}

// Sink is where a request's replies go: a stream, or a single call.
type Sink interface {
	// Deliver never blocks. The reply may wait for up to hold to share a write.
	Deliver(clientTag uint64, r Reply, now Instant, hold time.Duration)
	// Gone reports that nobody is listening any more.
	Gone() bool
	// Withhold says why the client may not have this answer to its lookup, or returns nil.
	Withhold(id proof.Hash, stateProof []byte, now Instant) *pb.Failure
}

// request is a pending order. It holds no pointers, so the collector skips the table.
type request struct {
	Order
	state     state
	standing  standing
	gathering gathering
	tracing   tracing
	try       uint8 // tells its present try from earlier ones; probeTry until the first
	isFirst   bool  // Dispatcher.first names it
	// A lookup is enrolled in polls, and its proof held, until one confirms that its MinRound, or any later round, will do.
	enrolled, held, confirmed bool
	wasMarked                 bool // a leader has said so of one of its own tries
	askedFollower             bool // see leaderless.go
	// unanswered has a bit for each try until the shard says that it logged nothing of it.
	unanswered uint32

	slot   uint32
	table  uint32 // the dispatcher's number
	serial uint32 // tells it from the slot's earlier requests

	place        Acceptance    // if its state is logged
	decidedAt    Instant       // when it became decided, or a lateRetry
	decidedIn    uint64        // the round that has its outcome, if it is decided
	probedAt     Instant       // when a replica that had that round was first asked, or zero
	carriedAt    Instant       // since when its proof has been due from the seats, or zero
	askSeatsAt   Instant       // when they may next be asked for it
	askedSeatsIn uint64        // the round in which they last were
	seatsAsked   uint8         // and how often
	askedFrom    uint16        // how far down the tree they have got with it
	askedRoot    [8]byte       // the start of the subtree root that it has been due for
	overdue      bool          // its shard is no longer waited for
	minIndex     uint64        // how far a replica must have read the log to answer a lookup, if one has fallen short
	minCarried   uint64        // and the round that a carried proof must have reached
	askedRound   uint64        // the MinRound that its caller gave
	early        time.Duration // how long a lookup has waited for its MinRound, or been held

	// toLeader is a spend's present try, and toReader a lookup's or a probe. An accepted
	// spend may have both open: the leader that accepted it still owes the proof.
	toLeader, toReader sent
	awaited            uint64 // the round at which it needs attention, or noRound
	// The path in whose queue it waits, if any; and the path and count of its last try or probe.
	waitingOn, pushedOn uint32
	pushedAs            uint64

	// A spend and the requests that have joined it make a ring of slots.
	before, after uint32
	wantedAt      Instant // when it, or the latest to join it, arrived
}

// sent is the last message of one kind that a request went out in.
type sent struct {
	open bool   // its answer is still awaited
	path uint32 // of the leader's pipe, or of the reader
	at   Instant
}

func tryBit(try uint8) uint32 { return 1 << (try % 32) }

// nextTry starts a try.
func (r *request) nextTry() {
	r.try = max(r.try+1, probeTry+1)
	if r.unanswered&tryBit(r.try) != 0 {
		r.apply(onDoubt) // the two could not be told apart
	}
	r.unanswered |= tryBit(r.try)
}

// tried reports that r has been sent to a shard.
func (r *request) tried() bool { return r.try != probeTry }

// probeTry marks the lookup that asks what became of an accepted spend.
const probeTry = 0

// tag names a try to the shards: serial(32) try(8) table(2) slot(22).
func (r *request) tag(try uint8) uint64 {
	return uint64(r.serial)<<32 | uint64(try)<<tryShift | uint64(r.table)<<slotBits | uint64(r.slot)
}

// MaxDispatchers is how many dispatchers a tag can tell apart.
const MaxDispatchers = 1 << (tryShift - slotBits)

func tableOf(tag uint64) uint32 { return uint32(tag) >> slotBits % MaxDispatchers }

const (
	slotBits = 22
	tryShift = 24
)
