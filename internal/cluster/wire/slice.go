package wire

import (
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Ahead]()
	Register[SlicePart]()
	Register[Attestation]()
	Register[StepQuery]()
	Register[SliceNeed]()
	Register[Forgery]()
}

// Bounds on log entries and slices.
const (
	MaxEntrySpends  = 4096    // spends in one log entry, Submit or Ahead
	MaxSliceEntries = 1 << 16 // log entries between two cuts
)

// Ahead streams the spends of one log entry to the certifiers, so that
// their signatures are checked before a step needs them. It binds nothing. The
// shard is the sender's. Data holds whole spends.
type Ahead struct {
	Index uint64
	// Term is the sender's, if the entry is not marked yet, and else zero. Another term's log may have another entry there.
	Term uint64 `cbor:",omitempty"`
	// Marked is how far the entries of that term have been marked since they were sent.
	Marked uint64  `cbor:",omitempty"`
	Xs     []byte  `cbor:",omitempty"` // see sigcheck.SpendsGivenXs
	Onward *Onward `cbor:",omitempty"`
	Bulk
}

// StepID names one step of a slice. The steps up to it are a slice too.
type StepID struct {
	Round       uint64
	Build       uint64 // tells attempts at one round apart; a leader counts up from a random start
	First, Last uint8  // the shard's range
	Step        uint8
}

// SlicePart is one part of a step. The parts of a step cover the range exactly.
// Data is the step's witness for PartFirst..PartLast.
type SlicePart struct {
	StepID
	Term                uint64 `cbor:",omitempty"` // the leader's: see Ahead
	PartFirst, PartLast uint8
	// Excused has a bit for each seat that may attest the slice before it has synced the witness. It is the same in all its parts.
	Excused uint8 `cbor:",omitempty"`
	// Plan is set if the slice may be built again in the same steps, by any leader. It is the same in all parts of all those builds.
	Plan uint64 `cbor:",omitempty"`
	// Refs names the part's new leaves, in ID order. See AppendRef.
	Base   uint64
	Refs   []byte
	Onward *Onward `cbor:",omitempty"`
	Bulk
}

// RefSize is the length of one reference in SlicePart.Refs.
const RefSize = 4

// AppendRef appends a reference to spend number slot of log entry Base+offset.
func AppendRef(refs []byte, offset, slot uint16) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(refs, offset), slot)
}

// Ref returns the log index and slot of the part's i-th new leaf.
func (p *SlicePart) Ref(i int) (index uint64, slot int) {
	r := p.Refs[i*RefSize:]
	return p.Base + uint64(binary.BigEndian.Uint16(r)), int(binary.BigEndian.Uint16(r[2:]))
}

// Attestation gives a leader one seat's signature of the attest.Fact that its
// slice has reached with this step.
type Attestation struct {
	StepID
	Signature proof.Signature
	Licence   *Licence // of the key that signed; nil if that is the seat's own
}

// StepQuery asks for an Attestation that is overdue, or of an epoch that has
// ended. A certifier that lacks some of the slice answers with a SliceNeed.
type StepQuery struct{ StepID }

// Forgery tells every replica of a shard that a slice was refused for a spend that its owner did not sign.
// It binds nothing: each checks that spend in its own log.
type Forgery struct {
	Index uint64 // of the log entry
	Slot  uint16
}

// SliceNeed asks a shard's leader to send again what a certifier lacks.
type SliceNeed struct {
	Entries []uint64 // log indexes, answered with Ahead
	From    StepID   // if not zero, answered with the parts of that step and all later ones
}
