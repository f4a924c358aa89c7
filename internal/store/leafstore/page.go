package leafstore

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Every page starts with a checksum. A page of leaves goes on, big-endian:
//
//	count u8, shared u8, width u8, zero u8, lowest round u64, first 8 bytes of the first ID
//	count times: ID without its shared first bytes, payload, (round - lowest) in width bytes
const (
	pageSize     = disk.Align
	checksumSize = 4
	pageHeader   = checksumSize + 4 + 8 + 8
	hashSize     = len(proof.Hash{})
	maxShared    = 7

	maxPageLeaves = (pageSize - pageHeader) / (2*hashSize - maxShared)
	minPageLeaves = (pageSize - pageHeader) / (2*hashSize + 8) // in a page that is full
)

var errBadPage = fmt.Errorf("malformed page: %w", disk.ErrCorrupt)

// head returns the first 64 bits of a leaf's ID.
func head(l *proof.Leaf) uint64 { return binary.BigEndian.Uint64(l.ID[:]) }

// idPrefix is the first 24 bits of an ID. Partitions are cut between these.
type idPrefix uint32

// belowPrefix is how many bits of a head follow the prefix.
const belowPrefix = 40

func prefixOf(l *proof.Leaf) idPrefix { return idPrefix(head(l) >> belowPrefix) }

// pageSum is the checksum of a page that is number n of the given owner.
func pageSum(page []byte, owner uint64, n int) uint32 {
	place := (owner<<32 + uint64(n)) * 0x9e3779b97f4a7c15
	return disk.Checksum(uint32(place>>32), page[checksumSize:pageSize])
}

type pageLayout struct {
	count, shared, width int
	lowest               uint64
}

func (l pageLayout) recordSize() int { return 2*hashSize - l.shared + l.width }
func (l pageLayout) fits() bool      { return pageHeader+l.count*l.recordSize() <= pageSize }

// layOut finds the most leaves that fit a page.
func layOut(leaves []proof.Leaf) (best pageLayout) {
	var differing uint64
	lowest, highest := leaves[0].Round, leaves[0].Round
	for i := range leaves {
		differing |= head(&leaves[i]) ^ head(&leaves[0])
		lowest, highest = min(lowest, leaves[i].Round), max(highest, leaves[i].Round)
		next := pageLayout{
			count:  i + 1,
			shared: min(bits.LeadingZeros64(differing)/8, maxShared),
			width:  (bits.Len64(highest-lowest) + 7) / 8,
			lowest: lowest,
		}
		if !next.fits() {
			break
		}
		best = next
	}
	return best
}

// encodePage fills a page, but for its checksum, from the front of leaves, and
// returns how many it took.
func encodePage(page []byte, leaves []proof.Leaf) int {
	l := layOut(leaves)
	page[4], page[5], page[6], page[7] = byte(l.count), byte(l.shared), byte(l.width), 0
	binary.BigEndian.PutUint64(page[8:], l.lowest)
	binary.BigEndian.PutUint64(page[16:], head(&leaves[0]))
	at := pageHeader
	for i := range leaves[:l.count] {
		leaf := &leaves[i]
		at += copy(page[at:], leaf.ID[l.shared:])
		*(*proof.Hash)(page[at:]) = leaf.Payload
		at += hashSize
		for shift := 8 * (l.width - 1); shift >= 0; shift -= 8 {
			page[at] = byte((leaf.Round - l.lowest) >> shift)
			at++
		}
	}
	clear(page[at:pageSize])
	return l.count
}

// decodePage appends those of a page's leaves that sel selects.
func decodePage(dst []proof.Leaf, page []byte, sel selection) ([]proof.Leaf, error) {
	l := pageLayout{int(page[4]), int(page[5]), int(page[6]), binary.BigEndian.Uint64(page[8:])}
	inRange := l.count > 0 && l.shared <= maxShared && l.width <= 8
	if !inRange || page[7] != 0 || !l.fits() {
		return dst, errBadPage
	}
	// Each field is loaded at full width, from its end backwards, and masked.
	idMask := ^uint64(0) >> (8 * l.shared)
	shared := binary.BigEndian.Uint64(page[16:]) &^ idMask
	roundMask := ^(^uint64(0) << (8 * l.width))
	size := l.recordSize()
	for at, end := pageHeader, pageHeader+l.count*size; at < end; at += size {
		record := page[at-l.shared : at+size]
		first := shared | binary.BigEndian.Uint64(record)&idMask
		round := l.lowest + binary.BigEndian.Uint64(record[len(record)-8:])&roundMask
		if !sel.has(first, round) {
			continue
		}
		dst = append(dst, proof.Leaf{})
		leaf := &dst[len(dst)-1]
		leaf.ID, leaf.Payload, leaf.Round = proof.Hash(record), proof.Hash(record[hashSize:]), round
		binary.BigEndian.PutUint64(leaf.ID[:], first)
	}
	return dst, nil
}
