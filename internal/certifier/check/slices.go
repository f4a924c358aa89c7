package check

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

const (
	// maxBuilds bounds the slices of one shard that are kept: one for each round
	// that may be sealed and not prepared, and each that a leader may be at work on.
	maxBuilds = ballot.MaxAncestors + 1 + wire.MaxAhead + 1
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
	s.witnessBytes -= b.added * proof.LeafSize
	b.waiting = nil
	s.builds = slices.DeleteFunc(s.builds, func(other *build) bool { return other == b })
}

// find returns the build that a step belongs to, or nil.
func (s *shard) find(step wire.StepID) *build {
	if i := slices.IndexFunc(s.builds, func(b *build) bool { return b.id == buildOf(step) }); i >= 0 {
		return s.builds[i]
	}
	return nil
}

// begin starts a build. A leader that begins a round again has given up on that
// round's earlier builds, and on those that stood on them.
func (s *shard) begin(id wire.StepID, leader string, shape proof.Shape) *build {
	for _, b := range slices.Clone(s.builds) {
		if b.leader == leader && b.id.Build < id.Build && b.id.Round >= id.Round {
			s.drop(b)
		}
	}
	if len(s.builds) == maxBuilds {
		s.drop(s.builds[0])
	}
	b := newBuild(id, leader, shape)
	s.builds = append(s.builds, b)
	return b
}

func (c *Checker) addPart(from roster.Node, m *wire.SlicePart) {
	s, now := c.shardOf(from), c.env.Elapsed()
	if s == nil || !wellFormed(m) || m.Round <= c.brief.Settled || !c.inReach(m.Round) {
		return
	}
	b := s.find(m.StepID)
	if b == nil {
		b = s.begin(buildOf(m.StepID), from.Name, c.env.Shape)
		b.keeps = c.env.Roster().Archive != ""
		b.excused, b.plan = c.isExcused(m), m.Plan
	}
	if m.Round <= s.wanted { // a later round's steps say nothing of the one that is overdue
		s.quietSince = now
	}
	if !b.lacks(m) {
		return
	}
	p := newPart(m)
	s.makeRoom(b, p, c.cfg.WitnessBytes)
	if !s.fits(p, c.cfg.WitnessBytes) {
		turnedAway.WithLabelValues("witness").Inc()
		return
	}
	b.add(p, now)
	s.witnessBytes += p.size()
	s.tickOff(p)
	if len(p.waits) > 0 {
		s.flush()
		c.askForEntries(s)
	}
	c.pump()
}

// makeRoom has older builds, and then b's later steps, give way to a part of b
// that does not fit. Those steps cannot be checked before it, and would
// otherwise keep out for good one that was lost.
func (s *shard) makeRoom(b *build, p *part, limit int) {
	for !s.fits(p, limit) && s.builds[0] != b {
		s.drop(s.builds[0])
	}
	if !s.fits(p, limit) {
		s.witnessBytes -= b.forgetAfter(p.Step)
	}
}

func (s *shard) fits(p *part, limit int) bool {
	waiting := 0
	for _, b := range s.builds {
		waiting += len(b.waiting)
	}
	return waiting < maxWaitingParts && s.witnessBytes+p.size() <= limit
}

// tickOff shortens p.waits to begin at the first entry that is not checked yet.
func (s *shard) tickOff(p *part) {
	for ; len(p.waits) > 0; p.waits = p.waits[1:] {
		if e := s.entryIn(p.Term, p.index(p.waits[0])); e == nil || !e.checked() {
			return
		}
	}
}

// entriesOf returns p's entries by offset, if they are all checked and still here.
func (s *shard) entriesOf(p *part) ([]*entry, bool) {
	s.tickOff(p)
	if len(p.waits) > 0 {
		return nil, false
	}
	if len(p.uses) == 0 {
		return nil, true
	}
	entries := make([]*entry, int(p.uses[len(p.uses)-1])+1)
	for i, offset := range p.uses {
		e := s.entryIn(p.Term, p.index(offset))
		if e == nil || !e.checked() {
			p.waits = p.uses[i:]
			return nil, false
		}
		entries[offset] = e
	}
	return entries, true
}

