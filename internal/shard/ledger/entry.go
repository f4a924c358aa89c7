package ledger

import (
	"encoding/binary"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// A log entry is a version, a kind and a body.
const (
	entryVersion = 1

	kindSpends = 1 // deadline round (8 bytes), then whole spends of the first version
	kindRecord = 2 // a record of the sequencer's, in shard 0
	kindSplit  = 3 // new shard (2 bytes), its first subtree (1 byte)
	kindMixed  = 4 // as kindSpends, with some of the second version

	spendsStart = 2 + 8
)

var errBadEntry = errors.New("the log entry is of an unknown version or kind; was it written by a newer release?")

// Entry is a log entry, parsed. At most one of Leaves, Record and Split is set,
// and they never change once it is proposed.
type Entry struct {
	At       proof.Position
	Deadline uint64       // the last round that may take its leaves
	Leaves   []proof.Leaf // one for each spend, without a round
	Digest   proof.Hash   // the attest.EntryDigest of its spends, once it is proposed
	Record   []byte
	Split    *wire.Split
	forged   []bool // by slot, if a check has found any: see forged.go

	// The rest is known only to the replica that proposed it.
	ProposedAt time.Duration
	costly     int    // leaves whose bucket must be read and shown
	data       []byte // until it is marked
	xs         []byte // the same: see SetXs
	onMarked   func()
}

// NewSpends returns an entry with room for so many spends.
func NewSpends(deadline uint64, capacity int) *Entry {
	data := make([]byte, 0, spendsStart+capacity*proof.MaxSpendSize)
	data = binary.BigEndian.AppendUint64(append(data, entryVersion, kindSpends), deadline)
	return &Entry{Deadline: deadline, Leaves: make([]proof.Leaf, 0, capacity), data: data}
}

// Add appends a spend of the state id. It is costly if its bucket must be read and shown.
func (e *Entry) Add(id proof.Hash, spend spendbatch.Spend, costly bool) {
	e.Leaves = append(e.Leaves, proof.Leaf{ID: id, Payload: spend.Payload()})
	e.data = append(e.data, spend...)
	if !spend.FirstVersion() {
		e.data[1] = kindMixed
	}
	if costly {
		e.costly++
	}
}

// SetXs keeps the x coordinates of the spend that was added last, if they are known, for the seats that check it.
func (e *Entry) SetXs(xs *[sigcheck.XsSize]byte) {
	if xs == nil {
		return
	}
	if e.xs == nil {
		e.xs = make([]byte, 0, cap(e.Leaves)*len(xs))
	}
	unknown := (len(e.Leaves)-1)*len(xs) - len(e.xs)
	e.xs = append(append(e.xs, make([]byte, unknown)...), xs[:]...)
}

// minXsEntry is the fewest spends whose xs are sent. They trade bytes for processor time, of
// which a shard with smaller entries has plenty, while its link may still be narrow.
const minXsEntry = 256

// Xs returns what sigcheck.SpendsGivenXs takes with Spends.
func (e *Entry) Xs() []byte {
	if len(e.Leaves) < minXsEntry {
		return nil
	}
	return e.xs
}

// NewRecord returns an entry that holds a record of the sequencer's.
func NewRecord(record []byte) *Entry {
	return &Entry{Record: record, data: append([]byte{entryVersion, kindRecord}, record...)}
}

// NewSplit returns the entry that gives the top of the shard's range away.
func NewSplit(split wire.Split) *Entry {
	data := binary.BigEndian.AppendUint16([]byte{entryVersion, kindSplit}, split.Shard)
	return &Entry{Split: &split, data: append(data, split.First)}
}

// Weight is what the entry costs to certify, in ordinary spends.
func (e *Entry) Weight() int { return len(e.Leaves) + flow.CostlyWeight*e.costly }

// Marked reports whether the entry is marked, and so can no longer be lost.
func (e *Entry) Marked() bool { return e.data == nil }

// Spends returns the signed spends of a proposal, up to the call that says it is marked.
func (e *Entry) Spends() spendbatch.Batch { return SpendsOf(e.data) }

// SpendsOf returns the spends in an entry's stored form, or nil if it is of another kind.
func SpendsOf(data []byte) spendbatch.Batch {
	if len(data) <= spendsStart || data[0] != entryVersion {
		return nil
	}
	if kind := data[1]; kind != kindSpends && kind != kindMixed {
		return nil
	}
	return data[spendsStart:]
}

// Offered returns the spends that an entry's stored form offers to a round.
func Offered(data []byte, round uint64) spendbatch.Batch {
	spends := SpendsOf(data)
	if spends == nil || deadlineOf(data) < round {
		return nil
	}
	return spends
}

// Offers reports whether the entry has spends that a round may take.
func (e *Entry) Offers(round uint64) bool { return len(e.Leaves) > 0 && e.Deadline >= round }

// ParseEntry parses an entry's stored form.
func ParseEntry(at proof.Position, data []byte) (*Entry, error) {
	e, spends := &Entry{At: at}, SpendsOf(data)
	count, whole := spends.Count()
	switch {
	case len(data) == 0: // the log's own
	case spends != nil && whole:
		e.Deadline = deadlineOf(data)
		e.Leaves = make([]proof.Leaf, count)
		ids := make([]proof.Hash, count)
		hashbatch.StateIDs(spends, ids)
		for i, s := range spends.All() {
			e.Leaves[i] = proof.Leaf{ID: ids[i], Payload: s.Payload()}
		}
		e.Digest = attest.EntryDigest(spends)
	case len(data) > 2 && data[0] == entryVersion && data[1] == kindRecord:
		e.Record = data[2:]
	case len(data) == 5 && data[0] == entryVersion && data[1] == kindSplit:
		e.Split = &wire.Split{Shard: binary.BigEndian.Uint16(data[2:]), First: data[4]}
	default:
		return nil, errBadEntry
	}
	return e, nil
}
