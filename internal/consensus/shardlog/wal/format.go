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
const (
	version     = 1
	headerSize  = 2 + 5*8 + 2*4
	headerSlot  = 64
	dataOffset  = 2 * headerSlot
	stateFile   = "state"
	stateSize   = 1 + 3*8
	segmentName = "%016x-%016x.seg" // sequence number, salt
)

// termSum stands for a term in the few bytes that a slot has to spare. Zero stands for none.
// It is only ever compared with a known term's, so it needs no checksum of its own.
type termSum [5]byte

func sumOfTerm(term uint64) termSum {
	sum := disk.Checksum(0, binary.BigEndian.AppendUint64(nil, term))
	return termSum(binary.BigEndian.AppendUint32([]byte{1}, sum))
}

const termSumOffset = disk.RecordHeader + headerSize

type header struct {
	proof.Position
	previousTerm uint64
	twoBack      termSum // of the entry before the previous one, in case that one's header is lost
	marked       uint64  // the log was final up to here when the entry was added
	size         uint32
	sum          uint32
	opensBatch   bool // every record before this one was synced before it was written
}

// stored is the length of the record on disk.
func (h *header) stored() int64 {
	return (dataOffset + int64(h.size) + disk.Align - 1) / disk.Align * disk.Align
}

// put fills dst, which is h.stored() long, with the record. The salt is that
// of the segment's name. It tells this use of the file from earlier ones, and
// a real header from one that a client hid in its data.
func (h *header) put(dst []byte, salt uint64, data []byte) {
	b := append(make([]byte, 0, headerSize), version, 0)
	if h.opensBatch {
		b[1] = 1
	}
	for _, v := range [...]uint64{salt, h.Term, h.Index, h.previousTerm, h.marked} {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, h.size), h.sum)
	clear(dst[:dataOffset])
	disk.AppendRecord(dst[:0], b)
	copy(dst[termSumOffset:], h.twoBack[:])
	copy(dst[headerSlot:], dst[:headerSlot])
	clear(dst[dataOffset+copy(dst[dataOffset:], data):])
}

// parseHeader reads the header of the record that starts block.
func parseHeader(block []byte, salt uint64) (header, bool) {
	for at := 0; at < dataOffset && at+headerSlot <= len(block); at += headerSlot {
		b, _, err := disk.ReadRecord(block[at : at+headerSlot])
		if err != nil || len(b) != headerSize || b[0] != version || b[1] > 1 {
			continue
		}
		word := func(i int) uint64 { return binary.BigEndian.Uint64(b[2+8*i:]) }
		h := header{
			Position:     proof.Position{Term: word(1), Index: word(2)},
			previousTerm: word(3), twoBack: termSum(block[at+termSumOffset:]), marked: word(4),
			size: uint32(word(5) >> 32), sum: uint32(word(5)), opensBatch: b[1] == 1,
		}
		if word(0) == salt && h.size <= MaxEntry && h.marked < h.Index {
			return h, true
		}
	}
	return header{}, false
}

func parseSegmentName(name string) (sequence, salt uint64, ok bool) {
	_, err := fmt.Sscanf(name, segmentName, &sequence, &salt)
	return sequence, salt, err == nil && name == fmt.Sprintf(segmentName, sequence, salt)
}

func encodeState(term uint64, base proof.Position) []byte {
	b := binary.BigEndian.AppendUint64([]byte{version}, term)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, base.Term), base.Index)
}

func parseState(b []byte) (term uint64, base proof.Position, err error) {
	switch {
	case len(b) == 0:
		return 0, base, nil
	case b[0] != version || len(b) != stateSize:
		return 0, base, fmt.Errorf("the log's format, version %d, is unknown: run the release that wrote it", b[0])
	}
	base = proof.Position{Term: binary.BigEndian.Uint64(b[9:]), Index: binary.BigEndian.Uint64(b[17:])}
	return binary.BigEndian.Uint64(b[1:]), base, nil
}