// startPart starts checking the oldest part whose spends and earlier steps have been checked.
func (c *Checker) startPart(s *shard) bool {
	for _, b := range s.builds {
		if len(b.waiting) > 0 && !c.stashTakesPartOf(s, b) {
			continue
		}
		for i, p := range b.waiting {
			if int(p.Step) != b.step() {
				continue
			}
			entries, ok := s.entriesOf(p)
			if !ok {
				continue
			}
			b.waiting = slices.Delete(b.waiting, i, i+1)
			var spends []byte
			var used []slots
			var leaves []proof.Leaf
			var err error
			stored, copies := false, c.stash.Copies(s.id, b.headOf(p.SlicePart))
			c.run(func() {
				leaves, err = checkPart(b.tree, p.SlicePart, entries)
				if err == nil {
					used = slotsUsed(p.SlicePart, entries)
					stored = copies.Have(carry.Body{Leaves: leaves, Witness: p.Data})
				}
				if err == nil && b.keeps {
					spends = signedSpends(p.SlicePart, entries)
				}
			}, func() {
				s.witnessBytes -= p.size()
				switch {
				case !slices.Contains(s.builds, b):
				case err != nil:
					c.reject(s, b, p, err)
				default:
					b.sources.add(entries, used)
					if !stored {
						c.stashPart(s, b, p.SlicePart, leaves)
					}
					c.accept(s, b, p, spends)
				}
			})
			return true
		}
	}
	return false
}

// unsignedError names a spend that a part refers to.
type unsignedError wire.Forgery

func (e unsignedError) Error() string {
	return fmt.Sprintf("entry %d has no spend %d that its owner signed", e.Index, e.Slot)
}

// checkPart is a job. It takes the part's subtrees one step further, and returns its leaves.
func checkPart(round *witness.Round, m *wire.SlicePart, entries []*entry) ([]proof.Leaf, error) {
	leaves := make([]proof.Leaf, len(m.Refs)/wire.RefSize)
	for i := range leaves {
		index, slot := m.Ref(i)
		e := entries[index-m.Base]
		if slot >= len(e.valid) || !e.valid[slot] {
			return nil, unsignedError{Index: index, Slot: uint16(slot)}
		}
		if m.Round > e.lastRound {
			return nil, fmt.Errorf("entry %d has a spend whose last round is %d", index, e.lastRound)
		}
		leaves[i] = proof.Leaf{ID: e.ids[slot], Payload: e.spend(slot).Payload(), Round: m.Round}
	}
	return leaves, round.Step(m.PartFirst, m.PartLast, leaves, m.Data, true) // any step may have another after it
}

// reject drops a build that has a bad part, and the entries that the part used:
// the fault may lie in them, and an honest leader will send them again. Spoiled
// entries go too, or each would cost that leader another try.
func (c *Checker) reject(s *shard, b *build, p *part, err error) {
	badSlices.Inc()
	vitals.NoteFalse(b.leader)
	c.env.Log.Warn("refused a slice", "from", b.leader, "round", b.id.Round, "error", err)
	if forgery, is := errors.AsType[unsignedError](err); is { // followers store a large entry unchecked
		loop.Broadcast(c.env, c.env.Roster().Replicas(s.id), new(wire.Forgery(forgery)))
	}
	s.drop(b)
	s.discard(func(index uint64) bool {
		_, used := slices.BinarySearch(p.uses, uint16(index-p.Base))
		return used && index-p.Base < wire.MaxSliceEntries || s.spoiled(index)
	})
}

func (c *Checker) accept(s *shard, b *build, p *part, spends []byte) {
	if len(spends) > 0 {
		b.spends = append(b.spends, spends)
	}
	b.added += p.leaves()
	s.witnessBytes += p.leaves() * proof.LeafSize
	b.unchecked -= int(p.PartLast-p.PartFirst) + 1
	if b.unchecked > 0 {
		return
	}
	began := b.endStep(s.id)
	sliceSeconds.Observe((c.env.Elapsed() - began).Seconds())
	c.stashStep(s, b)
	c.keep(s)
}
