package ballot

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

func init() {
	wire.Register[Renew]()
	wire.Register[Renewed]()
	wire.Register[Vacant]()
}

// A seat leases itself to the first sequencer that it heeds, and ignores others while that one renews
// the lease. Safety does not rest on this. It only keeps candidates from outbidding each other for ever.
const (
	// RenewEvery is how often a sequencer renews, and a seat with no sequencer says so.
	RenewEvery = 100 * time.Millisecond
	// LeaseTime is how long a renewal lasts. Two in a row may be lost.
	LeaseTime = 400 * time.Millisecond
	// VacantFor is how long a lease that has run out, or been yielded, stays vacant. Every candidate has its turn
	// in that time, which the late renewals of a sequencer that has turned slow would otherwise cut short.
	VacantFor = 2 * time.Second
)

// Renew is a sequencer's heartbeat. The answer is Renewed.
type Renew struct {
	// Yields ends the lease, as another candidate may do better. The sender works on until one takes over.
	Yields bool `cbor:",omitempty"`
	// Unreached lists the shards of which most replicas do not answer the sender.
	Unreached []uint16 `cbor:",omitempty"`
	// Isolated lists the shards that three seats have Missed. They are down, so no seat is unready on their account.
	Isolated []uint16 `cbor:",omitempty"`
	// Unheard are the seats that do not answer the sender. They are not ready.
	Unheard Seats `cbor:",omitempty"`
}

// Renewed answers a Renew.
type Renewed struct {
	// Taken says that another sequencer has the seat's lease.
	Taken bool `cbor:",omitempty"`
	// Marking lists those of the Unreached shards whose leaders the seat hears.
	Marking []uint16 `cbor:",omitempty"`
	// Missed lists the shards of which the seat hears no replica.
	Missed []uint16 `cbor:",omitempty"`
}

// Vacant tells the candidates that nobody has the seat's lease. It is a pre-vote that nobody has to ask
// for: a candidate opens a ballot only once five seats say so.
type Vacant struct {
	Term uint64 // of the seat's promise
}
