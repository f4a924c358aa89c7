package ledger

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Overlay is a round that is built but not applied. It is a function of its
// parent, its round and its cut, so those identify it, never the round alone.
type Overlay struct {
	*tree.Overlay
	Cut     proof.Position
	Split   *wire.Split // if its entries split the shard
	Witness Witness     // nil unless it was built to be shown to the certifiers
}

// Witness takes what shows the certifiers that an overlay only adds leaves.
type Witness interface {
	// Add takes one part, in the job that builds it. The part's picks are
	// indexes into places, which count entries from the log index base.
	Add(part tree.Part, base uint64, places []Place)
	// Built says that the overlay, or another step of it, has become the top one.
	Built(*Overlay)
	// Open reports whether more steps will be added to the overlay.
	Open() bool
	// End says that the overlay has been applied or dropped.
	End()
}

// Place is where a leaf's spend lies in the log.
type Place struct{ Entry, Slot uint16 }

// Open reports whether more steps will be added to the overlay.
func (o *Overlay) Open() bool { return o.Witness != nil && o.Witness.Open() }

func (o *Overlay) end() {
	if o.Witness != nil {
		o.Witness.End()
	}
}

// Overlays returns those of the rounds after the applied one, in order.
func (l *Ledger) Overlays() []*Overlay { return l.overlays }

// Top returns the cut that the next overlay would stand on.
func (l *Ledger) Top() proof.Position {
	if len(l.overlays) == 0 {
		return l.Span().Position
	}
	return l.overlays[len(l.overlays)-1].Cut
}

// TopRoots returns the roots of the shard's range at that cut.
func (l *Ledger) TopRoots() (roots []proof.Hash) {
	for subtree := range l.Span().Subtrees {
		root := l.applied.Roots[subtree]
		if len(l.overlays) > 0 {
			root = l.overlays[len(l.overlays)-1].Root(subtree)
		}
		roots = append(roots, root)
	}
	return roots
}

// KeepOverlays drops all but the first n. Their spends stay in the tail.
func (l *Ledger) KeepOverlays(n int) {
	for _, o := range l.overlays[n:] {
		if !o.Open() {
			meters.Requeued.Add(float64(len(o.Leaves())))
		}
		o.end()
	}
	clear(l.overlays[n:])
	l.overlays = l.overlays[:n]
}

// Build starts to build the next round as a new top overlay, from the log up to
// cut. With a witness, it may go on into this replica's proposals. With
// none, it does nothing if the tail does not reach that far.
func (l *Ledger) Build(cut proof.Position, w Witness) {
	l.build(&Overlay{Cut: cut, Witness: w}, len(l.overlays))
}

// Extend starts to add the log up to cut to the top overlay, which must be open.
func (l *Ledger) Extend(cut proof.Position) {
	depth := len(l.overlays) - 1
	top := l.overlays[depth]
	l.build(&Overlay{Cut: cut, Split: top.Split, Witness: top.Witness}, depth)
}

// build gives o the entries from the top overlay's cut to its own, and puts it at a depth.
func (l *Ledger) build(o *Overlay, depth int) {
	if o.Cut.Index > l.End() && o.Witness == nil {
		return
	}
	after := l.Top().Index
	entries := l.Between(after, o.Cut.Index)
	for _, e := range entries {
		if e.Split != nil && l.Span().Has(e.Split.First) {
			o.Split = e.Split
		}
	}
	var top *tree.Overlay // nil is the certified tree
	if len(l.overlays) > 0 {
		top = l.overlays[len(l.overlays)-1].Overlay
	}
	extends, witness, next := depth < len(l.overlays), o.Witness, l.next
	l.stack(o, depth, func(round uint64) (*tree.Overlay, error) {
		leaves, places := candidates(entries, round)
		emit := func(part tree.Part) { witness.Add(part, after+1, places) }
		if extends {
			return l.tree.Extend(top, leaves, emit)
		}
		if witness == nil && top == nil && next.Header.Round == round {
			return l.tree.Replay(round, leaves, next.Roots)
		}
		if witness == nil || len(leaves) == 0 {
			emit = nil
		}
		return l.tree.Fork(top, round, leaves, emit)
	})
}

// stack makes o the top overlay, at a depth, with the tree that a job builds.
func (l *Ledger) stack(o *Overlay, depth int, job func(round uint64) (*tree.Overlay, error)) {
	round, start := l.Round()+uint64(depth)+1, l.env.Elapsed()
	l.building = true
	l.runAndAdvance(func() (err error) {
		o.Overlay, err = job(round)
		return err
	}, func(err error) bool {
		l.building = false
		if err != nil {
			l.Fail(fmt.Errorf("build round %d: %w", round, err))
			return false
		}
		meters.BuildSeconds.Observe((l.env.Elapsed() - start).Seconds())
		l.overlays = append(l.overlays[:depth], o)
		if o.Witness != nil {
			o.Witness.Built(o)
		}
		return true
	})
}

// candidates lists the leaves that entries offer to a round, in log order,
// each with its place in entries. The tree keeps the first for each state.
func candidates(entries []*Entry, round uint64) (leaves []proof.Leaf, places []Place) {
	n := 0
	for _, e := range entries {
		n += len(e.Leaves)
	}
	leaves, places = make([]proof.Leaf, 0, n), make([]Place, 0, n)
	for i, e := range entries {
		if e.Deadline < round {
			continue
		}
		for slot := range e.Leaves {
			if !e.Forged(slot) {
				leaves, places = append(leaves, e.Leaves[slot]), append(places, Place{uint16(i), uint16(slot)})
			}
		}
	}
	return leaves, places
}
