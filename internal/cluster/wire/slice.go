package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Ahead]()
	Register[SliceRequest]()
	Register[SliceReady]()
	Register[SlicePart]()
	Register[SliceBuilding]()
	Register[SliceNeed]()
	Register[StepDone]()
	Register[Echo]()
}

// Bounds on log entries and slices.
const (
	MaxEntrySpends  = 4096    // spends in one log entry, Submit or Ahead
	MaxSliceEntries = 1 << 16 // log entries between two cuts
)

// Ahead streams the spends of one marked log entry to the certifiers, so that
// their signatures are checked before the round closes. It binds nothing. The
// shard is the sender's. Data holds whole spends.
type Ahead struct {
	Index uint64
	Bulk
}

// Step is what a shard needs to know of a round to stand on it.
type Step struct {
	Round uint64
	Cut   proof.Cut
}

// SliceRequest closes a round: the sequencer asks a shard for its slice.
// Repeating a request gets the same slice. One that ranks below the newest
// seen, by (Ballot, Round), is ignored.
type SliceRequest struct {
	Ballot proof.Ballot
	Round  uint64
	// Steps runs from the sequencer's newest certified round to Round-1.
	Steps     []Step
	MaxSpends int
	// Patient says that the shard has been late, and now has time for its whole backlog.
	Patient bool
	// Straggling makes this a notice, and no request: the round is kept waiting for
	// certifiers that lack the slice, which others have long had.
	Straggling bool
}

// SliceBuilding acknowledges a SliceRequest at once, so that the sequencer can
// tell a slow shard from a dead one.
type SliceBuilding struct {
	Ballot proof.Ballot
	Round  uint64
	// Overloaded says that the leader is turning spends away. If it is late, it
	// sends less next time, and a longer wait would only hold up the others.
	Overloaded bool
}

// Split hands the subtrees from First to the end of a shard's range to a new shard.
type Split struct {
	Shard uint16
	First uint8
}

// SliceReady answers a SliceRequest. A slice that changes no root has no
// parts, and no certifier needs to hold it.
type SliceReady struct {
	Ballot   proof.Ballot
	Round    uint64
	Cut      proof.Position
	Roots    []proof.Hash // the new root of each subtree in the shard's range
	Inserted uint64
	Split    *Split
}

// SlicePart is one part of a slice. A slice is built in steps, most of them while
// its round is open, and the parts of each step cover First..Last exactly. Data
// is the step's witness for PartFirst..PartLast.
type SlicePart struct {
	Round               uint64
	Build               uint64 // random; tells attempts at one round apart
	Step                uint8
	More                bool // another step follows
	Paced               bool `cbor:"-"` // the leader's own note that it waits for this step's StepDone
	First, Last         uint8
	PartFirst, PartLast uint8
	// Refs names the part's new leaves, in ID order. See AppendRef.
	Base uint64
	Refs []byte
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

// StepDone tells a leader that a certifier has checked a step, or has received
// it and no longer needs to. It only paces the leader.
type StepDone struct {
	Build uint64
	Step  uint8
}

// Echo is sent straight back by a certifier, to show a leader how far away it is.
type Echo struct{ Nonce uint64 }

// SliceNeed asks a shard's leader to send again what a certifier lacks.
type SliceNeed struct {
	Entries []uint64 // log indexes, answered with Ahead
	Round   uint64   // if not zero, answered with every part of that round's slice
}

// SliceName names the change that a round makes to subtrees first..last.
func SliceName(round uint64, first, last uint8, oldRoots, newRoots []proof.Hash) proof.Hash {
	h := sha256.New()
	h.Write(append(binary.BigEndian.AppendUint64([]byte("keelstone/v1/slice"), round), first, last))
	for _, roots := range [][]proof.Hash{oldRoots, newRoots} {
		for i := range roots {
			h.Write(roots[i][:])
		}
	}
	return proof.Hash(h.Sum(nil))
}
