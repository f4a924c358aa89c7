package dispatch

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Order is what a client asked for.
type Order struct {
	Lookup    bool
	Spend     proof.SignedSpend // unless it is a lookup
	ID        proof.Hash
	MinRound  uint64 // of a lookup
	ClientTag uint64 // comes back with each reply
	Born      Instant
}

// Acceptance is a spend's place in a shard's log. Deadline is zero if it has none.
type Acceptance struct {
	Shard    uint16
	Position proof.Position
	Deadline uint64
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
	Outcome  pb.Outcome
	Accepted Acceptance
	Evidence *Round
	Proof    []byte
	Failure  *pb.Failure // shared, and never modified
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
	accepted Acceptance
	slot     uint32
	table    uint32 // the dispatcher's number
	serial   uint32 // tells it from the slot's earlier requests
	try      uint8  // tells its present try from earlier ones; never probeTry

	path   uint32 // the pipe.path that the present try took; zero if that try is over
	sentAt Instant
	// The path in whose queue it waits, if any; and the path and count of its last try or probe.
	waitingOn, pushedOn uint32
	pushedAs            uint64
	// untold has a bit for each try until the shard says that it logged nothing of it.
	untold uint32
	// doubt is set once no such word can show that the spend is not logged.
	doubt bool
	// settledAt is when a certified round first decided an accepted spend.
	settledAt, probedAt Instant
}

func tryBit(try uint8) uint32 { return 1 << (try % 32) }

// nextTry starts a try.
func (r *request) nextTry() {
	r.try = max(r.try+1, probeTry+1)
	r.doubt = r.doubt || r.untold&tryBit(r.try) != 0 // the two could not be told apart
	r.untold |= tryBit(r.try)
}

func (r *request) maybeLogged() bool { return r.doubt || r.untold != 0 }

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
	pageSize = 1 << 12
)

// table holds the pending requests. It grows a page at a time. The host bounds it.
type table struct {
	number uint32
	pages  []*[pageSize]request
	// By slot. A free slot has no sink, and is due never.
	sinks []Sink
	due   []Instant // when the request next needs attention
	free  []uint32
	// serial starts anywhere, so that answers owed to this gateway's previous run match nothing.
	serial uint32
}

func (t *table) at(slot uint32) *request { return &t.pages[slot/pageSize][slot%pageSize] }

func (t *table) add(o *Order, to Sink) *request {
	if len(t.free) == 0 {
		if len(t.sinks)%pageSize == 0 {
			t.pages = append(t.pages, new([pageSize]request))
		}
		t.free = append(t.free, uint32(len(t.sinks)))
		t.sinks, t.due = append(t.sinks, nil), append(t.due, never)
	}
	slot := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	t.serial++
	r := t.at(slot)
	*r = request{Order: *o, slot: slot, table: t.number, serial: t.serial}
	t.sinks[slot] = to
	return r
}

// find returns the pending request that a tag names, or nil, and which of its tries.
func (t *table) find(tag uint64) (r *request, try uint8) {
	slot := uint32(tag) % (1 << slotBits)
	if tableOf(tag) != t.number || int(slot) >= len(t.sinks) || t.sinks[slot] == nil || t.at(slot).serial != uint32(tag>>32) {
		return nil, 0
	}
	return t.at(slot), uint8(tag >> tryShift)
}

func (t *table) remove(r *request) {
	t.sinks[r.slot], t.due[r.slot] = nil, never
	t.free = append(t.free, r.slot)
}
