package admission

import (
	"hash/maphash"
	"sync/atomic"

	"keelstone.example/keelstone/proof"
)

// Passes remembers about the last million spends that were admitted, in 4 MiB. Each
// has a few passes, which let its sender ask after it however busy the gateway is.
// It is safe for concurrent use.
type Passes struct {
	seed maphash.Seed
	rows []passRow
}

// PassesEach bounds what an admitted spend is worth to someone who replays it.
const PassesEach = 15

// passRow fills half a cache line.
type passRow struct {
	next atomic.Uint32 // counts the spends written, each over the oldest
	// Each has a fingerprint, and in its last four bits the passes that are left.
	spends [7]atomic.Uint32
}

// NewPasses returns a table with no spends.
func NewPasses() *Passes { return &Passes{seed: maphash.MakeSeed(), rows: make([]passRow, 1<<17)} }

func (p *Passes) find(id proof.Hash) (row *passRow, fingerprint uint32) {
	hash := maphash.Comparable(p.seed, id)
	return &p.rows[hash%uint64(len(p.rows))], uint32(hash>>32) &^ PassesEach
}

// Grant gives a spend its passes, unless it has had them.
func (p *Passes) Grant(id proof.Hash) {
	row, fingerprint := p.find(id)
	for i := range row.spends {
		if row.spends[i].Load()&^PassesEach == fingerprint {
			return
		}
	}
	row.spends[row.next.Add(1)%uint32(len(row.spends))].Store(fingerprint | PassesEach)
}

// Use takes one of a state's passes, and reports whether it had any.
func (p *Passes) Use(id proof.Hash) bool {
	row, fingerprint := p.find(id)
	for i := range row.spends {
		entry := row.spends[i].Load()
		if entry&^PassesEach == fingerprint && entry&PassesEach > 0 {
			row.spends[i].CompareAndSwap(entry, entry-1) // two that race share a pass
			return true
		}
	}
	return false
}
