package check

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// buildOf returns the ID that all the steps of one slice share.
func buildOf(step wire.StepID) wire.StepID {
	step.Step = 0
	return step
}

// build is a slice whose parts are being checked, a step at a time. The parts of
// one step never overlap, so their jobs can share tree.
type build struct {
	id     wire.StepID // of its first step
	leader string
	plan   uint64            // see wire.SlicePart
	steps  map[int]*arrivals // those that are not checked yet

	facts     []attest.Fact // what each checked step has brought it to
	waiting   []*part       // in no job yet
	unchecked int           // subtrees that no checked part of the next step covers
	tree      *witness.Round
	added     int
	sources   sources

	// With an archive, a step is attested only once its spends are on the disk.
	keeps   bool
	spends  [][]byte    // of the next step's checked parts
	unsaved []kept.Step // the last of the checked steps

	// Nor is it until its witness is, unless the leader has excused this seat from that.
	excused bool
	stashed int // steps
	written int // steps whose spends are on the disk, or need not be
}

// arrivals is what has come of one step.
type arrivals struct {
	began   time.Duration
	covered [proof.Subtrees]bool
	count   int // of subtrees covered
}

func newBuild(id wire.StepID, leader string, shape proof.Shape) *build {
	b := &build{id: id, leader: leader, steps: map[int]*arrivals{}, sources: sources{}, tree: witness.NewRound(shape, id.Round)}
	b.unchecked = b.subtrees()
	return b
}

func (b *build) subtrees() int { return int(b.id.Last-b.id.First) + 1 }

// step is the number of the step that is being checked.
func (b *build) step() int { return len(b.facts) }

// saved is the number of steps that may be attested.
func (b *build) saved() int { return min(b.written, b.stashed) }

// lacks reports whether a part is new.
func (b *build) lacks(m *wire.SlicePart) bool {
	if int(m.Step) < b.step() {
		return false
	}
	a := b.steps[int(m.Step)]
	return a == nil || !slices.Contains(a.covered[m.PartFirst:int(m.PartLast)+1], true)
}

// add takes a part that the build lacks.
func (b *build) add(p *part, now time.Duration) {
	a := b.steps[int(p.Step)]
	if a == nil {
		a = &arrivals{began: now}
		b.steps[int(p.Step)] = a
	}
	for i := int(p.PartFirst); i <= int(p.PartLast); i++ {
		a.covered[i] = true
		a.count++
	}
	b.waiting = append(b.waiting, p)
}

// endStep notes the fact that a fully checked step has reached, and returns when the step began to come.
func (b *build) endStep(shard uint16) (began time.Duration) {
	first, end := b.id.First, int(b.id.Last)+1
	began = b.steps[b.step()].began
	delete(b.steps, b.step())
	b.unchecked = b.subtrees()
	step := kept.Step{Spends: b.spends, Fact: attest.Fact{
		Round: b.id.Round, Shard: shard, First: first, Last: b.id.Last, Added: uint64(b.added),
		Before: attest.Digest(b.tree.Before[first:end]), After: attest.Digest(b.tree.After[first:end]), Spends: b.sources.digest(),
	}}
	if b.step() > 0 {
		step.From = b.facts[b.step()-1]
	}
	b.facts, b.unsaved, b.spends = append(b.facts, step.Fact), append(b.unsaved, step), nil
	return began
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

// firstGap returns the first step that has not all come.
func (b *build) firstGap() int {
	step := b.step()
	for b.steps[step] != nil && b.steps[step].count == b.subtrees() {
		step++
	}
	return step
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
	inRange := m.First <= m.PartFirst && m.PartFirst <= m.PartLast && m.PartLast <= m.Last
	overflows := m.Base+wire.MaxSliceEntries < m.Base
	return inRange && !overflows && len(m.Refs)%wire.RefSize == 0
}
