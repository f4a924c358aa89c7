package tree

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

const (
	// A round is shared out in up to maxShares runs of subtrees, of about equal work.
	maxShares = 32
	// Fewer candidates are not worth a goroutine here, or a message and a job on each seat.
	minShareCandidates = 128
	smallShare         = 8 // see UseSmallParts

	// PartBytes is the size at which a part ends with the current subtree. A
	// subtree is never divided, so only the caller's choice of candidates bounds
	// the largest part.
	PartBytes = 512 << 10

	maxBuilders = 16
)

// Part is the witness for a run of subtrees, as witness.Check takes it.
type Part struct {
	First, Last uint8
	Picks       []uint32 // the new leaves, as indexes into the candidates, in ID order
	Witness     []byte
}

// UseSmallParts lets a test have many parts from few leaves, as any shape but the standard one does. Call it before Start.
func (t *Tree) UseSmallParts() { t.minShare = smallShare }

// Overlay is a round that is built but not certified. It can make no proof.
// To drop it, forget it.
type Overlay struct {
	rounds []*round // those not certified when it was built, ending with its own
	roots  proof.Roots
	leaves []proof.Leaf
	opened []*bucket
}

func (o *Overlay) own() *round { return o.rounds[len(o.rounds)-1] }

// Round returns the round that the overlay was built for.
func (o *Overlay) Round() uint64 { return o.own().number }

// Root returns the root of a subtree in the tree's range.
func (o *Overlay) Root(subtree uint8) proof.Hash { return o.roots[subtree] }

// Leaves returns the inserted leaves in ID order. Nobody may change them.
func (o *Overlay) Leaves() []proof.Leaf { return o.leaves }

// fork is the state that the builders of one round share.
type fork struct {
	view        // what the candidates are added to
	parent view // the same, without the round's earlier steps
	*Tree
	round      *round
	candidates []proof.Leaf
	emit       func(Part)
	certified  *proof.Roots // what the round must come to, if that is known

	// Subtree i has order[starts[i]:starts[i+1]], and leaves[rooms[i]:rooms[i+1]].
	starts, rooms [proof.Subtrees + 1]int
	order         []uint64 // a candidate's keyOf, above its index
	leaves        []proof.Leaf
	opened        [proof.Subtrees][]*bucket
}

// Fork builds a round on parent, or on the latest certified round if that is nil.
//
// Candidates are in log order, and their Round is ignored. The first for an ID
// wins. IDs that are already in the tree, or outside its range, are left out.
//
// emit, if not nil, gets each part as it is ready, from any goroutine and in any
// order; together they cover the range. The same parent and candidates always
// give the same parts. They mean nothing if Fork then fails. The error is
// ErrStale if another round has been certified in place of parent.
func (t *Tree) Fork(parent *Overlay, number uint64, candidates []proof.Leaf, emit func(Part)) (*Overlay, error) {
	f, speculative, err := t.newFork(parent, number)
	if err != nil {
		return nil, err
	}
	f.parent = f.view
	return f.run(speculative, nil, candidates, emit)
}

// Replay is Fork for a round that is already certified with these roots, or with unknown ones if they are nil.
// It hashes the old tree only where it does not reach them, to tell damaged memory from other candidates.
func (t *Tree) Replay(number uint64, candidates []proof.Leaf, certified *proof.Roots) (*Overlay, error) {
	f, speculative, err := t.newFork(nil, number)
	if err != nil {
		return nil, err
	}
	f.parent, f.certified = f.view, certified
	return f.run(speculative, nil, candidates, nil)
}

// Extend adds a step to draft's round: candidates that come after its own in the
// log. The result is what Fork gives for all of them together, and the parts are
// those of the step alone, as witness.Round takes them.
//
// It uses up draft, which must be uncertified, with no overlay built on it.
func (t *Tree) Extend(draft *Overlay, candidates []proof.Leaf, emit func(Part)) (*Overlay, error) {
	f, speculative, err := t.newFork(draft, draft.Round()+1)
	if err != nil || len(speculative) == 0 {
		return nil, cmp.Or(err, ErrStale)
	}
	earlier := draft.own()
	f.round.number, f.round.parent, f.round.changes, f.round.clashes = earlier.number, earlier.parent, earlier.changes, earlier.clashes
	f.round.openedBytes = earlier.openedBytes
	f.parent = view{snapshot: f.snapshot, rounds: f.rounds[:len(f.rounds)-1]}
	return f.run(speculative[:len(speculative)-1], draft.opened, candidates, emit)
}

