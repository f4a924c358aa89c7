// Package passes remembers recent spends in a fixed amount of memory. Every caller has a few passes
// for each, which let a question about it skip admission. A gateway keeps a table of those that it has
// admitted, and a replica one of all that its shard has accepted.
package passes

import (
	"encoding/binary"
	"runtime"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Each is how many passes one caller has for a spend in one table. It bounds what the spend is worth to someone who replays it.
const Each = 15

// Key stands for a state.
type Key uint64

// KeyOf takes the end of a state's ID, since a shard's IDs begin alike.
func KeyOf(id *proof.Hash) Key { return Key(binary.BigEndian.Uint64(id[proof.HashSize-8:])) }

// Asker stands for a caller of a gateway. Nobody must be able to choose another's.
type Asker uint32

// Question is a state, and who asks about it.
type Question struct {
	State Key
	Asker Asker
}

// Table holds the passes. It is not safe for concurrent use.
type Table struct {
	// Questions are kept apart, so that a flood of them pushes out no spend.
	spends, questions rows
}

// New returns a table for about so many spends, at up to 5 bytes each.
func New(spends int) Table {
	return Table{newRows(spends / len(row{})), newRows(spends / len(row{}) / 4)}
}

// Grant remembers a spend.
func (t Table) Grant(key Key) { t.spends.add(key) }

// GrantAll remembers some leaves' spends. It first reads several rows, so that their cache misses overlap.
func (t Table) GrantAll(leaves []proof.Leaf) {
	const together = 32
	for group := range slices.Chunk(leaves, together) {
		var read uint32
		for i := range group {
			if page, inPage, _ := t.spends.place(KeyOf(&group[i].ID)); t.spends.pages[page] != nil {
				read |= t.spends.pages[page][inPage][0]
			}
		}
		runtime.KeepAlive(read)
		for i := range group {
			t.Grant(KeyOf(&group[i].ID))
		}
	}
}

// Revoke forgets a spend.
func (t Table) Revoke(key Key) {
	if entry := t.spends.find(key); entry != nil {
		*entry = 0
	}
}

// Use takes one of the asker's passes for a state, and reports whether it had any.
func (t Table) Use(q Question) bool {
	if t.spends.find(q.State) == nil {
		return false
	}
	const spread = 0x9e3779b97f4a7c15 // odd, so that no two askers share a key
	left := t.questions.add(q.State ^ Key(q.Asker)*spread)
	if *left&Each == 0 {
		return false
	}
	*left--
	return true
}

// rows makes each page at its first entry. A test starts thousands of replicas that see few spends.
type rows struct {
	count uint32
	pages []*[pageRows]row
}

const pageRows = 128

func newRows(count int) rows {
	return rows{uint32(count), make([]*[pageRows]row, (count+pageRows-1)/pageRows)}
}

// row fills half a cache line. Each of its entries, newest first, has a fingerprint,
// and in its last four bits the passes that are left.
type row [8]uint32

func (rs rows) place(key Key) (page, inPage, fingerprint uint32) {
	const taken = Each + 1 // tells an entry from an empty place
	at := uint32(key) % rs.count
	return at / pageRows, at % pageRows, uint32(key>>32)&^Each | taken
}

// find returns a key's entry, or nil.
func (rs rows) find(key Key) *uint32 {
	page, inPage, fingerprint := rs.place(key)
	if rs.pages[page] == nil {
		return nil
	}
	r := &rs.pages[page][inPage]
	for i, entry := range r {
		if entry&^Each == fingerprint {
			return &r[i]
		}
	}
	return nil
}

// add returns a key's entry, which has all its passes if it is new.
func (rs rows) add(key Key) *uint32 {
	if known := rs.find(key); known != nil {
		return known
	}
	page, inPage, fingerprint := rs.place(key)
	if rs.pages[page] == nil {
		rs.pages[page] = new([pageRows]row)
	}
	r := &rs.pages[page][inPage]
	copy(r[1:], r[:])
	r[0] = fingerprint | Each
	return &r[0]
}
