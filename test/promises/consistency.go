package promises

import (
	"crypto/sha256"
	"errors"
	"math/bits"
)

func historyLeaf(h *header) Hash {
	headerHash := h.hash()
	return hash(historyLeafTag, headerHash[:])
}

func historyNode(left, right Hash) Hash { return hash(historyNodeTag, left[:], right[:]) }

// foldHistory returns the root over whole subtrees, which come smallest first.
func foldHistory(subtrees []Hash) Hash {
	if len(subtrees) == 0 {
		return sha256.Sum256(nil)
	}
	root := subtrees[0]
	for _, left := range subtrees[1:] {
		root = historyNode(left, root)
	}
	return root
}

// frontier is a growing history tree: its whole subtrees, smallest first.
type frontier []Hash

// with returns the frontier once h is added. It must hold all rounds before h.
func (f frontier) with(h *header) frontier {
	top := historyLeaf(h)
	for size := h.Round; size%2 == 1; size /= 2 {
		top, f = historyNode(f[0], top), f[1:]
	}
	return append(frontier{top}, f...)
}

// verifyConsistency returns the two headers that a consistency proof joins.
func (e *epochs) verifyConsistency(proof []byte) (from header, to checkpoint, err error) {
	c := cursor{rest: proof}
	from, to = c.header(), c.checkpoint()
	path := make([]Hash, c.byte())
	for i := range path {
		path[i] = c.hash()
	}
	if err := errors.Join(c.end(), e.verify(to)); err != nil {
		return from, to, err
	}
	switch {
	case from.Network != e.network.ID || from.Round == 0 && from != e.network.Genesis:
		err = errors.New("the earlier header is not of this network")
	case from == to.header && len(path) == 0:
	case from.Round >= to.Round:
		err = errors.New("the rounds are out of order")
	default:
		err = verifyPath(&from, &to.header, path)
	}
	return from, to, err
}

func verifyPath(from, to *header, path []Hash) error {
	parted := bits.Len64(from.Round ^ (to.Round - 1))
	if len(path) != parted+bits.OnesCount64(from.Round>>parted) {
		return errors.New("the path has the wrong length")
	}
	h := historyLeaf(from)
	var lefts []Hash
	for i, sibling := range path {
		if i < parted && from.Round>>i&1 == 0 {
			h = historyNode(h, sibling)
		} else {
			h, lefts = historyNode(sibling, h), append(lefts, sibling)
		}
	}
	if h != to.History || foldHistory(lefts) != from.History {
		return errors.New("the path does not give both history roots")
	}
	return nil
}
