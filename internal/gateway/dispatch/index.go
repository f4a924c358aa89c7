package dispatch

import (
	"hash/maphash"

	"keelstone.example/keelstone/internal/sys/prefetch"
	"keelstone.example/keelstone/proof"
)

// index finds a slot of the table by its request's state. Every spend is looked for, added and removed
// once, long apart. Go's map would wait for memory twice each time, and cannot be prefetched.
type index struct {
	seed    maphash.Seed // so that nobody can choose states that collide
	entries []indexEntry // a power of two of them, at most half in use, probed in order
	count   int
}

type indexEntry struct {
	hash uint32 // never zero while it is in use
	slot uint32
}

func newIndex() index { return index{seed: maphash.MakeSeed(), entries: make([]indexEntry, 64)} }

func (x *index) hash(id *proof.Hash) uint32 { return uint32(maphash.Bytes(x.seed, id[:])) | 1<<31 }

func (x *index) wrap(place uint32) uint32 { return place & uint32(len(x.entries)-1) }

func (x *index) prefetch(id *proof.Hash) { prefetch.Of(&x.entries[x.wrap(x.hash(id))]) }

// first returns the spend that others of its state may join, or nil.
func (t *table) first(id *proof.Hash) *request {
	x, hash := &t.firsts, t.firsts.hash(id)
	for at := x.wrap(hash); x.entries[at].hash != 0; at = x.wrap(at + 1) {
		if e := x.entries[at]; e.hash == hash && t.at(e.slot).ID == *id {
			return t.at(e.slot)
		}
	}
	return nil
}

// addFirst takes a request whose state has no first.
func (t *table) addFirst(r *request) {
	x := &t.firsts
	if x.count++; 2*x.count > len(x.entries) {
		old := x.entries
		x.entries = make([]indexEntry, 2*len(old))
		for _, e := range old {
			if e.hash != 0 {
				x.insert(e)
			}
		}
	}
	x.insert(indexEntry{x.hash(&r.ID), r.slot})
	r.isFirst = true
}

func (x *index) insert(e indexEntry) {
	at := x.wrap(e.hash)
	for x.entries[at].hash != 0 {
		at = x.wrap(at + 1)
	}
	x.entries[at] = e
}

// removeFirst undoes addFirst.
func (t *table) removeFirst(r *request) {
	x := &t.firsts
	mine := indexEntry{x.hash(&r.ID), r.slot}
	hole := x.wrap(mine.hash)
	for x.entries[hole] != mine {
		hole = x.wrap(hole + 1)
	}
	// A later entry moves back if the search for it would now stop at the hole.
	for at := x.wrap(hole + 1); x.entries[at].hash != 0; at = x.wrap(at + 1) {
		if x.wrap(at-x.entries[at].hash) >= x.wrap(at-hole) {
			x.entries[hole], hole = x.entries[at], at
		}
	}
	x.entries[hole], r.isFirst = indexEntry{}, false
	x.count--
}
