// Package slicetest makes spends and slices for tests, with the real tree and
// none of an aggregator's machinery.
package slicetest

import (
	"cmp"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/store/tree/treetest"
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
		for _, spend := range spendbatch.Batch(e.Data).All() {
			leaves = append(leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: round})
		}
	}
	return leaves
}

// Slice is what a shard's leader sends for one round.
type Slice struct {
	Parts  []*wire.SlicePart // in order of step, then of range
	Roots  []proof.Hash      // of subtrees First to Last
	Leaves []proof.Leaf      // inserted
	Facts  []attest.Fact     // what each step brings it to, with no Shard
}

// Build returns the slice that adds entries to a tree of old leaves in one step.
// label gives the Round, Build, First and Last of its parts. It panics on any error.
func Build(shape proof.Shape, label wire.StepID, old []proof.Leaf, entries ...*wire.Ahead) Slice {
	return BuildSteps(shape, label, old, entries)
}

// BuildSteps is Build with a list of entries for each step.
func BuildSteps(shape proof.Shape, label wire.StepID, old []proof.Leaf, steps ...[]*wire.Ahead) (s Slice) {
	t, before := load(shape, label, old)
	defer t.Close()
	var overlay *tree.Overlay
	var digests []proof.Hash
	for i, entries := range steps {
		label.Step = uint8(i)
		leaves, parts := Leaves(label.Round, entries...), newCollector(label, entries)
		var err error
		if i == 0 {
			overlay, err = t.Fork(nil, label.Round, leaves, parts.add)
		} else {
			overlay, err = t.Extend(overlay, leaves, parts.add)
		}
		must(err)
		slices.SortFunc(parts.parts, func(a, b *wire.SlicePart) int { return cmp.Compare(a.PartFirst, b.PartFirst) })
		s.Parts, s.Leaves, s.Roots = append(s.Parts, parts.parts...), overlay.Leaves(), nil
		for i := int(label.First); i <= int(label.Last); i++ {
			s.Roots = append(s.Roots, overlay.Root(uint8(i)))
		}
		for _, e := range entries {
			digests = append(digests, attest.EntryDigest(e.Data))
		}
		s.Facts = append(s.Facts, attest.Fact{
			Round: label.Round, First: label.First, Last: label.Last,
			Before: attest.Digest(before), After: attest.Digest(s.Roots), Added: uint64(len(s.Leaves)),
			Spends: attest.SpendsDigest(digests),
		})
	}
	return s
}

// Step returns the parts of one step.
func (s Slice) Step(step uint8) []*wire.SlicePart {
	return slices.DeleteFunc(slices.Clone(s.Parts), func(p *wire.SlicePart) bool { return p.Step != step })
}

// load returns the tree that label's round is built on, and the roots of its range.
func load(shape proof.Shape, label wire.StepID, old []proof.Leaf) (*tree.Tree, []proof.Hash) {
	store := new(treetest.Store)
	store.Add(old...)
	t, roots := tree.New(shape, store), *proof.EmptyRoots()
	t.UseSmallParts()
	for i := int(label.First); i <= int(label.Last); i++ {
		root, err := t.Load(uint8(i), label.Round-1, store.Scan(uint8(i), label.Round-1, 1024))
		must(err)
		roots[i] = root
	}
	t.Start(label.Round-1, label.First, label.Last, &roots)
	return t, roots[label.First : int(label.Last)+1]
}

// collector turns what the tree emits for one step into messages.
type collector struct {
	label wire.SlicePart
	refs  [][]byte // by candidate

	mu    sync.Mutex
	parts []*wire.SlicePart
}

func newCollector(label wire.StepID, entries []*wire.Ahead) *collector {
	c := &collector{label: wire.SlicePart{StepID: label}}
	for _, e := range entries {
		c.label.Base = entries[0].Index
		for slot := range spendbatch.Batch(e.Data).All() {
			c.refs = append(c.refs, wire.AppendRef(nil, uint16(e.Index-c.label.Base), uint16(slot)))
		}
	}
	return c
}

func (c *collector) add(p tree.Part) {
	part := c.label
	part.PartFirst, part.PartLast, part.Data = p.First, p.Last, p.Witness
	for _, pick := range p.Picks {
		part.Refs = append(part.Refs, c.refs[pick]...)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = append(c.parts, &part)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