// run builds the overlay, which stands on speculative and has had some buckets opened.
func (f *fork) run(speculative []*round, opened []*bucket, candidates []proof.Leaf, emit func(Part)) (*Overlay, error) {
	f.candidates, f.emit = candidates, emit
	f.group()
	shares := f.shares()
	err := parallel.Run(len(shares), min(maxBuilders, 2*runtime.GOMAXPROCS(0)), func(i int) error {
		return f.buildShare(shares[i][0], shares[i][1])
	})
	if err != nil {
		return nil, err
	}

	o := &Overlay{rounds: slices.Concat(speculative, []*round{f.round}), roots: *f.roots, leaves: f.leaves[:0], opened: opened}
	for i, c := range f.round.changes {
		if c != nil {
			start := len(o.leaves)
			o.leaves = append(o.leaves, c.leaves...) // closes the gaps, in place
			c.leaves, o.roots[i] = o.leaves[start:], c.after
		}
	}
	o.leaves = slices.Clip(o.leaves)
	opening := slices.Concat(f.opened[:]...)
	f.round.keepClashes(opening)
	o.keepOpened(opening)
	return o, nil
}

// newFork also returns parent's rounds that are still not certified.
func (t *Tree) newFork(parent *Overlay, number uint64) (f *fork, speculative []*round, err error) {
	s := t.latest.Load()
	if s == nil {
		return nil, nil, fmt.Errorf("building on a tree that is closed or not started: %w", ErrStale)
	}
	f = &fork{view: s.view(), Tree: t, round: &round{number: number, serial: serials.Add(1), parent: s.serial}}
	parentNumber := s.round
	if parent != nil && parent.own().serial != s.serial {
		i := slices.IndexFunc(parent.rounds, func(r *round) bool { return r.parent == s.serial })
		if i < 0 {
			return nil, nil, ErrStale
		}
		speculative, parentNumber = parent.rounds[i:], parent.Round()
		f.rounds, f.roots, f.round.parent = slices.Concat(s.rounds, speculative), &parent.roots, parent.own().serial
	}
	if number <= parentNumber {
		return nil, nil, fmt.Errorf("building round %d on round %d: %w", number, parentNumber, ErrStale)
	}
	return f, speculative, nil
}

// group sorts the candidates by subtree.
func (f *fork) group() {
	var next [proof.Subtrees]int
	for i := range f.candidates {
		next[f.candidates[i].ID[0]]++
	}
	first, last := f.snapshot.first, f.snapshot.last
	for i, count := range next {
		if i < int(first) || i > int(last) {
			count = 0
		}
		next[i], f.starts[i+1], f.rooms[i+1] = f.starts[i], f.starts[i]+count, f.rooms[i]+count
		if c := f.round.changes[i]; c != nil {
			f.rooms[i+1] += len(c.leaves)
		}
	}
	f.order, f.leaves = make([]uint64, f.starts[proof.Subtrees]), make([]proof.Leaf, f.rooms[proof.Subtrees])
	for i := range f.candidates {
		if id := &f.candidates[i].ID; id[0] >= first && id[0] <= last {
			f.order[next[id[0]]] = uint64(keyOf(id))<<32 | uint64(i)
			next[id[0]]++
		}
	}
}

// roomFor returns an empty list that can hold all of a subtree's leaves.
func (f *fork) roomFor(subtree uint8) []proof.Leaf {
	return f.leaves[f.rooms[subtree]:f.rooms[subtree]:f.rooms[int(subtree)+1]]
}

// shares cuts the range into runs of subtrees.
func (f *fork) shares() (shares [][2]int) {
	first, last, total := int(f.snapshot.first), int(f.snapshot.last), len(f.order)
	count := min(maxShares, total/f.minShare)
	for i := first; i < last && len(shares)+1 < count; i++ {
		if f.starts[i+1] > f.starts[first] && f.starts[i+1]*count >= total*(len(shares)+1) {
			shares, first = append(shares, [2]int{first, i}), i+1
		}
	}
	return append(shares, [2]int{first, last})
}

// buildShare builds a run of subtrees and emits their parts.
func (f *fork) buildShare(first, last int) error {
	b := newBuilder(f)
	defer b.release()
	for next := first; next <= last; first = next {
		b.partPicks, b.witness = b.partPicks[:0], append(b.witness[:0], insert.Version)
		for ; next <= last && len(b.witness) < PartBytes; next++ {
			if err := b.build(uint8(next)); err != nil {
				return err
			}
		}
		if f.emit != nil {
			f.emit(Part{uint8(first), uint8(next - 1), append([]uint32(nil), b.partPicks...), slices.Clone(b.witness)})
		}
	}
	return nil
}
