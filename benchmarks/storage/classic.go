package main

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// classic is a compact sparse Merkle tree on Pebble: a path ends where one leaf
// is left, and an empty subtree is the zero hash. It has every advantage that
// leaves it classic. The top levels are in memory and never written. A round is
// one sorted walk, over many subtrees at once so that the disk is kept busy.
// Keys are in path order, so a path's lower nodes share a block. It makes no
// witness.
//
// With storeNodes, it stores each node below the top, as is usual. Without, it
// stores only leaves, and hashes the few under a top node again at each insert.
type classic struct {
	*database
	storeNodes bool
	topDepth   int
	top        []proof.Hash // a binary heap
}

// position is a node's depth and path, which is in the high bits. Random IDs
// differ within 64 bits.
type position struct {
	depth int
	path  uint64
}

const (
	maxTopDepth    = 23 // 512 MiB
	classicWorkers = 64
)

func openClassic(c config, storeNodes bool) (engine, error) {
	db, err := openDatabase(c.dir, storeNodes)
	depth := min(max(16, bits.Len64(c.leaves/32)), maxTopDepth)
	return &classic{db, storeNodes, depth, make([]proof.Hash, 2<<depth)}, err
}

func (p position) child(side uint64) position {
	return position{p.depth + 1, p.path | side<<(63-p.depth)}
}

func (p position) key() []byte {
	return append(binary.BigEndian.AppendUint64(nil, p.path), byte(p.depth))
}

func (p position) divide(leaves []proof.Leaf) [2][]proof.Leaf {
	n := sort.Search(len(leaves), func(i int) bool { return leaves[i].ID[p.depth/8]<<(p.depth%8) >= 0x80 })
	return [2][]proof.Leaf{leaves[:n], leaves[n:]}
}

func (c *classic) slot(p position) *proof.Hash { return &c.top[1<<p.depth|p.path>>(64-p.depth)] }

// walk is one goroutine's work on one subtree.
type walk struct {
	*classic
	leaves *pebble.Iterator // nil while loading
	nodes  []storedNode     // to be written, in key order
	bucket []proof.Leaf
}

// storedNode's value is a leaf, or two child hashes.
type storedNode struct {
	position
	value [proof.LeafSize]byte
	size  int
}

// insertTop adds sorted leaves under a node of the top levels.
func (w *walk) insertTop(p position, leaves []proof.Leaf) (err error) {
	switch hash := w.slot(p); {
	case len(leaves) == 0:
	case p.depth < w.topDepth:
		halves := p.divide(leaves)
		err = errors.Join(w.insertTop(p.child(0), halves[0]), w.insertTop(p.child(1), halves[1]))
		*hash = proof.NodeHash(*w.slot(p.child(0)), *w.slot(p.child(1)))
	case w.storeNodes || *hash == proof.Hash{}:
		*hash, err = w.insertBelow(p, *hash, leaves)
	default:
		w.bucket = append(w.bucket[:0], leaves...)
		err = eachLeaf(w.leaves, p.path, p.depth, func(leaf proof.Leaf) { w.bucket = append(w.bucket, leaf) })
		if err == nil {
			slices.SortFunc(w.bucket, byID)
			*hash, err = w.insertBelow(p, proof.Hash{}, w.bucket)
			w.nodes = w.nodes[:0]
		}
	}
	return err
}

// insertBelow adds sorted leaves under the node with the given hash.
func (w *walk) insertBelow(p position, hash proof.Hash, leaves []proof.Leaf) (proof.Hash, error) {
	if len(leaves) == 0 {
		return hash, nil
	}
	var children [2]proof.Hash
	if hash != (proof.Hash{}) {
		value, closer, err := w.Get(p.key())
		if err != nil {
			return hash, err
		}
		if len(value) == proof.LeafSize {
			leaves = append(slices.Clone(leaves), proof.DecodeLeaf(value))
			slices.SortFunc(leaves, byID)
		} else {
			children = [2]proof.Hash{proof.Hash(value), proof.Hash(value[32:])}
		}
		if err := closer.Close(); err != nil {
			return hash, err
		}
	}
	at := len(w.nodes)
	w.nodes = append(w.nodes, storedNode{position: p})
	if len(leaves) == 1 && children == [2]proof.Hash{} {
		w.nodes[at].size = len(leaves[0].Append(w.nodes[at].value[:0]))
		return proof.LeafHash(leaves[0]), nil
	}
	for side, half := range p.divide(leaves) {
		var err error
		children[side], err = w.insertBelow(p.child(uint64(side)), children[side], half)
		if err != nil {
			return hash, err
		}
		w.nodes[at].size += copy(w.nodes[at].value[32*side:], children[side][:])
	}
	return proof.NodeHash(children[0], children[1]), nil
}

// add inserts sorted leaves of one subtree, and gives set what must be stored.
func (w *walk) add(subtree uint8, leaves []proof.Leaf, set setter) error {
	w.nodes = w.nodes[:0]
	if err := w.insertTop(position{8, uint64(subtree) << 56}, leaves); err != nil {
		return err
	}
	if !w.storeNodes {
		return setLeaves(set, leaves)
	}
	for i := range w.nodes {
		if err := set(w.nodes[i].key(), w.nodes[i].value[:w.nodes[i].size]); err != nil {
			return err
		}
	}
	return nil
}

func (c *classic) load(g genesis.Generated) error {
	return c.ingest(func(subtree uint8, set setter) error {
		w := walk{classic: c}
		return g.Scan(subtree, func(leaves []proof.Leaf) error { return w.add(subtree, leaves, set) })
	})
}

func (c *classic) insert(_ uint64, leaves []proof.Leaf) error {
	return eachSubtree(256, classicWorkers, func(subtree uint8) error {
		from := sort.Search(len(leaves), func(i int) bool { return leaves[i].ID[0] >= subtree })
		to := sort.Search(len(leaves), func(i int) bool { return leaves[i].ID[0] > subtree })
		it, err := c.NewIter(nil)
		if err != nil {
			return err
		}
		w := walk{classic: c, leaves: it}
		return errors.Join(c.update(func(set setter) error { return w.add(subtree, leaves[from:to], set) }), it.Close())
	})
}
