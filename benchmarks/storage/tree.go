package main

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// treeEngine is the tree on the leaf store, doing all of a leader's work for a
// round: bucket reads, hashing, the witness, folding, and the store's upkeep.
type treeEngine struct {
	config config
	leaves storeEngine
	tree   *tree.Tree
	roots  *proof.Roots
	round  uint64
	upkeep errgroup.Group // of the previous round, as in a replica
}

func openTree(c config) (*treeEngine, error) {
	e := &treeEngine{config: c, roots: new(proof.Roots)}
	return e, e.open()
}

func (e *treeEngine) open() error {
	store, err := leafstore.Open(disk.OS(e.config.dir), e.config.store)
	var source tree.Source = store
	if e.config.unstored {
		source = unstored{genesis.Generated{Leaves: e.config.leaves}, store}
	}
	e.leaves, e.tree = storeEngine{store, uint8(e.config.subtrees - 1)}, tree.New(proof.Standard, source)
	return err
}

func (e *treeEngine) load(g genesis.Generated) error {
	stored, scan := g, func(subtree uint8, visit func([]proof.Leaf) error) error { return e.leaves.scan(subtree, 0, visit) }
	if e.config.unstored {
		stored, scan = genesis.Generated{}, g.Scan
	}
	if err := e.leaves.load(stored); err != nil {
		return err
	}
	err := eachSubtree(e.config.subtrees, readers, func(subtree uint8) (err error) {
		e.roots[subtree], err = e.tree.Load(subtree, 0, func(visit func([]proof.Leaf) error) error { return scan(subtree, visit) })
		return err
	})
	e.tree.Start(0, 0, e.leaves.last, e.roots)
	return err
}

func (e *treeEngine) insert(round uint64, leaves []proof.Leaf) error {
	if err := e.certify(round, leaves); err != nil {
		return err
	}
	e.tree.Fold()
	err := e.upkeep.Wait()
	e.upkeep.Go(e.leaves.store.Maintain)
	return err
}

func (e *treeEngine) certify(round uint64, leaves []proof.Leaf) error {
	overlay, err := e.tree.Fork(nil, round, leaves, func(tree.Part) {})
	if err != nil {
		return err
	}
	if len(overlay.Leaves()) != len(leaves) {
		return fmt.Errorf("inserted %d of %d leaves", len(overlay.Leaves()), len(leaves))
	}
	e.round = round
	for subtree := range e.roots {
		e.roots[subtree] = overlay.Root(uint8(subtree))
	}
	if err := e.leaves.store.Append(0, e.leaves.last, round, overlay.Leaves()); err != nil {
		return err
	}
	_, err = e.tree.Certify(overlay, e.roots)
	return err
}

func (e *treeEngine) status() string {
	return fmt.Sprintf("tree %d MB, store %s", e.tree.MemoryBytes()/1e6, e.leaves.status())
}

func (e *treeEngine) close() error {
	defer e.tree.Close()
	return errors.Join(e.upkeep.Wait(), e.leaves.close())
}
