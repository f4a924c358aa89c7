package certifier

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// buildID tells a shard's attempts at a slice apart.
type buildID struct {
	round, nonce uint64
	first, last  uint8
}

func (id buildID) subtrees() int { return int(id.last-id.first) + 1 }

// build is a slice whose parts are being checked, a step at a time. The parts of
// one step never overlap, so their jobs can share checked.
type build struct {
	buildID
	steps  map[int]*arrivals
	closed time.Duration // when a part of the last step first came
	owed   int           // steps up to the latest whose last part has come; the leader waits to hear of them

	waiting   []*part // in no job yet
	step      int     // being checked
	unchecked int     // subtrees that no checked part of it covers
	checked   *witness.Round
	inserted  int
}

// arrivals is what has come of one step.
type arrivals struct {
	more    bool
	covered [proof.Subtrees]bool
	count   int // of subtrees covered
}

func newBuild(id buildID, shape proof.Shape) *build {
	return &build{buildID: id, steps: map[int]*arrivals{}, unchecked: id.subtrees(), checked: witness.NewRound(shape, id.round)}
}

// lacks reports whether a part is new, and agrees with those of its step on
// whether that is the last.
func (b *build) lacks(m *wire.SlicePart) bool {
	a := b.steps[int(m.Step)]
	return a == nil || a.more == m.More && !slices.Contains(a.covered[m.PartFirst:int(m.PartLast)+1], true)
}

// add takes a part that the build lacks.
func (b *build) add(p *part, now time.Duration) {
	a := b.steps[int(p.Step)]
	if a == nil {
		a = &arrivals{more: p.More}
		if b.steps[int(p.Step)] = a; !p.More {
			b.closed = now
		}
	}
	for i := int(p.PartFirst); i <= int(p.PartLast); i++ {
		a.covered[i] = true
		a.count++
	}
	if p.PartLast == p.Last {
		b.owed = max(b.owed, int(p.Step)+1)
	}
	b.waiting = append(b.waiting, p)
}

// forgetAfter drops the steps after one that is not checked yet, as if they had
// never come, and returns the size of their parts.
func (b *build) forgetAfter(step uint8) (size int) {
	maps.DeleteFunc(b.steps, func(later int, _ *arrivals) bool { return later > int(step) })
	b.waiting = slices.DeleteFunc(b.waiting, func(p *part) bool {
		if p.Step > step {
			size += p.size()
		}
		return p.Step > step
	})
	return size
}

func (b *build) allArrived() bool {
	for step := b.step; ; step++ {
		a := b.steps[step]
		if a == nil || a.count < b.subtrees() {
			return false
		}
		if !a.more {
			return true
		}
	}
}

// part is a wire.SlicePart that waits for its entries, or for a worker.
type part struct {
	*wire.SlicePart
	uses  []uint16 // the entries that it refers to, as ascending offsets from Base
	waits []uint16 // the tail of uses that is not known to be checked
}

// size includes the leaves that checking the part makes, which later steps need.
func (p *part) size() int {
	return len(p.Data) + len(p.Refs) + 2*len(p.uses) + p.leaves()*proof.LeafSize
}

func (p *part) leaves() int { return len(p.Refs) / wire.RefSize }

func (p *part) index(offset uint16) uint64 { return p.Base + uint64(offset) }

func newPart(m *wire.SlicePart) *part {
	var used [wire.MaxSliceEntries / 64]uint64
	for i := range len(m.Refs) / wire.RefSize {
		index, _ := m.Ref(i)
		offset := index - m.Base
		used[offset/64] |= 1 << (offset % 64)
	}
	p := &part{SlicePart: m}
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			p.uses = append(p.uses, uint16(i*64+bits.TrailingZeros64(word)))
		}
	}
	p.waits = p.uses
	return p
}

func wellFormed(m *wire.SlicePart) bool {
	return m.First <= m.PartFirst && m.PartFirst <= m.PartLast && m.PartLast <= m.Last &&
		len(m.Refs)%wire.RefSize == 0 && m.Base+wire.MaxSliceEntries > m.Base
}
