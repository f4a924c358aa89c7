package disk

import (
	"bytes"
	"fmt"
	"slices"
)

// A protected record survives flipped bits. It is two records, a constant marker
// and then the payload, cut into blocks with parity. Version 1 had one plain
// record in its place. The marker looks like such a record in a Cell, so that a
// release that knows only version 1 stops, and does not take the file for damaged.
//
// The marker holds the version of the whole file's layout. A Cell's is stampedVersion, and was protectedVersion.
// WriteFile stored one record in the latter, and stores two in twoCopiesVersion.
const (
	plainVersion, protectedVersion, twoCopiesVersion = 1, 2, 3

	markerSize        = RecordHeader + 9
	protectedOverhead = markerSize + RecordHeader
)

func marker(version byte) []byte {
	return AppendRecord(nil, []byte{version}, make([]byte, markerSize-RecordHeader-1))
}

// protectedSize is the room that a payload of n bytes takes.
func protectedSize(n int) int { return (protectedOverhead + n + blockData - 1) / blockData * blockSize }

// protectedCapacity is the largest payload that fits n bytes.
func protectedCapacity(n int) int { return n/blockSize*blockData - protectedOverhead }

// appendProtected appends one protected record, whose payload is the parts joined.
func appendProtected(dst []byte, version byte, parts ...[]byte) []byte {
	records := AppendRecord(marker(version), parts...)
	dst = slices.Grow(dst, protectedSize(len(records)-protectedOverhead))
	for data := range slices.Chunk(records, blockData) {
		dst = appendBlock(dst, data)
	}
	return dst
}

// readProtected returns the payload of the protected record that buf starts with.
func readProtected(buf []byte, version byte) (payload []byte, ok bool) {
	var data []byte
	for size := int64(protectedOverhead); int64(len(data)) < size; buf = buf[blockSize:] {
		if len(buf) < blockSize {
			return nil, false
		}
		data = append(data, correct([blockSize]byte(buf))...)
		if !bytes.HasPrefix(data, marker(version)) {
			return nil, false
		}
		length, _ := payloadLength(data[markerSize:]) // ReadRecord judges it
		size = protectedOverhead + length
	}
	payload, _, err := ReadRecord(data[markerSize:])
	return payload, err == nil
}

// checkVersion refuses a file that starts with the marker of a later release.
func checkVersion(buf []byte, newest byte) error {
	if payload, _, err := ReadRecord(buf); err == nil && len(payload) >= markerSize-RecordHeader && payload[0] > newest {
		return fmt.Errorf("format version %d is unknown: run the release that wrote it", payload[0])
	}
	return nil
}
