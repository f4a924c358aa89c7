package tree

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// maxPooledBytes keeps the memory of one outsized subtree out of the pool.
const maxPooledBytes = 2 << 20

// builder builds one subtree of a round after another, reusing its memory.
type builder struct {
	*fork
	walker   *insert.Walker
	writer   witnessWriter
	recorder recorder
	layers   stack
	joined   arena

	// Of the current subtree.
	draft  *change // what earlier steps did to it; nil if nothing
	picked []proof.Leaf
	picks  []uint32

	// The part so far.
	partPicks []uint32
	witness   []byte
}

var builders spare.List[builder]

func newBuilder(f *fork) *builder {
	b := builders.Get()
	b.fork, b.walker = f, insert.NewWalker(f.shape)
	b.walker.Recorder, b.recorder.round, b.recorder.recent = &b.recorder, f.round.number, f.recent
	b.writer.shape, b.writer.walker = f.shape, b.walker
	return b
}

func (b *builder) release() {
	b.walker.Release()
	b.fork, b.walker, b.writer.walker, b.writer.opened, b.layers, b.draft = nil, nil, nil, nil, nil, nil
	if cap(b.witness) <= maxPooledBytes {
		builders.Put(b)
	}
}

// build adds a subtree's candidates to the round, and its witness to the part.
func (b *builder) build(subtree uint8) (err error) {
	b.draft = b.round.changes[subtree]
	leaves, start := b.pick(subtree), len(b.witness)
	if len(leaves) > 0 {
		leaves, err = b.addWitness(subtree, leaves)
		if err != nil {
			return err
		}
	}
	if len(leaves) == 0 {
		b.witness = append(b.witness[:start], b.roots[subtree][:]...)
		return nil
	}
	b.partPicks = append(b.partPicks, b.picks...)
	b.round.changes[subtree], err = b.apply(subtree, leaves, b.witness[start:])
	return err
}

// pick returns the first candidate for each ID of a subtree that no earlier step
// had, in ID order.
func (b *builder) pick(subtree uint8) []proof.Leaf {
	order := b.order[b.starts[subtree]:b.starts[int(subtree)+1]]
	touchCandidates(b.candidates, order)
	if b.draft != nil {
		touchAll(b.draft.keys)
	}
	slices.Sort(order)
	for i := 0; i < len(order); {
		run := i + 1
		for run < len(order) && order[run]>>32 == order[i]>>32 {
			run++
		}
		if run > i+1 {
			slices.SortFunc(order[i:run], func(x, y uint64) int {
				return cmp.Or(b.candidates[uint32(x)].ID.Compare(b.candidates[uint32(y)].ID), cmp.Compare(x, y))
			})
		}
		i = run
	}
	b.picked, b.picks = b.picked[:0], b.picks[:0]
	for i, entry := range order {
		c := &b.candidates[uint32(entry)]
		repeated := i > 0 && entry>>32 == order[i-1]>>32 && c.ID == b.candidates[uint32(order[i-1])].ID
		if !repeated && !b.draft.has(&c.ID) {
			b.picked = append(b.picked, proof.Leaf{ID: c.ID, Payload: c.Payload, Round: b.round.number})
			b.picks = append(b.picks, uint32(entry))
		}
	}
	return b.picked
}

// addWitness appends the witness for those of the leaves that are not in the tree yet, and returns them.
func (b *builder) addWitness(subtree uint8, leaves []proof.Leaf) ([]proof.Leaf, error) {
	start := len(b.witness)
	if err := b.writeWitness(subtree, leaves); err != nil {
		return nil, err
	}
	opened := b.writer.opened
	if err := b.openBuckets(subtree, opened); err != nil {
		return nil, err
	}
	unspent := b.dropSpent(opened, leaves)
	if len(unspent) < len(leaves) { // rare, as a leader logs no spend of a state that it knows to be spent
		b.witness = b.witness[:start]
		if err := b.writeWitness(subtree, unspent); err != nil {
			return nil, err
		}
	}
	b.writer.show(b.witness, func(at insert.Position) []proof.Leaf {
		for len(opened) > 0 && opened[0].at != at {
			opened = opened[1:]
		}
		if len(opened) == 0 {
			return nil // memory changed under us, and apply will find the witness wrong
		}
		return opened[0].leaves
	})
	return unspent, nil
}

// openBuckets finds the leaves of the buckets that new ones clash with or overflow.
func (b *builder) openBuckets(subtree uint8, opened []*bucket) error {
	var unread, clashing []*bucket
	for _, o := range opened {
		if !b.parent.openFromMemory(o) {
			unread = append(unread, o)
			if o.clash {
				clashing = append(clashing, o)
			}
		}
	}
	if err := b.parent.openFromDisk(unread, forkReads); err != nil {
		return err
	}
	// A bucket that only splits is checked with the rest of the witness. One
	// that clashes may turn a leaf away, and then be left out of the witness.
	if len(clashing) > 0 && len(genuine(b.shape, clashing)) < len(clashing) {
		return &DamageError{subtree}
	}
	b.opened[subtree] = opened
	return nil
}

