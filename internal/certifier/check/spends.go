package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

const (
	// entryOverhead is charged for each entry, so that tiny ones are bounded too.
	entryOverhead = 256
	// checkedSize is charged for a spend once it is checked.
	checkedSize = 2*proof.HashSize + 1

	// entryQuiet is how long the stream of entries must have paused before one
	// beyond its end counts as lost.
	entryQuiet = 100 * time.Millisecond
	// askAgain is how long an ask may go with no sign of an answer.
	askAgain = 400 * time.Millisecond
	// A leader sends one certifier at most maxAsk entries again, and ignores
	// asks that come much faster than askSpacing.
	maxAsk     = 1024
	askSpacing = 60 * time.Millisecond
)

// entry is the spends of one log entry. Once checked it never changes, so jobs
// may read it.
type entry struct {
	index uint64
	count int // of spends
	raw   spendbatch.Batch
	xs    []byte // nil once checked

	// Once checked.
	starts []uint32 // of each spend in raw, and then its end
	ids    []proof.Hash
	valid  []bool
	digest proof.Hash
	// lastRound is the earliest that any of its spends has signed. It can stand for
	// them all, as an honest leader gives no entry a deadline after it.
	lastRound uint64
}

func (e *entry) checked() bool { return e.ids != nil }

func (e *entry) size() int {
	if e.checked() {
		return entryOverhead + e.count*checkedSize
	}
	return entryOverhead + len(e.raw) + len(e.xs)
}

func (e *entry) spend(slot int) spendbatch.Spend {
	return spendbatch.Spend(e.raw[e.starts[slot]:e.starts[slot+1]])
}

// digestOf stands for the spends in the slots that are used.
func (e *entry) digestOf(used func(slot int) bool) proof.Hash {
	var spends []byte
	for slot := range e.ids {
		if used(slot) {
			spends = append(spends, e.spend(slot)...)
		}
	}
	return attest.EntryDigest(spends)
}

// spendBuffer holds one shard's entries above the settled cut.
type spendBuffer struct {
	entries    map[uint64]*entry
	unmarked   map[uint64]uint64 // the term of each entry that is not known to be marked
	spendBytes int
	floor      uint64 // entries up to it are of no use
	overflowed bool   // an entry has been turned away for lack of room

	queue   []*entry // unchecked, and in no job, in the order of the log
	queued  int      // spends in the queue
	flushed int      // of those, how many must not wait for a full batch

	highest   uint64 // index received
	lastEntry time.Duration
	asked     map[ask]bool
	askedAt   map[string]time.Duration // when each replica was last asked, or last answered
	nextAsk   time.Duration
}

// ask is an entry that a replica has been asked for.
type ask struct {
	of    string
	index uint64
}

func newSpendBuffer() spendBuffer {
	return spendBuffer{entries: map[uint64]*entry{}, unmarked: map[uint64]uint64{}, asked: map[ask]bool{}, askedAt: map[string]time.Duration{}}
}

// entryIn returns the entry at an index of a term's log, or nil. One that is marked is in every term's.
func (b *spendBuffer) entryIn(term, index uint64) *entry {
	if of, unmarked := b.unmarked[index]; unmarked && of != term {
		return nil
	}
	return b.entries[index]
}

// noteMarked takes a leader's word of how far its entries are marked. The next leader need not send those again.
func (b *spendBuffer) noteMarked(term, index uint64) {
	for ; term != 0 && b.unmarked[index] == term; index-- {
		delete(b.unmarked, index)
	}
}

func (b *spendBuffer) flush() { b.flushed = b.queued }

func (b *spendBuffer) setFloor(floor uint64) {
	if floor > b.floor {
		b.discard(func(index uint64) bool { return index <= floor })
	}
	b.floor = floor
}

func (b *spendBuffer) discard(unwanted func(index uint64) bool) {
	maps.DeleteFunc(b.entries, func(index uint64, e *entry) bool {
		if !unwanted(index) {
			return false
		}
		b.spendBytes -= e.size()
		delete(b.unmarked, index)
		return true
	})
	b.dequeue(unwanted)
}

func (b *spendBuffer) dequeue(unwanted func(index uint64) bool) {
	b.queue = slices.DeleteFunc(b.queue, func(e *entry) bool {
		if !unwanted(e.index) {
			return false
		}
		b.queued -= e.count
		return true
	})
	b.flushed = min(b.flushed, b.queued)
}

