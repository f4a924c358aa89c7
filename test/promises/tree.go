package promises

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

// nodeDepth is how many levels at the top are always nodes.
const nodeDepth = 8

type leaf struct {
	id, payload Hash
	round       uint64
}

func (l *leaf) hash() Hash {
	return hash(leafTag, l.id[:], l.payload[:], binary.BigEndian.AppendUint64(nil, l.round))
}

func bucketOrder(a, b leaf) int {
	return cmp.Or(cmp.Compare(a.round, b.round), bytes.Compare(a.id[:], b.id[:]))
}

func capacity(id Hash) int       { return [4]int{48, 57, 68, 81}[id[0]%4] }
func bit(id Hash, depth int) int { return int(id[depth/8] >> (7 - depth%8) & 1) }

func samePath(a, b Hash, depth int) bool {
	for d := range depth {
		if bit(a, d) != bit(b, d) {
			return false
		}
	}
	return true
}

// verifyState returns the state's leaf, or nil if it is unspent as of round.
func verifyState(root Hash, round uint64, id Hash, proof []byte) (*leaf, error) {
	c := cursor{rest: proof}
	version, depth := c.byte(), c.byte()
	siblings := c.bytes(32 * depth)
	count := c.byte()
	tags := c.bytes(2 * count)
	if version != 1 || depth < nodeDepth || count > capacity(id) {
		return nil, errors.New("its version, depth or count is out of bounds")
	}
	chain, shown := readOpening(&c, id, tags)
	if err := c.end(); err != nil {
		return nil, err
	}
	var found *leaf
	for i, l := range shown {
		twice := slices.ContainsFunc(shown[:i], func(earlier leaf) bool { return earlier.id == l.id })
		if !bytes.Equal(l.id[30:], id[30:]) || !samePath(l.id, id, depth) || l.round > round || twice || i > 0 && bucketOrder(shown[i-1], l) >= 0 {
			return nil, errors.New("it shows a leaf that cannot be there")
		}
		if l.id == id {
			found = &shown[i]
		}
	}
	h := hash(bucketTag, []byte{byte(count)}, tags, chain[:])
	for d := depth - 1; d >= 0; d-- {
		if sibling := siblings[32*d:][:32]; bit(id, d) == 0 {
			h = hash(nodeTag, h[:], sibling)
		} else {
			h = hash(nodeTag, sibling, h[:])
		}
	}
	if h != root {
		return nil, errors.New("it does not reach the round's root")
	}
	return found, nil
}

func readOpening(c *cursor, id Hash, tags []byte) (chain Hash, shown []leaf) {
	matches := func(i int) bool { return bytes.Equal(tags[2*i:][:2], id[30:]) }
	start, count := 0, len(tags)/2
	for start < count && !matches(start) {
		start++
	}
	if start > 0 {
		chain = c.hash()
	}
	for i := start; i < count; i++ {
		var h Hash
		if matches(i) {
			shown = append(shown, leaf{c.hash(), c.hash(), c.uint64()})
			h = shown[len(shown)-1].hash()
		} else {
			h = c.hash()
		}
		chain = hash(chainTag, chain[:], h[:])
	}
	return chain, shown
}

// treeHash hashes the subtree at depth that holds leaves, which are in ID order.
func treeHash(leaves []leaf, depth int) Hash {
	if depth >= nodeDepth && (len(leaves) == 0 || len(leaves) <= capacity(leaves[0].id)) {
		tags, chain := bucketParts(slices.SortedFunc(slices.Values(leaves), bucketOrder))
		return hash(bucketTag, []byte{byte(len(leaves))}, tags, chain[:])
	}
	left, right := halves(leaves, depth)
	l, r := treeHash(left, depth+1), treeHash(right, depth+1)
	return hash(nodeTag, l[:], r[:])
}

func halves(leaves []leaf, depth int) (left, right []leaf) {
	middle := sort.Search(len(leaves), func(i int) bool { return bit(leaves[i].id, depth) == 1 })
	return leaves[:middle], leaves[middle:]
}

func bucketParts(leaves []leaf) (tags []byte, chain Hash) {
	for _, l := range leaves {
		h := l.hash()
		tags, chain = append(tags, l.id[30:]...), hash(chainTag, chain[:], h[:])
	}
	return tags, chain
}
