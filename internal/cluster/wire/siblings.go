package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A round's proofs share the siblings near the root, which are half of their bytes. So both ends of a
// connection keep the same table of the siblings that it has carried, and one in the table travels as its slot.
//
//	head   = version, packedKind, table's bits(1), size of the Data(4), the head of the Answers
//	record = as in Answers.Data, but that a state proof's first siblings are
//	         levels(1) known(levels/8, rounded up), and for each level a slot(2) or the hash(32)
//
// The table is a cache that clients need not trust: they verify the proofs that come out of it.
const (
	packedKind = 255
	packedHead = 2 + 1 + 4

	// A table has room for twice the proofs of the connection's busiest second, within these bounds.
	leastTableBits, mostTableBits = 8, 14
	maxPacked                     = 1 << 20 // bytes of Data

	// A proof's siblings are looked up from the root down until mostMisses in a row are new. Deeper ones seldom recur.
	mostMisses, mostLevels = 2, 32
	siblingsAt             = 2 // in a state proof, after its version and depth
)

var errBadPacking = errors.New("packed answers are malformed")

// Siblings is one end's table, for one connection. The zero value is ready.
type Siblings struct {
	table []proof.Hash

	// The rest is the sender's.
	since      time.Time
	proofs     int // since then
	head, bulk []byte
}

func (s *Siblings) slot(hash []byte) int {
	return int(binary.LittleEndian.Uint16(hash)) & (len(s.table) - 1)
}

// depthOf returns how many siblings lie in a body of some size, given its first two bytes or more.
func depthOf(kind Kind, size int, body []byte) int {
	if kind < Bound || kind > Pending || size < siblingsAt || size < siblingsAt+int(body[1])*proof.HashSize {
		return 0
	}
	return int(body[1])
}

// Pack returns what to write for the next message on the connection. That is valid until the next call.
func (s *Siblings) Pack(head, bulk []byte, now time.Time) (_, _ []byte) {
	if len(head) < 2 || head[1] != specOf((*Answers)(nil)).kind || len(bulk) > maxPacked {
		return head, bulk
	}
	proofs := countProofs(bulk)
	if now.Sub(s.since) > time.Second {
		s.since, s.proofs = now, 0
	}
	s.proofs += proofs
	if want := min(bits.Len(uint(s.proofs))+1, mostTableBits); want >= leastTableBits && 1<<want > len(s.table) {
		s.table = make([]proof.Hash, 1<<want)
	}
	if proofs == 0 || s.table == nil {
		return head, bulk
	}
	s.head = append(s.head[:0], Version, packedKind, byte(bits.TrailingZeros(uint(len(s.table)))))
	s.head = append(binary.BigEndian.AppendUint32(s.head, uint32(len(bulk))), head...)
	s.bulk = s.bulk[:0]
	for len(bulk) > 0 {
		a, rest, _ := NextAnswer(bulk)
		s.bulk, bulk = s.packRecord(append(s.bulk, bulk[:AnswerHead]...), a), rest
	}
	return s.head, s.bulk
}

// countProofs is zero if data is not whole records.
func countProofs(data []byte) (proofs int) {
	for len(data) > 0 {
		a, rest, err := NextAnswer(data)
		if err != nil {
			return 0
		}
		proofs, data = proofs+min(depthOf(a.Kind, len(a.Body), a.Body), 1), rest
	}
	return proofs
}

func (s *Siblings) packRecord(dst []byte, a Answer) []byte {
	depth := depthOf(a.Kind, len(a.Body), a.Body)
	if depth == 0 {
		return append(dst, a.Body...)
	}
	var room [mostLevels * proof.HashSize]byte
	packed, rest, levels, known := room[:0], a.Body[siblingsAt:], 0, uint32(0)
	for misses := 0; levels < min(depth, mostLevels) && misses < mostMisses; levels, rest = levels+1, rest[proof.HashSize:] {
		if kept := &s.table[s.slot(rest)]; *kept == proof.Hash(rest) {
			packed, known, misses = append(packed, rest[:2]...), known|1<<levels, 0
		} else {
			packed, *kept, misses = append(packed, rest[:proof.HashSize]...), proof.Hash(rest), misses+1
		}
	}
	dst = append(dst, a.Body[0], a.Body[1], byte(levels))
	for level := 0; level < levels; level += 8 {
		dst = append(dst, byte(known>>level))
	}
	return append(append(dst, packed...), rest...)
}

// Unpack undoes Pack, for each message in turn. After an error the connection is of no more use.
func (s *Siblings) Unpack(sender roster.Role, head, bulk []byte) (_, _ []byte, err error) {
	if len(head) < packedHead || head[1] != packedKind {
		return head, bulk, nil
	}
	tableBits, size := int(head[2]), int(binary.BigEndian.Uint32(head[3:]))
	if sender != roster.Aggregator || tableBits < leastTableBits || tableBits > mostTableBits || 1<<tableBits < len(s.table) || size > min(maxPacked, maxGrowth*len(bulk)) {
		return nil, nil, errBadPacking
	}
	if 1<<tableBits > len(s.table) {
		s.table = make([]proof.Hash, 1<<tableBits)
	}
	data := slices.Grow([]byte(nil), size)
	for len(bulk) > 0 {
		var ok bool
		if data, bulk, ok = s.unpackRecord(data, bulk); !ok || len(data) > size {
			return nil, nil, errBadPacking
		}
	}
	if len(data) != size {
		return nil, nil, errBadPacking
	}
	return head[packedHead:], data, nil
}

func (s *Siblings) unpackRecord(dst, src []byte) (_, rest []byte, ok bool) {
	if len(src) < AnswerHead {
		return nil, nil, false
	}
	kind, size := Kind(src[8]), int(binary.BigEndian.Uint16(src[9:]))
	dst, src = append(dst, src[:AnswerHead]...), src[AnswerHead:]
	if len(src) > siblingsAt && depthOf(kind, size, src) > 0 {
		levels := int(src[siblingsAt])
		hashesAt := siblingsAt + 1 + (levels+7)/8
		if levels > int(src[1]) || len(src) < hashesAt {
			return nil, nil, false
		}
		known := src[siblingsAt+1:]
		dst, src, size = append(dst, src[:siblingsAt]...), src[hashesAt:], size-siblingsAt-levels*proof.HashSize
		for level := range levels {
			switch isKnown := known[level/8]>>(level%8)&1 != 0; {
			case isKnown && len(src) >= 2:
				dst, src = append(dst, s.table[s.slot(src)][:]...), src[2:]
			case !isKnown && len(src) >= proof.HashSize:
				s.table[s.slot(src)] = proof.Hash(src)
				dst, src = append(dst, src[:proof.HashSize]...), src[proof.HashSize:]
			default:
				return nil, nil, false
			}
		}
	}
	if len(src) < size {
		return nil, nil, false
	}
	return append(dst, src[:size]...), src[size:], true
}
