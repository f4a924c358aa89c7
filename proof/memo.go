package proof

import (
	"bytes"
	"sync/atomic"
)

const (
	memoDepth = 10   // levels remembered: 360 KiB a round
	memoAfter = 4096 // proofs of one round before that pays
)

// pathMemo spares a busy client from hashing the top of the tree for each of a
// round's proofs. It is only a cache: a hit needs the same ID prefix, sibling
// bytes and node hash as a proof that did lead to the root.
type pathMemo struct {
	proofs atomic.Uint32
	tops   atomic.Pointer[[1 << memoDepth]atomic.Pointer[pathTop]]
}

type pathTop struct {
	siblings [memoDepth * HashSize]byte
	node     Hash // at memoDepth
}

// reaches reports whether bucket and siblings lead to root, which must be the
// same on every call. A nil memo remembers nothing.
func (m *pathMemo) reaches(root Hash, id *Hash, bucket Hash, siblings []byte) bool {
	slot := m.slot(id)
	if slot == nil || len(siblings) < memoDepth*HashSize {
		return climb(id, bucket, siblings, 0) == root
	}
	node, top := climb(id, bucket, siblings, memoDepth), siblings[:memoDepth*HashSize]
	if known := slot.Load(); known != nil && known.node == node && bytes.Equal(known.siblings[:], top) {
		return true
	}
	if climb(id, node, top, 0) != root {
		return false
	}
	slot.Store(&pathTop{[memoDepth * HashSize]byte(top), node})
	return true
}

// slot returns the place for id's prefix, or nil while the round is little used.
func (m *pathMemo) slot(id *Hash) *atomic.Pointer[pathTop] {
	if m == nil {
		return nil
	}
	if tops := m.tops.Load(); tops != nil {
		return &tops[(int(id[0])<<8|int(id[1]))>>(16-memoDepth)]
	}
	if m.proofs.Add(1) == memoAfter {
		m.tops.Store(new([1 << memoDepth]atomic.Pointer[pathTop]))
	}
	return nil
}
