package chain_test

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestCheckChild(t *testing.T) {
	c := chaintest.New("chain", proof.EmptyRoots(), 0)
	cut := proof.EvenCut(2)
	cut[1].Position = proof.Position{Term: 3, Index: 9}
	parent := c.Idle().Child(0, cut, &proof.Roots{{1}}, 5, nil)
	setCut := func(b *chain.Block, cut ...proof.ShardCut) { b.Cut, b.Header.Cut = cut, proof.Cut(cut).Hash() }
	child := func() chain.Block { return parent.Child(0, slices.Clone(cut), &proof.Roots{{2}}, 6, nil) }

	split := child()
	split.Cut[0].Last = 63
	setCut(&split, split.Cut[0], proof.ShardCut{Shard: 2, First: 64, Last: 127}, split.Cut[1])
	for _, b := range []chain.Block{child(), split} {
		if err := b.CheckChild(parent); err != nil {
			t.Fatal(err)
		}
	}
	for name, spoil := range map[string]func(*chain.Block){
		"other network":    func(b *chain.Block) { b.Header.Network[0]++ },
		"other epoch":      func(b *chain.Block) { b.Header.Epoch++ },
		"skipped round":    func(b *chain.Block) { b.Header.Round = 5 },
		"other parent":     func(b *chain.Block) { b.Header.Previous[0]++ },
		"earlier":          func(b *chain.Block) { b.Header.Time-- },
		"fewer leaves":     func(b *chain.Block) { b.Header.Leaves = 4 },
		"rewrite":          func(b *chain.Block) { b.Header.Leaves = 5 },
		"no roots":         func(b *chain.Block) { b.Roots = nil },
		"other roots":      func(b *chain.Block) { b.Roots[7][0]++ },
		"short frontier":   func(b *chain.Block) { b.Frontier = []proof.Hash{b.Header.History} },
		"other history":    func(b *chain.Block) { b.Frontier[0][0]++; b.Header.History = proof.HistoryRoot(b.Frontier) },
		"other cut":        func(b *chain.Block) { b.Cut[0].Index++ },
		"no cut":           func(b *chain.Block) { setCut(b) },
		"gap in the cut":   func(b *chain.Block) { b.Cut[0].Last--; setCut(b, b.Cut...) },
		"shard twice":      func(b *chain.Block) { b.Cut[1].Shard = 0; setCut(b, b.Cut...) },
		"shard gone":       func(b *chain.Block) { setCut(b, proof.EvenCut(1)...) },
		"boundary moved":   func(b *chain.Block) { b.Cut[0].Last--; b.Cut[1].First--; setCut(b, b.Cut...) },
		"index going back": func(b *chain.Block) { b.Cut[1].Term++; b.Cut[1].Index--; setCut(b, b.Cut...) },
		"term going back":  func(b *chain.Block) { b.Cut[1].Term--; b.Cut[1].Index++; setCut(b, b.Cut...) },
	} {
		b := child()
		spoil(&b)
		if b.CheckChild(parent) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestRoundMustCarryTheCommitteeThatItNames(t *testing.T) {
	c := chaintest.New("chain", proof.EmptyRoots(), 0)
	ordinary, last := c.Idle(), c.HandOver(chaintest.NewKeys("next"))
	if next := c.Idle(); next.Header.Epoch != 1 || next.CheckChild(last.Block) != nil {
		t.Fatal("the round after a handover does not start the next epoch")
	}
	ordinary.Next, last.Next = last.Next, nil
	if ordinary.Check() == nil || last.Check() == nil {
		t.Fatal("a round passed with the wrong next committee")
	}
}
