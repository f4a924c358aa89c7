package propose

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// slice is the witness of a round that we propose, kept until it is certified.
type slice struct {
	env loop.Env
	to  []roster.Node

	// These change only between steps.
	label  wire.SlicePart // what the parts of its latest step share
	ballot proof.Ballot   // that it was finished for
	after  uint64         // the log index that its parent round reached
	weight int

	over atomic.Bool // it is certified or dropped, so a certifier that is behind can skip it

	mu    sync.Mutex // guards the rest while a step is being built
	parts []*wire.SlicePart
	sent  int // parts go out in order, so that a simulation replays
}

// sliceOf returns the slice that an overlay was built for, or nil.
func sliceOf(o *ledger.Overlay) *slice {
	s, _ := o.Witness.(*slice)
	return s
}

// Open implements ledger.Witness.
func (s *slice) Open() bool { return s.label.More }

// End implements ledger.Witness.
func (s *slice) End() { s.over.Store(true) }

// Add implements ledger.Witness. It sends each part as it is ready.
func (s *slice) Add(p tree.Part, base uint64, places []ledger.Place) {
	part := s.label
	part.PartFirst, part.PartLast, part.Base, part.Data = p.First, p.Last, base, p.Witness
	part.Refs = make([]byte, 0, len(p.Picks)*wire.RefSize)
	for _, pick := range p.Picks {
		part.Refs = wire.AppendRef(part.Refs, places[pick].Entry, places[pick].Slot)
	}
	if !part.Paced || part.PartLast != part.Last { // that one draws the StepDone
		part.Stale = s.over.Load
	}
	tamperPart(&part)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts = append(s.parts, &part)
	slices.SortFunc(s.parts[s.sent:], func(a, b *wire.SlicePart) int { return cmp.Compare(a.PartFirst, b.PartFirst) })
	for ; s.sent < len(s.parts); s.sent++ {
		next := part.First
		if s.sent > 0 && s.parts[s.sent-1].Step == part.Step {
			next = s.parts[s.sent-1].PartLast + 1
		}
		if s.parts[s.sent].PartFirst != next {
			return
		}
		loop.Broadcast(s.env, s.to, s.parts[s.sent])
	}
}

// sentParts returns the parts that have gone out. A step may be adding to them.
func (s *slice) sentParts() []*wire.SlicePart {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.parts[:s.sent])
}

// settle ends a slice that a later round stands on, and perhaps frees its witness.
func (s *slice) settle(free bool) {
	s.label.More = false
	if free {
		s.parts, s.sent = nil, 0
	}
}
