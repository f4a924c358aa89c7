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
func (t *subtree) find(prefix uint16) int {
	return sort.Search(len(t.parts), func(i int) bool { return t.parts[i].last >= prefix })
}

// partition is the leaves under a range of 16-bit prefixes in one subtree.
type partition struct {
	first, last uint16
	base, delta *run
	mem         memtable

	flushed uint64 // the runs hold every leaf up to this round
	round   uint64 // the runs and the memtable hold exactly those up to this

	// The first journaled leaves of the memtable, which are whole rounds, are
	// also in the journal, from page journalFrom on.
	journaled, journalFrom int
}

func (p *partition) subtree() uint8 { return uint8(p.first >> 8) }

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
		p.mem.add(&leaves[i])
	}
	p.round = round
}

// partitionsOf makes a partition of each piece, the last reaching up to last.
func partitionsOf(pieces []piece, last uint16, round uint64) []*partition {
	parts := make([]*partition, len(pieces))
	for i := len(pieces) - 1; i >= 0; i-- {
		parts[i] = &partition{first: pieces[i].first, last: last, base: pieces[i].run, flushed: round, round: round}
		last = pieces[i].first - 1
	}
	return parts
}

// upTo counts the leading leaves whose first 64 bits are at most high.
func upTo(sorted []proof.Leaf, high uint64) int {
	return sort.Search(len(sorted), func(i int) bool { return head(&sorted[i]) > high })
}

// throughPrefix counts the leading leaves whose prefix is at most last.
func throughPrefix(sorted []proof.Leaf, last uint16) int {
	return upTo(sorted, selectPrefixes(0, last, 0, 0).high)
}

// prefixRange returns the first and last 16-bit prefixes of a subtree.
func prefixRange(subtree uint8) (first, last uint16) {
	return uint16(subtree) << 8, uint16(subtree)<<8 | 0xff
}
