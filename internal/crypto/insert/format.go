package insert

import (
	"encoding/binary"

	"keelstone.example/keelstone/proof"
)

const (
	// Version is the first byte of a round witness and of an audit page.
	Version = 1

	// NodeMarker stands where a bucket would have its count.
	NodeMarker = 0xff

	// The kinds of piece in an audit page.
	WitnessPiece = 0
	PlainPiece   = 1

	// PieceHeaderSize covers a piece's depth, kind and number of leaves.
	PieceHeaderSize = 1 + 1 + 4
)

// Opens says why adding leaves to a bucket needs the bucket's old leaves: a new
// tag equals an old one, or the bucket overflows. leaves is not empty. earlier is
// how many leaves the round's earlier steps have added; tags leaves theirs out.
func Opens(shape proof.Shape, tags []byte, earlier int, leaves []proof.Leaf) (clash, split bool) {
	split = len(tags)/proof.TagSize+earlier+len(leaves) > shape.Capacity(leaves[0].ID[0])
	for i := range leaves {
		if HasTag(tags, shape.Tag(leaves[i].ID)) {
			return true, split
		}
	}
	return false, split
}

// HasTag reports whether a bucket's tags include one. It tests four at a time.
func HasTag(tags []byte, tag uint16) bool {
	if len(tags) < 8 {
		return proof.FindTag(tags, tag)*proof.TagSize < len(tags)
	}
	const ones, tops = 0x0001000100010001, 0x8000800080008000
	want := uint64(tag>>8|tag<<8) * ones
	x := binary.LittleEndian.Uint64(tags[len(tags)-8:]) ^ want
	borrows := (x - ones) &^ x
	for ; len(tags) > 8; tags = tags[8:] {
		x = binary.LittleEndian.Uint64(tags) ^ want
		borrows |= (x - ones) &^ x
	}
	return borrows&tops != 0
}

// AppendClosed appends the witness of a bucket that Opens leaves shut.
func AppendClosed(dst, tags []byte, chain *proof.Hash) []byte {
	dst = append(append(dst, byte(len(tags)/proof.TagSize)), tags...)
	if len(tags) > 0 {
		dst = append(dst, chain[:]...)
	}
	return dst
}

// AppendOpened appends the witness of a bucket that Opens opens. It ends with room for
// all the bucket's leaves, which the caller writes in chain order.
func AppendOpened(dst, tags []byte) (_ []byte, room int) {
	count := len(tags) / proof.TagSize
	dst = append(append(dst, byte(count)), tags...)
	return append(dst, make([]byte, count*proof.LeafSize)...), len(dst)
}

// AppendPiece starts a piece of an audit page. A WitnessPiece's witness follows.
func AppendPiece(dst []byte, depth int, kind byte, leaves []proof.Leaf) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, byte(depth), kind), uint32(len(leaves)))
	return AppendLeaves(dst, leaves)
}

// AppendLeaves appends leaves in full.
func AppendLeaves(dst []byte, leaves []proof.Leaf) []byte {
	for i := range leaves {
		dst = leaves[i].Append(dst)
	}
	return dst
}

// DecodeLeaves appends the whole leaves in b to dst.
func DecodeLeaves(dst []proof.Leaf, b []byte) []proof.Leaf {
	for ; len(b) >= proof.LeafSize; b = b[proof.LeafSize:] {
		dst = append(dst, proof.DecodeLeaf(b))
	}
	return dst
}

// ByAge appends the leaves up to a round to old, and the others to added.
func ByAge(old, added, leaves []proof.Leaf, round uint64) (_, _ []proof.Leaf) {
	for i := range leaves {
		if leaves[i].Round <= round {
			old = append(old, leaves[i])
		} else {
			added = append(added, leaves[i])
		}
	}
	return old, added
}

// Merge appends two lists of leaves, each in ID order, to dst as one. It reports
// false, and stops, if an ID is in both. few may be the shorter by far.
func Merge(dst, many, few []proof.Leaf) (_ []proof.Leaf, ok bool) {
	for i := range few {
		n := Before(many, &few[i].ID)
		if n < len(many) && many[n].ID == few[i].ID {
			return dst, false
		}
		dst, many = append(append(dst, many[:n]...), few[i]), many[n:]
	}
	return append(dst, many...), true
}

// MergeInto is Merge in the memory of many, which grows as for append. No ID may be in both.
func MergeInto(many, few []proof.Leaf) []proof.Leaf {
	unmoved := len(many)
	many = append(many, few...)
	for i := len(few) - 1; i >= 0 && len(many) > len(few); i-- {
		for ; unmoved > 0 && Less(&few[i].ID, &many[unmoved-1].ID); unmoved-- {
			many[unmoved+i] = many[unmoved-1]
		}
		many[unmoved+i] = few[i]
	}
	return many
}

// Before returns how many leaves at the front of a list in ID order come before
// an ID. It is for a cursor, which seldom has far to go.
func Before(leaves []proof.Leaf, id *proof.Hash) (n int) {
	for n < len(leaves) && Less(&leaves[n].ID, id) {
		n++
	}
	return n
}
