package main

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

func naiveRoot(p position, topDepth int, leaves []proof.Leaf) proof.Hash {
	if len(leaves) == 0 {
		return proof.Hash{}
	}
	if len(leaves) == 1 && p.depth >= topDepth {
		return proof.LeafHash(leaves[0])
	}
	halves := p.divide(leaves)
	return proof.NodeHash(naiveRoot(p.child(0), topDepth, halves[0]), naiveRoot(p.child(1), topDepth, halves[1]))
}

// The yardstick must do all the work of a real tree.
func TestTheClassicTreesGiveTheNaiveRoot(t *testing.T) {
	g := genesis.Generated{Leaves: 200_000, Seed: 1} // the same as round 0's
	for _, storeNodes := range []bool{true, false} {
		e, err := openClassic(config{dir: t.TempDir()}, storeNodes)
		if err == nil {
			err = e.load(g)
		}
		all := roundLeaves(0, int(g.Leaves), 256)
		for round := uint64(1); round <= 3 && err == nil; round++ {
			leaves := roundLeaves(round, 30_000, 256)
			all, err = append(all, leaves...), e.insert(round, leaves)
		}
		if err != nil {
			t.Fatal(err)
		}
		slices.SortFunc(all, byID)
		c, first := e.(*classic), position{depth: 8}
		n := slices.IndexFunc(all, func(l proof.Leaf) bool { return l.ID[0] > 0 })
		if *c.slot(first) != naiveRoot(first, c.topDepth, all[:n]) {
			t.Errorf("storing nodes: %v: the roots differ", storeNodes)
		}
		if err := e.close(); err != nil {
			t.Fatal(err)
		}
	}
}
