package disk

import (
	"bytes"
	"slices"
)

// A cell's copy is laid out in sectors, each with two blocks of its protected record and
// then a stamp: the low byte of the copy's sequence, and its inverse. A power loss leaves
// each sector as it was or as it was to be. So a torn copy has a sound sector with another
// write's stamp, and a copy that was whole has none, however it has been damaged since.
const (
	stampedVersion = 4
	sectorData     = 2 * blockSize
)

// appendStamped appends blocks as whole sectors.
func appendStamped(dst, blocks []byte, sequence uint64) []byte {
	dst = slices.Grow(dst, stampedSize(len(blocks)))
	for data := range slices.Chunk(blocks, sectorData) {
		dst = append(append(dst, data...), make([]byte, sectorData-len(data))...)
		dst = append(dst, byte(sequence), ^byte(sequence))
	}
	return dst
}

// stampedSize is the room that so many bytes of blocks take.
func stampedSize(n int) int { return (n + sectorData - 1) / sectorData * sectorSize }

func withoutStamps(buf []byte) []byte {
	blocks := make([]byte, 0, len(buf))
	for sector := range slices.Chunk(buf, sectorSize) {
		blocks = append(blocks, sector[:min(len(sector), sectorData)]...)
	}
	return blocks
}

// isStamped reports whether buf starts as a stamped copy does.
func isStamped(buf []byte) bool {
	return len(buf) >= blockSize && bytes.HasPrefix(correct([blockSize]byte(buf)), marker(stampedVersion))
}

// showsTear reports whether a stamped copy has a sector that its write never reached.
func showsTear(buf []byte) bool {
	if !isStamped(buf) {
		return false
	}
	sequence, _ := sequenceAt(buf)
	length, _ := payloadLength(correct([blockSize]byte(buf))[markerSize:])
	size := stampedSize(protectedSize(int(min(length, int64(len(buf))))))
	for sector := range slices.Chunk(buf[:min(size, len(buf)/sectorSize*sectorSize)], sectorSize) {
		blocks := appendBlock(appendBlock(nil, sector[:blockData]), sector[blockSize:][:blockData])
		if stamp := sector[sectorData]; stamp != byte(sequence) && bytes.Equal(sector, appendStamped(nil, blocks, uint64(stamp))) {
			return true
		}
	}
	return false
}
