// Package slicetest makes spends and slices for tests, with the real tree and
// none of an aggregator's machinery.
package slicetest

import (
	"cmp"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/chain/chaintest"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/tree/treetest"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// Entry returns a log entry of n signed spends in subtrees first to last. Its
// states depend only on the arguments.
func Entry(network proof.Hash, index uint64, n int, first, last uint8) *wire.Ahead {
	m, key := &wire.Ahead{Index: index}, chaintest.Key("owner")
	for i := 0; len(m.Data) < n*proof.SpendSize; i++ {
		source := chaintest.Hash(index, first, i)
		if id := proof.StateID(proof.PublicKey(key[32:]), source); first <= id[0] && id[0] <= last {
			spend := proof.SignSpend(network, key, source, chaintest.Hash("payload", i))
			m.Data = append(m.Data, spend[:]...)
		}
	}
	return m
}

// Leaves returns the leaves that the entries' spends make in a round, in log order.
func Leaves(round uint64, entries ...*wire.Ahead) (leaves []proof.Leaf) {
	for _, e := range entries {
		for data := range slices.Chunk(e.Data, proof.SpendSize) {
			spend := (*proof.Spend)(data)
			leaves = append(leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: round})
		}
	}
	return leaves
}

// Slice is what a shard's leader sends for one round.
type Slice struct {
	Parts  []*wire.SlicePart
	Roots  []proof.Hash // of subtrees First to Last
	Leaves []proof.Leaf // inserted
}

// Build returns the slice that adds entries to a tree of old leaves. label
// gives the Round, Build, First and Last of its parts. It panics on any error.
func Build(shape proof.Shape, label wire.SlicePart, old []proof.Leaf, entries ...*wire.Ahead) Slice {
	var store treetest.Store
	store.Add(old...)
	t, roots := tree.New(shape, &store), *proof.EmptyRoots()
	defer t.Close()
	for i := int(label.First); i <= int(label.Last); i++ {
		root, err := t.Load(uint8(i), label.Round-1, store.Scan(uint8(i), label.Round-1, 1024))
		must(err)
		roots[i] = root
	}
	t.Start(label.Round-1, label.First, label.Last, &roots)

	var refs [][]byte // by candidate
	for _, e := range entries {
		label.Base = entries[0].Index
		for slot := range len(e.Data) / proof.SpendSize {
			refs = append(refs, wire.AppendRef(nil, uint16(e.Index-label.Base), uint16(slot)))
		}
	}
	var (
		s  Slice
		mu sync.Mutex
	)
	overlay, err := t.Fork(nil, label.Round, Leaves(label.Round, entries...), func(p tree.Part) {
		part := label
		part.PartFirst, part.PartLast, part.Data = p.First, p.Last, p.Witness
		for _, pick := range p.Picks {
			part.Refs = append(part.Refs, refs[pick]...)
		}
		mu.Lock()
		defer mu.Unlock()
		s.Parts = append(s.Parts, &part)
	})
	must(err)
	slices.SortFunc(s.Parts, func(a, b *wire.SlicePart) int { return cmp.Compare(a.PartFirst, b.PartFirst) })
	for i := int(label.First); i <= int(label.Last); i++ {
		s.Roots = append(s.Roots, overlay.Root(uint8(i)))
	}
	s.Leaves = overlay.Leaves()
	return s
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
