package admit

import (
	"encoding/binary"
	"maps"

	"keelstone.example/keelstone/proof"
)

// usualPending is more than a leader has pending at peak, without a backlog.
const usualPending = 400_000

// pending finds the spend that is first for a state. It has an entry for every
// spend in flight, so most are small and free of pointers: four bytes of the
// state's ID lead to a place in a batch, which has the rest of it. A state whose
// four bytes are taken is kept under its whole ID.
type pending struct {
	short   map[uint32]place
	whole   map[proof.Hash]place
	batches map[uint32]*batch // by serial
	serial  uint32            // of the newest batch
	most    int               // states, since the maps were made
}

// place is a slot, with its batch named by serial.
type place struct{ serial, index uint32 }

func newPending() pending {
	return pending{short: map[uint32]place{}, whole: map[proof.Hash]place{}, batches: map[uint32]*batch{}}
}

// shortKey is the end of an ID, since a shard's IDs may share their start.
func shortKey(id *proof.Hash) uint32 { return binary.BigEndian.Uint32(id[proof.HashSize-4:]) }

func (p *pending) len() int { return len(p.short) + len(p.whole) }

func (p *pending) holds(at place, id *proof.Hash) bool {
	return p.batches[at.serial].Leaves[at.index].ID == *id
}

// find returns the spend that is first for a state, if it has one.
func (p *pending) find(id proof.Hash) (slot, bool) {
	at, ok := p.short[shortKey(&id)]
	if !ok || !p.holds(at, &id) {
		at, ok = p.whole[id]
	}
	if !ok {
		return slot{}, false
	}
	return slot{p.batches[at.serial], int(at.index)}, true
}

// add makes one of a batch's spends the first for its state, in place of any other.
func (p *pending) add(b *batch, index int) {
	if p.batches[b.serial] != b {
		p.serial++
		b.serial, p.batches[p.serial] = p.serial, b
	}
	id, at := &b.Leaves[index].ID, place{b.serial, uint32(index)}
	if other, taken := p.short[shortKey(id)]; taken && !p.holds(other, id) {
		p.whole[*id] = at
		return
	}
	p.short[shortKey(id)] = at
	delete(p.whole, *id)
}

// forget takes out the states that a batch's spends are still first for.
func (p *pending) forget(b *batch) {
	if p.batches[b.serial] != b {
		return
	}
	for i := range b.Leaves {
		id, own := &b.Leaves[i].ID, place{b.serial, uint32(i)}
		if at, ok := p.short[shortKey(id)]; ok && at == own {
			delete(p.short, shortKey(id))
		} else if p.whole[*id] == own {
			delete(p.whole, *id)
		}
	}
	delete(p.batches, b.serial)
}

// shrink gives back what a backlog made the maps grow by, which a map never does.
func (p *pending) shrink() {
	p.most = max(p.most, p.len())
	if p.most > usualPending && p.len() < p.most/4 {
		p.short, p.whole, p.most = maps.Collect(maps.All(p.short)), maps.Collect(maps.All(p.whole)), 0
	}
}
