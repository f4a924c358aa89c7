package leafstore

import (
	"sort"

	"keelstone.example/keelstone/proof"
)

// subtree is one of the 256 parts of the tree. It is held if it has partitions.
// Changing it takes both of the store's locks, and reading it either, except
// where a field names one.
type subtree struct {
	parts   []*partition  // in order, covering the subtree
	pending []roundLeaves // mu: appended, but not yet in memtables
	head    uint64        // mu: the newest round that can be read
	durable uint64        // the round that the stored manifest gives it
	stored  bool          // the stored manifest has it
	drops   int           // times dropped
	damage  error         // work: found by a rewrite; it gets no more until dropped

	aside         []*partition // what the manifest keeps of it while it is not held: see SetAside
	beforeSetback []*partition // see SetBackFrom
}

type roundLeaves struct {
	round  uint64
	leaves []proof.Leaf
}

func (t *subtree) held() bool { return len(t.parts) > 0 }

// named returns the partitions that the manifest gives it.
func (t *subtree) named() []*partition {
	if t.held() {
		return t.parts
	}
	return t.aside
}

// find returns the index of the partition that covers a prefix.
func (t *subtree) find(prefix idPrefix) int {
	return sort.Search(len(t.parts), func(i int) bool { return t.parts[i].last >= prefix })
}

// partition is the leaves under a range of prefixes in one subtree.
type partition struct {
	first, last idPrefix
	base, delta *run
	mem         memtable

	flushed uint64 // the runs hold every leaf up to this round
	round   uint64 // the runs and the memtable hold exactly those up to this

	// The first journaled leaves of the memtable, which are whole rounds, are
	// also in the journal, from page journalFrom on.
	journaled, journalFrom int
}

func (p *partition) subtree() uint8 { return uint8(p.first >> 16) }

// fresh counts the leaves that are not in the base.
func (p *partition) fresh() int { return p.delta.len() + p.mem.len }

func (p *partition) len() int { return p.base.len() + p.fresh() }

// onDisk is the round up to which every leaf is in a run or the journal.
func (p *partition) onDisk() uint64 {
	if p.journaled >= p.mem.len {
		return p.round
	}
	return p.mem.at(p.journaled).Round - 1
}

// absorb adds a round's leaves, which are the partition's own, unless it has
// that round already.
func (p *partition) absorb(round uint64, leaves []proof.Leaf) {
	if round <= p.round {
		return
	}
	if p.mem.len == 0 {
		p.flushed = p.round
	}
	for i := range leaves {
		p.remember(&leaves[i])
	}
	p.round = round
}

// remember adds a leaf to the memtable.
func (p *partition) remember(leaf *proof.Leaf) {
	if p.mem.len == 0 {
		p.mem.shift = keyShift(p.first, p.last)
	}
	p.mem.add(leaf)
}

// Every commit names every partition. So once a store has about fewPartitions, they
// grow with it, up to maxStretch times their first size.
const fewPartitions, maxStretch = 512, 4

// partitionLeaves returns the size at which a partition now splits.
func (s *Store) partitionLeaves() int {
	least := s.options.PartitionLeaves
	return min(max(int(s.space.size()/leafBytes/fewPartitions), least), maxStretch*least)
}

// partitionsOf makes a partition of each piece, the last reaching up to last.
func partitionsOf(pieces []piece, last idPrefix, round uint64) []*partition {
	parts := make([]*partition, len(pieces))
	for i := len(pieces) - 1; i >= 0; i-- {
		parts[i] = &partition{first: pieces[i].first, last: last, base: pieces[i].run, flushed: round, round: round}
		last = pieces[i].first - 1
	}
	return parts
}

// runsOf lists the bases and deltas of some partitions.
func runsOf(parts []*partition) (runs []*run) {
	for _, p := range parts {
		for _, r := range [...]*run{p.base, p.delta} {
			if r != nil {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// upTo counts the leading leaves whose first 64 bits are at most high.
func upTo(sorted []proof.Leaf, high uint64) int {
	return sort.Search(len(sorted), func(i int) bool { return head(&sorted[i]) > high })
}

// throughPrefix counts the leading leaves whose prefix is at most last.
func throughPrefix(sorted []proof.Leaf, last idPrefix) int {
	return upTo(sorted, selectPrefixes(0, last, 0, 0).high)
}

// prefixRange returns the first and last prefixes of a subtree.
func prefixRange(subtree uint8) (first, last idPrefix) {
	return idPrefix(subtree) << 16, idPrefix(subtree)<<16 | 0xffff
}
