package tree

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
)

// zoned has buckets of the standard size, in small zones.
var zoned = proof.Shape{TagBits: 15, Capacities: proof.Standard.Capacities}

func zonedWorld(t *testing.T, leaves int) *world {
	rng := rand.New(rand.NewPCG(2, 2))
	return newWorld(t, rng, zoned, treetest.Winners(nil, crowd(rng, proof.Hash{}, 8, leaves), 0))
}

// checkZones requires that no zone is much too large, and that each block has one owner.
func checkZones(t *testing.T, c *contents) (zones int) {
	t.Helper()
	owners := map[uint32]int{}
	own := func(blocks []uint32) {
		for _, b := range blocks {
			owners[b]++
		}
	}
	var visit func(z *zone)
	visit = func(z *zone) {
		own(z.blocks)
		if z.halves != nil {
			visit(z.half(0))
			visit(z.half(1))
		} else if zones++; c.sizeOf(z) > 2*c.sizes.zone {
			t.Fatalf("a zone has %d bytes", c.sizeOf(z))
		}
	}
	visit(&c.top)
	own(c.upper.blocks)
	own(c.freeBlocks)
	for b := 0; b < c.used; b += c.sizes.block {
		if owners[uint32(b)] != 1 {
			t.Fatalf("the block at %d has %d owners", b, owners[uint32(b)])
		}
	}
	return zones
}

// The sweep begins in mid-tree, after some rounds. Half of the patches are applied at once.
func TestASubtreeOfManyZonesGrowsAndIsRestored(t *testing.T) {
	w, copied := zonedWorld(t, 6000), New(zoned, nil)
	defer copied.Close()
	loaded := checkZones(t, &w.tree.bases[0].contents)
	var patches Patches
	note := func(stored []byte) {
		for len(stored) > 0 {
			subtree, places, rest, err := NextPatch(stored)
			w.must(err)
			patches[subtree], stored = append(patches[subtree], places), rest
		}
	}
	next := proof.Hash{0, 0x90}
	for round := range 40 {
		w.certify(w.fork(w.tip, crowd(w.rng, proof.Hash{0, 0x55}, 8+round%2*6, 300)))
		w.tree.FoldEach(func(_ uint64, patches func() []byte) { note(patches()) })
		var swept []byte
		swept, next = w.tree.Sweep(nil, next, 3000)
		note(swept)
		if round >= 20 {
			copied.Patch(&patches, 4)
			if patches = (Patches{}); copied.Seal(0, 0, w.tip.roots, 4) == nil {
				t.Fatalf("round %d is not restored", round)
			}
		}
	}
	if grown, restored := checkZones(t, &w.tree.bases[0].contents), checkZones(t, &copied.bases[0].contents); min(grown, restored) < 2*loaded {
		t.Errorf("%d zones grew to %d, and were restored as %d", loaded, grown, restored)
	}
}

func TestAFullSubtreeSaysSoEarlyAndThenRefuses(t *testing.T) {
	w := zonedWorld(t, 6000)
	w.tree.sizes.arena = 48 << 10
	var warned int
	for {
		candidates := crowd(w.rng, proof.Hash{}, 8, 10)
		if !w.tree.Full() && w.tree.MemoryBytes() < 36<<10 {
			candidates = crowd(w.rng, proof.Hash{}, 8, 50)
		}
		if _, err := w.tree.Fork(nil, w.tip.round+1, candidates, nil); errors.Is(err, ErrFull) {
			break
		}
		if w.advance(candidates); w.tree.Full() {
			warned++
		}
	}
	if warned < 10 {
		t.Errorf("only %d rounds fitted after the tree said that it was full", warned)
	}
	w.tree.sizes.arena /= 2
	if _, err := w.tree.Load(0, w.tip.round, w.store.Scan(0, w.tip.round, 100)); !errors.Is(err, ErrFull) {
		t.Errorf("loading too many leaves gave %v", err)
	}
	for _, leaf := range w.sample(w.tip.leaves, 100) {
		w.must(w.prove(w.tip, leaf.ID, true))
	}
	swept, _ := w.tree.Sweep(nil, proof.Hash{}, math.MaxInt)
	w.tree.Drop(0)
	if w.tree.Patch(&Patches{0: {swept[patchHeader:]}}, 2); w.tree.Seal(0, 0, w.tip.roots, 2) != nil {
		t.Error("too large an outline was taken")
	}
}

// The bytes for a leaf go up and down as buckets fill and split, and are the same at twice the size.
func TestNoSubtreeIsFullInTheLargestNetwork(t *testing.T) {
	const scale = 1 << 11
	for subtree := range uint8(len(proof.Standard.Capacities)) {
		tree, leaves := New(proof.Standard, nil), genesis.Generated{Leaves: genesis.MaxLeaves / scale}
		_, err := tree.Load(subtree, 0, func(visit func([]proof.Leaf) error) error { return leaves.Scan(subtree, visit) })
		tree.sizes.arena = tree.sizes.arena / scale * 100 / 105 // for garbage
		if err != nil || tree.Full() {
			t.Errorf("subtree %d would take %d bytes; error %v", subtree, scale*tree.MemoryBytes(), err)
		}
		tree.Close()
	}
}
