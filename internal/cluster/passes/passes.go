// Package passes remembers recent spends in a fixed amount of memory. Each has a few passes,
// which let a question about it skip admission. A gateway keeps a table of those that it has
// admitted, and a replica one of all that its shard has accepted.
package passes

import (
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

// Each is how many passes a spend has in one table. It bounds what the spend is worth to someone who replays it.
const Each = 15

// Key stands for a state.
type Key uint64

// KeyOf takes the end of a state's ID, since a shard's IDs begin alike.
func KeyOf(id *proof.Hash) Key { return Key(binary.BigEndian.Uint64(id[proof.HashSize-8:])) }

// Table holds the passes. It is not safe for concurrent use.
type Table []row

// row fills half a cache line. Each of its spends, newest first, has a fingerprint,
// and in its last four bits the passes that are left.
type row [8]uint32

// New returns a table for about so many spends, at 4 bytes each.
func New(spends int) Table { return make(Table, spends/len(row{})) }

func (t Table) find(key Key) (r *row, fingerprint uint32) {
	return &t[uint32(key)%uint32(len(t))], uint32(key>>32) &^ Each
}

// Grant gives a spend its passes, unless it has had them.
func (t Table) Grant(key Key) {
	r, fingerprint := t.find(key)
	for _, spend := range r {
		if spend&^Each == fingerprint {
			return
		}
	}
	copy(r[1:], r[:])
	r[0] = fingerprint | Each
}

// Use takes one of a state's passes, and reports whether it had any.
func (t Table) Use(key Key) bool {
	r, fingerprint := t.find(key)
	for i, spend := range r {
		if spend&^Each == fingerprint && spend&Each > 0 {
			r[i]--
			return true
		}
	}
	return false
}
