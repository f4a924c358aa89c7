package insert

import (
	"encoding/binary"
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// Position is a place in the tree: the IDs whose first Depth bits are those of
// Start. The other bits of Start are zero.
type Position struct {
	Start proof.Hash
	Depth int
}

// At returns the position at a depth on an ID's path.
func At(id *proof.Hash, depth int) Position {
	p := Position{Depth: depth}
	if depth < 64 {
		binary.BigEndian.PutUint64(p.Start[:], binary.BigEndian.Uint64(id[:])&^(^uint64(0)>>depth))
		return p
	}
	whole := copy(p.Start[:depth/8], id[:])
	if depth%8 != 0 {
		p.Start[whole] = id[whole] &^ (0xff >> (depth % 8))
	}
	return p
}

// Holds reports whether an ID lies under p.
func (p *Position) Holds(id *proof.Hash) bool { return sharePrefix(&p.Start, id, p.Depth) }

// sharePrefix is Hash.SharesPrefix, in one step at the depths that random IDs reach.
func sharePrefix(a, b *proof.Hash, depth int) bool {
	if depth < 64 {
		return (binary.BigEndian.Uint64(a[:])^binary.BigEndian.Uint64(b[:]))>>(64-depth) == 0
	}
	return a.SharesPrefix(b, depth)
}

// Count returns how many leaves at the front of a list lie under p. The list is
// in ID order and has no leaf before p.
func (p *Position) Count(leaves []proof.Leaf) int {
	low, high := 0, len(leaves)
	for low < high {
		if mid := int(uint(low+high) >> 1); p.Holds(&leaves[mid].ID) {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

// IsRight reports whether p is its parent's right child.
func (p *Position) IsRight() bool { return p.Start.Bit(p.Depth-1) == 1 }

// End returns the first ID after p, or zero if there is none.
func (p *Position) End() proof.Hash {
	end := p.Start
	for bit := p.Depth - 1; bit >= 0; bit-- {
		end[bit/8] ^= 0x80 >> (bit % 8)
		if end.Bit(bit) == 1 {
			break
		}
	}
	return end
}

// Widest returns the largest position that starts at an ID and lies in one subtree.
func Widest(start proof.Hash) Position {
	depth := 8 * proof.HashSize
	for depth > proof.TopDepth && start.Bit(depth-1) == 0 {
		depth--
	}
	return Position{start, depth}
}

// Split returns how many of a node's leaves, in ID order, go to its left.
func Split(leaves []proof.Leaf, depth int) int {
	index, mask := depth/8%proof.HashSize, byte(0x80)>>(depth%8)
	if len(leaves) <= 8 { // counting has no branch to mispredict
		right := 0
		for i := range leaves {
			right += int(leaves[i].ID[index]&mask+0x7f) >> 7
		}
		return len(leaves) - right
	}
	low, high := 0, len(leaves)
	for low < high {
		if mid := int(uint(low+high) >> 1); leaves[mid].ID[index]&mask == 0 {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

// SharedBits returns how many leading bits all of some leaves share. They are in ID order, and at least one.
func SharedBits(leaves []proof.Leaf) int {
	first, last := &leaves[0].ID, &leaves[len(leaves)-1].ID
	for at := 0; at < proof.HashSize && first != last; at += 8 {
		if differ := binary.BigEndian.Uint64(first[at:]) ^ binary.BigEndian.Uint64(last[at:]); differ != 0 {
			return 8*at + bits.LeadingZeros64(differ)
		}
	}
	return 8 * proof.HashSize
}

// Less orders IDs, as Hash.Compare does but without copying them.
func Less(a, b *proof.Hash) bool {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return x < y
	}
	return string(a[8:]) < string(b[8:])
}
