package certifier

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

const (
	// maxBuilds bounds the slices of one shard that are checked at a time.
	maxBuilds = ballot.MaxAncestors + 2
	// maxWaitingParts bounds those of one shard, which the loop often looks through.
	maxWaitingParts = 4096
	// partQuiet is how long an overdue slice may go with no part arriving before
	// it is asked for. Sending one again is costly, so this errs on the long side.
	partQuiet = 350 * time.Millisecond
)

func (s *shard) waitingParts() iter.Seq[*part] {
	return func(yield func(*part) bool) {
		for _, b := range s.builds {
			for _, p := range b.waiting {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// waitsFor reports whether an entry lies among those that a waiting part refers to.
func (s *shard) waitsFor(index uint64) bool {
	for p := range s.waitingParts() {
		if len(p.uses) > 0 && p.index(p.uses[0]) <= index && index <= p.index(p.uses[len(p.uses)-1]) {
			return true
		}
	}
	return false
}

// drop forgets a build. Its running jobs finish unheeded.
func (s *shard) drop(b *build) {
	for _, p := range b.waiting {
		s.witnessBytes -= p.size()
	}
	s.witnessBytes -= b.inserted * proof.LeafSize
	b.waiting = nil
	s.builds = slices.DeleteFunc(s.builds, func(other *build) bool { return other == b })
}

// build returns the build with this ID, making it if need be, or nil if it has
// already been checked.
func (s *shard) build(id buildID, shape proof.Shape) *build {
	if i := slices.IndexFunc(s.builds, func(b *build) bool { return b.buildID == id }); i >= 0 {
		return s.builds[i]
	}
	if slices.ContainsFunc(s.held, func(h heldSlice) bool { return h.build == id }) {
		return nil
	}
	if len(s.builds) == maxBuilds {
		s.drop(s.builds[0])
	}
	b := newBuild(id, shape)
	s.builds = append(s.builds, b)
	return b
}

func (c *checker) addPart(from roster.Node, m *wire.SlicePart) {
	s, now := c.shardOf(from), c.env.Elapsed()
	if s == nil || !wellFormed(m) {
		return
	}
	if m.Round <= c.settled.Header.Round {
		if m.PartLast == m.Last {
			c.env.Send(from.Name, &wire.StepDone{Build: m.Build, Step: m.Step})
		}
		return
	}
	b := s.build(buildID{m.Round, m.Build, m.First, m.Last}, c.env.Shape)
	if b == nil {
		return
	}
	if s.leader = from.Name; m.Round <= s.wanted { // a later round's steps say nothing of the one that is overdue
		s.quietSince = now
	}
	if !b.lacks(m) {
		return
	}
	p := newPart(m)
	if !s.makeRoom(b, p, c.cfg.WitnessBytes) {
		turnedAway.WithLabelValues("witness").Inc()
		return
	}
	b.add(p, now)
	s.witnessBytes += p.size()
	if !s.hasChecked(p) {
		s.flush()
		c.askForEntries(s)
	}
	c.pump()
}

// makeRoom reports whether a part of b fits, once older builds and then b's later
// steps have given way. Those steps cannot be checked before it, and would
// otherwise keep out for good one that was lost.
func (s *shard) makeRoom(b *build, p *part, limit int) bool {
	for !s.fits(p, limit) && s.builds[0] != b {
		s.drop(s.builds[0])
	}
	if !s.fits(p, limit) {
		s.witnessBytes -= b.forgetAfter(p.Step)
	}
	return s.fits(p, limit)
}

func (s *shard) fits(p *part, limit int) bool {
	waiting := 0
	for _, b := range s.builds {
		waiting += len(b.waiting)
	}
	return waiting < maxWaitingParts && s.witnessBytes+p.size() <= limit
}

// hasChecked reports whether every entry that p refers to has been checked.
func (s *shard) hasChecked(p *part) bool {
	for ; len(p.waits) > 0; p.waits = p.waits[1:] {
		if e := s.entries[p.index(p.waits[0])]; e == nil || !e.checked() {
			return false
		}
	}
	return true
}

// entriesOf returns p's entries by offset, if they are all checked and still here.
func (s *shard) entriesOf(p *part) ([]*entry, bool) {
	if !s.hasChecked(p) {
		return nil, false
	}
	if len(p.uses) == 0 {
		return nil, true
	}
	entries := make([]*entry, int(p.uses[len(p.uses)-1])+1)
	for i, offset := range p.uses {
		e := s.entries[p.index(offset)]
		if e == nil || !e.checked() {
			p.waits = p.uses[i:]
			return nil, false
		}
		entries[offset] = e
	}
	return entries, true
}

// startPart starts checking the oldest part whose spends and earlier steps have been checked.
func (c *checker) startPart(s *shard) bool {
	for _, b := range s.builds {
		for i, p := range b.waiting {
			if int(p.Step) != b.step {
				continue
			}
			entries, ok := s.entriesOf(p)
			if !ok {
				continue
			}
			b.waiting = slices.Delete(b.waiting, i, i+1)
			var err error
			c.run(func() { err = checkPart(b.checked, p.SlicePart, entries) }, func() {
				s.witnessBytes -= p.size()
				switch {
				case !slices.Contains(s.builds, b):
				case err != nil:
					c.reject(s, b, p, err)
				default:
					c.accept(s, b, p)
				}
			})
			return true
		}
	}
	return false
}

var leafBuffers = sync.Pool{New: func() any { return new([]proof.Leaf) }}

// checkPart is a job. It takes the part's subtrees one step further.
func checkPart(round *witness.Round, m *wire.SlicePart, entries []*entry) error {
	buffer := leafBuffers.Get().(*[]proof.Leaf)
	defer leafBuffers.Put(buffer)
	count := len(m.Refs) / wire.RefSize
	*buffer = slices.Grow((*buffer)[:0], count)
	leaves := (*buffer)[:count]
	for i := range leaves {
		index, slot := m.Ref(i)
		e := entries[index-m.Base]
		if slot >= len(e.valid) || !e.valid[slot] {
			return fmt.Errorf("entry %d has no spend %d that its owner signed", index, slot)
		}
		leaves[i] = proof.Leaf{ID: e.bindings[slot].id, Payload: e.bindings[slot].payload, Round: m.Round}
	}
	return round.Step(m.PartFirst, m.PartLast, leaves, m.Data, m.More)
}

// reject drops a build that has a bad part, and the entries that the part used:
// the fault may lie in them, and an honest leader will send them again. Spoiled
// entries go too, or each would cost that leader another try.
func (c *checker) reject(s *shard, b *build, p *part, err error) {
	badSlices.Inc()
	c.env.Log.Warn("refused a slice", "from", s.leader, "round", b.round, "error", err)
	s.drop(b)
	s.discard(func(index uint64) bool {
		_, used := slices.BinarySearch(p.uses, uint16(index-p.Base))
		return used && index-p.Base < wire.MaxSliceEntries || s.spoiled(index)
	})
}

func (c *checker) accept(s *shard, b *build, p *part) {
	b.inserted += p.leaves()
	s.witnessBytes += p.leaves() * proof.LeafSize
	if b.unchecked -= int(p.PartLast-p.PartFirst) + 1; b.unchecked > 0 {
		return
	}
	if b.step, b.unchecked = b.step+1, b.subtrees(); !p.More {
		c.hold(s, b)
	}
	c.env.Send(s.leader, &wire.StepDone{Build: b.nonce, Step: p.Step})
}

// hold keeps the name of a slice whose last step has been checked.
func (c *checker) hold(s *shard, b *build) {
	s.drop(b)
	sliceSeconds.Observe((c.env.Elapsed() - b.closed).Seconds())
	end := int(b.last) + 1
	name := wire.SliceName(b.round, b.first, b.last, b.checked.Before[b.first:end], b.checked.After[b.first:end])
	s.held = append(s.held[max(len(s.held)+1-maxHeldSlices, 0):], heldSlice{name, uint64(b.inserted), b.buildID})
	c.onHeld(&ballot.SliceHeld{Shard: s.id, Round: b.round, Name: name, Inserted: uint64(b.inserted)})
}

// want is called each time the sequencer asks about a slice that is not held.
// If its parts have stopped coming, the leader is asked for them again.
func (c *checker) want(leader roster.Node, round uint64) {
	s, now := c.shardOf(leader), c.env.Elapsed()
	if s == nil {
		return
	}
	if s.leader = leader.Name; s.wanted != round {
		s.wanted, s.quietSince = round, now
	}
	if now-s.quietSince < partQuiet {
		return
	}
	if slices.ContainsFunc(s.builds, func(b *build) bool { return b.round == round && b.allArrived() }) {
		return // it has all arrived, and is waiting for entries or workers
	}
	s.quietSince = now
	asks.WithLabelValues("parts").Inc()
	c.env.Send(leader.Name, &wire.SliceNeed{Round: round})
}