// spoiled reports whether an entry has a bad spend, which no honest leader sends.
func (b *spendBuffer) spoiled(index uint64) bool {
	e := b.entries[index]
	return e != nil && slices.Contains(e.valid, false)
}

func (c *Checker) addSpends(from roster.Node, m *wire.Ahead) {
	s := c.shardOf(from)
	count, whole := spendbatch.Batch(m.Data).Count()
	if s == nil || count == 0 || count > wire.MaxEntrySpends || !whole {
		return
	}
	s.noteMarked(m.Term, m.Marked)
	deposed := m.Term != 0 && m.Term < s.unmarked[m.Index]
	if m.Index <= s.floor || deposed || s.entryIn(m.Term, m.Index) != nil {
		return
	}
	if other := s.entries[m.Index]; other != nil {
		s.spendBytes -= other.size()
		delete(s.entries, m.Index)
		delete(s.unmarked, m.Index)
		s.dequeue(func(index uint64) bool { return index == m.Index })
	}
	e := &entry{index: m.Index, count: count, raw: m.Data}
	if s.spendBytes+e.size() > c.cfg.SpendBytes {
		turnedAway.WithLabelValues("spends").Inc()
		s.overflowed = true
		return
	}
	if len(m.Xs) <= count*sigcheck.XsSize && s.spendBytes < c.cfg.SpendBytes/4 { // they must not crowd out spends
		e.xs = m.Xs
	}
	// A step needs the oldest first. Those of an earlier term are asked for, and come behind all that waited for the new leader.
	place, _ := slices.BinarySearchFunc(s.queue, e.index, func(queued *entry, index uint64) int { return cmp.Compare(queued.index, index) })
	s.entries[e.index], s.queue = e, slices.Insert(s.queue, place, e)
	if m.Term != 0 {
		s.unmarked[e.index] = m.Term
	}
	s.spendBytes += e.size()
	s.queued += count
	s.highest, s.lastEntry = max(s.highest, e.index), c.env.Elapsed()
	if answered := (ask{from.Name, e.index}); s.asked[answered] {
		delete(s.asked, answered)
		s.askedAt[from.Name] = s.lastEntry
	}
	if len(s.builds) > 0 && s.waitsFor(e.index) {
		s.flush()
	}
	c.pump()
}

// askForEntries asks for the entries that waiting parts refer to and that seem lost.
// Each slice's own leader is asked: a former one's parts may still be trickling in.
func (c *Checker) askForEntries(s *shard) {
	now := c.env.Elapsed()
	if now < s.nextAsk {
		return
	}
	tooMany := len(s.asked) > wire.MaxSliceEntries
	for replica, at := range s.askedAt {
		if now-at >= askAgain || tooMany {
			delete(s.askedAt, replica)
			maps.DeleteFunc(s.asked, func(a ask, _ bool) bool { return a.of == replica })
		}
	}
	lost := map[string][]uint64{}
	for _, b := range s.builds {
		lost[b.leader] = c.appendLost(lost[b.leader], s, b, now)
	}
	for _, leader := range slices.Sorted(maps.Keys(lost)) {
		if lost[leader] == nil {
			continue
		}
		if s.overflowed {
			s.overflowed = false
			s.discard(func(index uint64) bool { return !s.waitsFor(index) })
		}
		slices.Sort(lost[leader])
		s.askedAt[leader], s.nextAsk = now, now+askSpacing
		asks.WithLabelValues("entries").Inc()
		c.env.Send(leader, &wire.SliceNeed{Entries: lost[leader]})
	}
}

// appendLost adds the entries to ask a build's leader for, and notes them as asked. Entries
// come in order, so one seems lost if it is below the highest, or once the stream has paused.
func (c *Checker) appendLost(lost []uint64, s *shard, b *build, now time.Duration) []uint64 {
	quiet := now-s.lastEntry >= entryQuiet
	for _, p := range b.waiting {
		for _, offset := range p.waits {
			index := p.index(offset)
			missing := s.entryIn(p.Term, index) == nil && index > s.floor
			seemsLost := missing && (quiet || index <= s.highest)
			if seemsLost && !s.asked[ask{b.leader, index}] && len(lost) < maxAsk && !c.coming(s.id, index) {
				lost, s.asked[ask{b.leader, index}] = append(lost, index), true
			}
		}
	}
	return lost
}
