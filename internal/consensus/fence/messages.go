package fence

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Ask asks a certifier to grant a claim. The answer is Granted or Refused.
type Ask struct{ Claim Claim }

// Granted answers the Ask of Claim. Mark is the signed form of Grant.Mark.
type Granted struct {
	Claim      Claim
	Grant      Grant
	Mark       Mark
	Generation uint64 `cbor:",omitempty"`
}

// Note asks a certifier to note a mark. It carries the leader's claim for a
// certifier that missed the election. The answer is Noted, Heard or Refused.
type Note struct {
	_     struct{} `cbor:",toarray"`
	Claim Claim
	Mark  Mark
	Acks  []Ack
	Sent  time.Duration // by the leader's own clock
	// KnowsDues is false until a new leader has read its log.
	KnowsDues bool
	Dues      Dues
	Chain     Chain  // that leads to the mark from the seat's last
	Proof     *Proof // of a tip in that chain, for a seat whose last may be before it
}

// Noted answers a Note, and echoes its time. It names the seat's last mark of that term, which is the Note's or a later one.
type Noted struct {
	_          struct{} `cbor:",toarray"`
	Term       uint64
	Index      uint64
	Sent       time.Duration
	Generation uint64
	Signature  Signature     // see SeatNote
	Warrant    *wire.Warrant // the same
}

// Heard answers a Note that a certifier may not note yet, or that does not follow its last. It says only that the
// certifier will agree to no restart of the shard for the Silence.
type Heard struct {
	_          struct{} `cbor:",toarray"`
	Term       uint64
	Sent       time.Duration
	Generation uint64
}

// Refused answers an Ask or a Note with the claim that beat it.
type Refused struct{ By Claim }

// Ping asks whether a certifier is within reach and taking claims. It changes nothing.
type Ping struct{ Nonce uint64 }

// Pong answers a Ping.
type Pong struct{ Nonce uint64 }

// TailRequest asks a replica where its log ends, for a registry that is in doubt.
type TailRequest struct {
	Nonce uint64
	Sent  time.Duration // by the certifier's own clock
}

// Tail answers a TailRequest, and echoes its fields.
type Tail struct {
	_       struct{} `cbor:",toarray"`
	Nonce   uint64
	Sent    time.Duration
	Process uint64 // the Nonce of the replica's claims
	Term    uint64 // the highest that the replica has entered, or is claiming
	Last    proof.Position
}

// Unopened answers a TailRequest for a replica that runs, and waits at its start.
type Unopened struct{}

func init() {
	wire.Register[TailRequest]()
	wire.Register[Tail]()
	wire.Register[Unopened]()
	wire.Register[Ask]()
	wire.Register[Granted]()
	wire.Register[Note]()
	wire.Register[Noted]()
	wire.Register[Proof]()
	wire.Register[Heard]()
	wire.Register[Refused]()
	wire.Register[Ping]()
	wire.Register[Pong]()
}
