package aggregator

import (
	"encoding/binary"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// A log entry is a version, a kind and a body.
const (
	entryVersion = 1

	kindSpends = 1 // deadline round (8 bytes), then whole spends
	kindRecord = 2 // a record of the sequencer's, in shard 0
	kindSplit  = 3 // new shard (2 bytes), its first subtree (1 byte)

	spendsStart = 2 + 8
)

var errBadEntry = errors.New("the log entry is of an unknown version or kind; was it written by a newer release?")

// entry is a log entry as the replica uses it. At most one of leaves, record
// and split is set, and they never change once it is proposed.
type entry struct {
	at       proof.Position
	deadline uint64       // the last round that may take its leaves
	leaves   []proof.Leaf // one for each spend, without a round
	record   []byte
	split    *wire.Split

	// The rest is the leader's.
	data     []byte // until it is marked
	marked   func()
	costly   int      // leaves whose bucket must be read and shown
	waiters  []waiter // for its own spends and their duplicates
	rivals   []ask
	born     time.Duration
	resolved bool // certified or expired
}

// waiter is a request that shares the fate of one of an entry's spends.
type waiter struct {
	tag           uint64
	gateway, slot uint16
}

func (w waiter) origin() origin { return origin{w.tag, w.gateway} }

// takeAsks removes and returns all who wait for the entry.
func (e *entry) takeAsks() []ask {
	asks := make([]ask, 0, len(e.waiters)+len(e.rivals))
	for _, w := range e.waiters {
		leaf := &e.leaves[w.slot]
		asks = append(asks, ask{w.origin(), leaf.ID, leaf.Payload, wire.Expired})
	}
	asks = append(asks, e.rivals...)
	e.waiters, e.rivals = nil, nil
	return asks
}

// weight is what the entry costs to certify, in ordinary spends.
func (e *entry) weight() int { return len(e.leaves) + costlyWeight*e.costly }

func spendsEntry(deadline uint64, capacity int) *entry {
	data := append(make([]byte, 0, spendsStart+capacity*proof.SpendSize), entryVersion, kindSpends)
	return &entry{
		deadline: deadline, data: binary.BigEndian.AppendUint64(data, deadline),
		leaves: make([]proof.Leaf, 0, capacity), waiters: make([]waiter, 0, capacity+capacity/16),
	}
}

func recordEntry(record []byte, marked func()) *entry {
	return &entry{record: record, marked: marked, data: append([]byte{entryVersion, kindRecord}, record...)}
}

func splitEntry(split wire.Split) *entry {
	data := binary.BigEndian.AppendUint16([]byte{entryVersion, kindSplit}, split.Shard)
	return &entry{split: &split, data: append(data, split.First)}
}

// spendsOf returns the spends in an entry's data, or nil if it is of another kind.
func spendsOf(data []byte) []byte {
	if len(data) <= spendsStart || data[0] != entryVersion || data[1] != kindSpends {
		return nil
	}
	return data[spendsStart:]
}

func parseEntry(at proof.Position, data []byte) (*entry, error) {
	e := &entry{at: at}
	switch spends := spendsOf(data); {
	case len(data) == 0: // the log's own
	case spends != nil && len(spends)%proof.SpendSize == 0:
		e.deadline = binary.BigEndian.Uint64(data[2:])
		e.leaves = make([]proof.Leaf, len(spends)/proof.SpendSize)
		for i := range e.leaves {
			s := (*proof.Spend)(spends[i*proof.SpendSize:])
			e.leaves[i] = proof.Leaf{ID: s.StateID(), Payload: s.Payload()}
		}
	case len(data) > 2 && data[0] == entryVersion && data[1] == kindRecord:
		e.record = data[2:]
	case len(data) == 5 && data[0] == entryVersion && data[1] == kindSplit:
		e.split = &wire.Split{Shard: binary.BigEndian.Uint16(data[2:]), First: data[4]}
	default:
		return nil, errBadEntry
	}
	return e, nil
}
