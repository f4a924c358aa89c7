package main

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// storeEngine is the leaf store alone.
type storeEngine struct {
	store *leafstore.Store
	last  uint8 // subtree
}

func openStore(c config) (engine, error) {
	store, err := leafstore.Open(disk.OS(c.dir), c.store)
	return storeEngine{store, uint8(c.subtrees - 1)}, err
}

func (e storeEngine) load(g genesis.Generated) error { return e.store.FillFrom(0, e.last, 0, g.Scan) }

func (e storeEngine) insert(round uint64, leaves []proof.Leaf) error {
	return errors.Join(e.store.Append(0, e.last, round, leaves), e.store.Maintain())
}

func (e storeEngine) status() string {
	st := e.store.Stats()
	return fmt.Sprintf("%d MB in memory, %.1f B a leaf on disk", st.MemoryBytes/1e6, float64(st.DiskBytes)/float64(st.Leaves))
}

func (e storeEngine) close() error { return e.store.Close() }

func (e storeEngine) settle() {}

func (e storeEngine) readBucket(prefix proof.Hash, bits int, round uint64, dst []proof.Leaf) ([]proof.Leaf, error) {
	buckets := []leafstore.Bucket{{Prefix: prefix, Bits: bits, Most: math.MaxInt, Leaves: dst}}
	err := e.store.Read(buckets, round)
	return buckets[0].Leaves, err
}

func (e storeEngine) scan(subtree uint8, round uint64, visit func([]proof.Leaf) error) error {
	return e.store.Scan(subtree, 0, round, visit)
}

// treeEngine is the tree on the leaf store, doing all of a leader's work for a
// round: bucket reads, hashing, the witness, folding, and the store's upkeep.
type treeEngine struct {
	leaves storeEngine
	tree   *tree.Tree
	roots  proof.Roots
	upkeep errgroup.Group // of the previous round, as in a replica
}

func openTree(c config) (engine, error) {
	store, err := leafstore.Open(disk.OS(c.dir), c.store)
	return &treeEngine{leaves: storeEngine{store, 255}, tree: tree.New(proof.Standard, store)}, err
}

func (e *treeEngine) load(g genesis.Generated) error {
	if err := e.leaves.load(g); err != nil {
		return err
	}
	err := eachSubtree(256, readers, func(subtree uint8) (err error) {
		e.roots[subtree], err = e.tree.Load(subtree, 0, func(visit func([]proof.Leaf) error) error {
			return e.leaves.scan(subtree, 0, visit)
		})
		return err
	})
	roots := e.roots
	e.tree.Start(0, 0, 255, &roots)
	return err
}

func (e *treeEngine) insert(round uint64, leaves []proof.Leaf) error {
	overlay, err := e.tree.Fork(nil, round, leaves, func(tree.Part) {})
	if err != nil {
		return err
	}
	if len(overlay.Leaves()) != len(leaves) {
		return fmt.Errorf("inserted %d of %d leaves", len(overlay.Leaves()), len(leaves))
	}
	roots := new(proof.Roots)
	for subtree := range roots {
		roots[subtree] = overlay.Root(uint8(subtree))
	}
	if err := e.leaves.store.Append(0, 255, round, overlay.Leaves()); err != nil {
		return err
	}
	if _, err := e.tree.Certify(overlay, roots); err != nil {
		return err
	}
	e.tree.Fold()
	err = e.upkeep.Wait()
	e.upkeep.Go(e.leaves.store.Maintain)
	return err
}

func (e *treeEngine) status() string {
	return fmt.Sprintf("tree %d MB, store %s", e.tree.MemoryBytes()/1e6, e.leaves.status())
}

func (e *treeEngine) close() error {
	defer e.tree.Close()
	return errors.Join(e.upkeep.Wait(), e.leaves.close())
}
