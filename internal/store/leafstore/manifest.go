package leafstore

import (
	"encoding/binary"
	"fmt"
	"math"

	"keelstone.example/keelstone/internal/sys/disk"
)

// The manifest is a sequence of varints. Its version also covers the pages.
//
//	manifest  = version, pages a block, last run ID, journal end, blocks trimmed, blocks, 256 subtrees
//	subtree   = count, partitions
//	partition = low two bytes of its last prefix, round, leaves journaled, [round flushed, first journal page], base, delta
//	run       = ID, or zero for none, [leaves, pages, lowest round, highest round, count of blocks in its index, the other blocks]
//	blocks    = count, the signed difference of each from the one before
//
// Versions 1 and 2 are read as they are. They give only the middle byte of a prefix,
// whose last is 0xff. Their runs have no blocks in the index, and no count of them.
const oldestVersion, formatVersion = 1, 3

// manifest is the parsed form.
type manifest struct {
	blockPages int
	lastRun    uint64
	journal    journal
	parts      [256][]*partition
}

func appendInts(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

func (s *Store) appendManifest(dst []byte) []byte {
	dst = appendInts(dst, formatVersion, uint64(s.space.blockPages), s.lastRun.Load(), uint64(s.journal.end), uint64(s.journal.trimmed))
	dst = appendBlocks(dst, s.journal.blocks)
	for i := range s.subtrees {
		dst = appendInts(dst, uint64(len(s.subtrees[i].named())))
		for _, p := range s.subtrees[i].named() {
			dst = appendInts(dst, uint64(p.last&0xffff), p.onDisk(), uint64(p.journaled))
			if p.journaled > 0 {
				dst = appendInts(dst, p.flushed, uint64(p.journalFrom))
			}
			dst = appendRun(appendRun(dst, p.base), p.delta)
		}
	}
	return dst
}

func appendRun(dst []byte, r *run) []byte {
	if r == nil {
		return append(dst, 0)
	}
	return appendBlocks(appendInts(dst, r.owner, uint64(r.leaves), uint64(r.pages), r.minRound, r.maxRound, uint64(r.listed)), r.blocks[r.listed-r.trimmed:])
}

func appendBlocks(dst []byte, blocks []uint32) []byte {
	dst = appendInts(dst, uint64(len(blocks)))
	previous := int64(0)
	for _, b := range blocks {
		dst, previous = binary.AppendVarint(dst, int64(b)-previous), int64(b)
	}
	return dst
}

// maxCount bounds every count of leaves or pages, far above any real one.
const maxCount = 1 << 48

type manifestParser struct {
	manifest
	rest  []byte
	bad   bool
	early bool // version 1 or 2
}

func parseManifest(encoded []byte) (*manifest, error) {
	m := &manifestParser{rest: encoded}
	version := m.uint()
	if version < oldestVersion || version > formatVersion {
		return nil, fmt.Errorf("the leaf store's format version %d is unknown: run the release that wrote it", version)
	}
	m.early = version < 3
	m.blockPages, m.lastRun = m.count(maxBlockPages), m.uint()
	j := &m.journal
	j.end, j.trimmed, j.blocks = m.count(maxCount), m.count(maxCount), m.blocks()
	m.require(m.blockPages > 0 && j.trimmed*m.blockPages <= j.end && j.end <= (j.trimmed+len(j.blocks))*m.blockPages)
	for i := range m.parts {
		next, last := i<<16, i<<16|0xffff
		for range m.count(min(1<<16, len(m.rest))) {
			p := m.partition(next)
			m.require(next <= last && p.first <= p.last)
			m.parts[i], next = append(m.parts[i], p), int(p.last)+1
		}
		m.require(m.parts[i] == nil || next == last+1)
	}
	if m.bad || len(m.rest) > 0 {
		return nil, fmt.Errorf("%s is malformed: %w", manifestName, disk.ErrCorrupt)
	}
	return &m.manifest, nil
}

func (m *manifestParser) require(ok bool) {
	if !ok {
		m.bad, m.rest = true, nil
	}
}

func (m *manifestParser) skip(n int) {
	m.require(n > 0)
	if !m.bad {
		m.rest = m.rest[n:]
	}
}

func (m *manifestParser) uint() uint64 {
	v, n := binary.Uvarint(m.rest)
	m.skip(n)
	return v
}

func (m *manifestParser) count(limit int) int {
	v := m.uint()
	m.require(v <= uint64(limit))
	if m.bad {
		return 0
	}
	return int(v)
}

func (m *manifestParser) blocks() []uint32 {
	blocks := make([]uint32, m.count(len(m.rest)))
	block := int64(0)
	for i := range blocks {
		step, n := binary.Varint(m.rest)
		m.skip(n)
		block += step
		m.require(0 <= block && block <= math.MaxUint32)
		blocks[i] = uint32(block)
	}
	return blocks
}

func (m *manifestParser) lastPrefix() int {
	if m.early {
		return m.count(0xff)<<8 | 0xff
	}
	return m.count(0xffff)
}

func (m *manifestParser) partition(first int) *partition {
	p := &partition{first: idPrefix(first), last: idPrefix(first&^0xffff | m.lastPrefix())}
	p.round, p.journaled = m.uint(), m.count(maxCount)
	p.flushed = p.round
	if p.journaled > 0 {
		p.flushed, p.journalFrom = m.uint(), m.count(m.journal.end)
		m.require(p.flushed < p.round && p.journalFrom >= m.journal.trimmed*m.blockPages)
	}
	p.base, p.delta = m.run(), m.run()
	return p
}

func (m *manifestParser) run() *run {
	id := m.uint()
	if id == 0 {
		return nil
	}
	r := &run{leaves: m.count(maxCount), pages: m.count(maxCount), minRound: m.uint(), maxRound: m.uint()}
	if !m.early {
		r.listed = m.count(r.pages)
	}
	r.owner, r.trimmed, r.blocks = id, r.listed, m.blocks()
	m.require(id <= m.lastRun && r.pages > 0)
	m.require(r.listed*m.blockPages <= r.pages && r.totalPages() <= (r.listed+len(r.blocks))*m.blockPages)
	return r
}
