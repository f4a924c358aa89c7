package wal

import (
	"encoding/binary"
	"fmt"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A record is two copies of its header, each a disk record in a slot of its
// own, then the data, then zeros up to a block boundary. With two copies, a
// flipped bit never hides which entry a record is or where the next begins.
// Each slot ends in a termSum, which earlier releases left zero and do not read.
//
// In version 2 the header ends in the entry's two links, and the state in the base's. An entry that has
// none keeps version 1, so that a record which is mended takes the room that it had.
const (
	version           = 1
	linkedVersion     = 2
	headerSize        = 2 + 5*8 + 2*4
	headerSlot        = 64
	linksSize         = 2 * len(proof.Hash{})
	stateFile         = "state"
	unlinkedStateSize = 1 + 3*8
	stateSize         = unlinkedStateSize + len(proof.Hash{})
	segmentName       = "%016x-%016x.seg" // sequence number, salt
)

// termSum stands for a term in the few bytes that a slot has to spare. Zero stands for none.
// It is only ever compared with a known term's, so it needs no checksum of its own.
type termSum [5]byte

func sumOfTerm(term uint64) termSum {
	sum := disk.Checksum(0, binary.BigEndian.AppendUint64(nil, term))
	return termSum(binary.BigEndian.AppendUint32([]byte{1}, sum))
}

type header struct {
	proof.Position
	previousTerm   uint64
	twoBack        termSum // of the entry before the previous one, in case that one's header is lost
	marked         uint64  // the log was final up to here when the entry was added
	size           uint32
	sum            uint32
	opensBatch     bool // every record before this one was synced before it was written
	vouched        bool // see Entry
	previous, link proof.Hash
}

// The header's flags. Version 1 has only the first.
const (
	opensBatchFlag = 1 << iota
	vouchedFlag
)

// slot is the room of one copy of the header.
func (h *header) slot() int {
	if h.link.IsZero() {
		return headerSlot
	}
	return headerSlot + linksSize
}

func (h *header) dataOffset() int { return 2 * h.slot() }

// stored is the length of the record on disk.
func (h *header) stored() int64 {
	return (int64(h.dataOffset()) + int64(h.size) + disk.Align - 1) / disk.Align * disk.Align
}

// put fills dst, which is h.stored() long, with the record. The salt is that
// of the segment's name. It tells this use of the file from earlier ones, and
// a real header from one that a client hid in its data.
func (h *header) put(dst []byte, salt uint64, data []byte) {
	b := append(make([]byte, 0, headerSize+linksSize), version, 0)
	if h.opensBatch {
		b[1] |= opensBatchFlag
	}
	for _, v := range [...]uint64{salt, h.Term, h.Index, h.previousTerm, h.marked} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, h.size), h.sum)
	if !h.link.IsZero() {
		b[0] = linkedVersion
		if h.vouched {
			b[1] |= vouchedFlag
		}
		b = append(append(b, h.previous[:]...), h.link[:]...)
	}
	slot, start := h.slot(), h.dataOffset()
	clear(dst[:start])
	copy(dst[len(disk.AppendRecord(dst[:0], b)):], h.twoBack[:])
	copy(dst[slot:], dst[:slot])
	clear(dst[start+copy(dst[start:], data):])
}

// parseHeader reads the header of the record that starts block. Where its second copy is depends on its version.
func parseHeader(block []byte, salt uint64) (header, bool) {
	for _, at := range [...]int{0, headerSlot, headerSlot + linksSize} {
		if h, ok := parseSlot(block[min(at, len(block)):], salt); ok && (at == 0 || at == h.slot()) {
			return h, true
		}
	}
	return header{}, false
}

func parseSlot(slot []byte, salt uint64) (h header, ok bool) {
	b, _, err := disk.ReadRecord(slot[:min(len(slot), headerSlot+linksSize)])
	switch {
	case err != nil:
		return h, false
	case len(b) == headerSize+linksSize && b[0] == linkedVersion:
		h.previous, h.link = proof.Hash(b[headerSize:]), proof.Hash(b[headerSize+len(h.previous):])
	case len(b) != headerSize || b[0] != version || b[1] > opensBatchFlag:
		return h, false
	}
	if b[1] > opensBatchFlag|vouchedFlag || len(slot) < h.slot() || len(b)-headerSize != h.slot()-headerSlot {
		return h, false
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(b[2+8*i:]) }
	h.Position, h.previousTerm, h.marked = proof.Position{Term: word(1), Index: word(2)}, word(3), word(4)
	h.size, h.sum, h.opensBatch = uint32(word(5)>>32), uint32(word(5)), b[1]&opensBatchFlag != 0
	h.vouched = b[1]&vouchedFlag != 0
	h.twoBack = termSum(slot[disk.RecordHeader+len(b):])
	return h, word(0) == salt && h.size <= MaxEntry && h.marked < h.Index
}

func parseSegmentName(name string) (sequence, salt uint64, ok bool) {
	_, err := fmt.Sscanf(name, segmentName, &sequence, &salt)
	return sequence, salt, err == nil && name == fmt.Sprintf(segmentName, sequence, salt)
}

func (l *Log) encodeState() []byte {
	b := binary.BigEndian.AppendUint64([]byte{linkedVersion}, l.term)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, l.base.Term), l.base.Index)
	return append(b, l.baseLink[:]...)
}

func (l *Log) parseState(b []byte) error {
	switch {
	case len(b) == 0:
		return nil
	case b[0] == linkedVersion && len(b) == stateSize:
		l.baseLink = proof.Hash(b[unlinkedStateSize:])
	case b[0] != version || len(b) != unlinkedStateSize:
		return fmt.Errorf("the log's format, version %d, is unknown: run the release that wrote it", b[0])
	}
	l.term = binary.BigEndian.Uint64(b[1:])
	l.base = proof.Position{Term: binary.BigEndian.Uint64(b[9:]), Index: binary.BigEndian.Uint64(b[17:])}
	return nil
}