// dropSpent removes the leaves that the opened buckets hold, and their picks.
func (b *builder) dropSpent(opened []*bucket, leaves []proof.Leaf) []proof.Leaf {
	if !slices.ContainsFunc(opened, func(o *bucket) bool { return o.clash }) {
		return leaves
	}
	kept := 0
	for i := range leaves {
		id := &leaves[i].ID
		for len(opened) > 1 && !insert.Less(id, &opened[1].at.Start) {
			opened = opened[1:]
		}
		if o := opened[0]; !o.clash || !o.at.Holds(id) || !insert.Contains(o.leaves, id) {
			leaves[kept], b.picks[kept] = leaves[i], b.picks[i]
			kept++
		}
	}
	b.picks = b.picks[:kept]
	return leaves[:kept]
}

func (b *builder) writeWitness(subtree uint8, leaves []proof.Leaf) (err error) {
	b.layers, err = b.lock(b.layers[:0], subtree)
	if err != nil {
		return err
	}
	defer b.unlock(subtree)
	if b.draft != nil { // apply goes on to copy all of it
		touchAll(b.draft.layer.arena)
		touchAll(b.draft.previous)
		touchAll(b.draft.leaves)
	}
	b.writer.layers, b.writer.draft = b.layers, b.draft
	b.witness = b.writer.write(b.witness, proof.TopDepth, leaves)
	return nil
}

// apply walks the witness as a certifier will, and keeps what changed.
func (b *builder) apply(subtree uint8, leaves []proof.Leaf, witness []byte) (*change, error) {
	w, r := b.walker, &b.recorder
	draft := cmp.Or(b.draft, &change{before: b.roots[subtree]})
	walk := func(onlyAfter bool) (before, after proof.Hash, ok bool) {
		w.Reset()
		r.reset()
		r.open, w.OnlyAfter = r.open[:0], onlyAfter
		beforeRef, afterRef, _, err := w.Walk(insert.At(&leaves[0].ID, proof.TopDepth), b.round.number-1, draft.leaves, leaves, witness)
		w.Run()
		return *w.Hash(beforeRef), *w.Hash(afterRef), err == nil
	}
	// The new root covers all that the walk has read. So if it is the certified one, memory is sound.
	before, after, ok := walk(b.certified != nil)
	if !ok || b.certified == nil || after != b.certified[subtree] {
		if b.certified != nil {
			before, after, ok = walk(false)
		}
		if !ok || before != b.roots[subtree] {
			return nil, &DamageError{subtree}
		}
	}
	// The last sixteenth is for the rounds under this one that are not folded yet.
	if b.bases[subtree].size.Load()+int64(len(r.arena)+len(draft.layer.arena)) > int64(b.sizes.arena/16*15) {
		return nil, ErrFull
	}
	fill(r.arena, r.blanks, w)
	c := &change{before: draft.before, after: after, opened: draft.opened}
	c.layer = layer{r.arena, r.pop()}
	if b.draft != nil {
		b.joined = b.joined[:0]
		c.layer.root = b.joined.join(c.layer, draft.layer)
		c.layer.arena = b.joined
	}
	c.layer.arena = b.bases[subtree].clone(c.layer.arena, draft.layer.arena)
	c.leaves, _ = insert.Merge(b.roomFor(subtree), draft.leaves, leaves) // the walk has refused any ID that is in both
	b.noteChains(c, draft)
	for _, o := range b.opened[subtree] {
		c.opened = append(c.opened, o.at)
	}
	return c, nil
}

// noteChains gives a change the chain before each recent leaf: from the walk if
// it linked that leaf, and otherwise as the earlier steps had it.
func (b *builder) noteChains(c, draft *change) {
	w, r := b.walker, &b.recorder
	c.keys, c.previous = make([]uint32, len(c.leaves)), make([]proof.Hash, len(c.leaves))
	linked, earlier := 0, 0
	for i := range c.leaves {
		id := &c.leaves[i].ID
		c.keys[i] = keyOf(id)
		if earlier < len(draft.keys) && draft.keys[earlier] == c.keys[i] && draft.leaves[earlier].ID == *id {
			c.previous[i] = draft.previous[earlier]
			earlier++
		}
		if linked < len(r.linked) && r.linked[linked] == *id {
			c.previous[i] = *w.Hash(r.previous[linked])
			linked++
		}
	}
	for i := range r.moved {
		r.moved[i].previous = *w.Hash(r.movedTo[i])
	}
	c.moved = append(r.moved, draft.moved...) //nolint:gocritic // the recorder gives its list away
	slices.SortStableFunc(c.moved, compareMoved)
	c.moved = slices.CompactFunc(c.moved, func(x, y movedLeaf) bool { return x.id == y.id })
}
