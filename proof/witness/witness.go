// Package witness checks that one state tree is another with some leaves added
// and nothing else changed. Check does so for one round, as a certifier does.
// An Auditor does so between any two rounds, in bounded memory.
//
// A witness for a position in the tree is the old tree under it, in pre-order,
// as far as the new leaves reach. The new leaves come separately, in ID order,
// and they alone decide which form is read at each position:
//
//	no new leaf here    hash(32)
//	a node              0xff left right
//	a bucket, closed    count(1) tags(2 x count) chain(32, left out if count is 0)
//	a bucket, opened    count(1) tags(2 x count) leaves(72 x count, in chain order)
//
// A bucket is opened exactly when the new leaves overflow it or one of them has
// a tag that it already holds. A round's witness is a version byte and then the
// witness for each subtree of a range.
//
// A Round takes a round in steps. A step's witness is of the tree that the steps
// before it left, except that each bucket is given without their leaves. The
// verifier holds those itself, and counts them towards an overflow.
//
// At a bucket, "before" is the bucket given, extended by its earlier leaves, and
// "after" has its earlier and new leaves merged in ID order. A bucket is opened exactly
// when count plus its earlier and new leaves exceeds the capacity, or a new leaf's tag
// is among the tags given. A tag that matches only an earlier leaf's opens nothing, as
// the verifier has that leaf.
//
// For each subtree, the verifier also refuses:
//
//   - a step whose before is not the previous step's after;
//   - a new leaf whose ID equals an earlier leaf's;
//   - a bucket whose count and earlier leaves together exceed the capacity;
//   - a step after the one that was called the last, whose leaves it has not kept.
//
// docs/reference/witness.md has the audit's pages.
//
// # Why a witness cannot lie
//
// Assume that nobody finds a SHA-256 collision, and that before equals the root of a set of
// leaves S. That holds for the genesis, which anyone can recompute, and each checked step
// carries it forward. Then after is the root of S plus the new leaves, and none of their
// IDs is in S.
//
//  1. Every byte is the old tree's. Each hash, marker, count, tag and shown leaf goes into
//     before. Leaves, chains, buckets and nodes have different first bytes and fixed
//     layouts, so the walk's nodes and buckets are the old tree's, at the same positions.
//  2. Each new leaf reaches its own bucket. The verifier sends it left or right by its ID,
//     and no level is skipped. A bare hash is read only where there is no new leaf, so
//     nothing is inserted under one, and the old tree cannot be hung somewhere else.
//  3. No ID is bound twice. A leaf of S with the same ID would be in that bucket with the
//     same tag. The bucket is then opened in full, and the equal ID is an error. New leaves
//     differ from each other because their IDs rise strictly.
//  4. Nothing is lost or changed. After is made of the same hashes, chains and shown leaves
//     as before.
//  5. The result is the one tree of that set. A node stays a node, as its leaves only grow.
//     A bucket splits exactly when it overflows. New leaves are later than all old ones, so
//     appending them in (round, ID) order keeps the chain's order.
//
// In an audit, a piece of kind 0 can match the older root only at a real position of that
// tree, where the argument above applies. A piece of kind 1 shows both sets in full.
//
// A witness says nothing about owners' signatures, which certifiers check apart.
//
// For steps, let E be the earlier leaves, and assume that the previous after is
// the root of S plus E. That holds for the first step, where E is empty.
//
//  1. The walk is of that tree. Before must equal that root, so point 1 applies to it.
//     The verifier takes a bucket's earlier leaves from E by the bucket's position, and
//     the prover has no say in them.
//  2. What the witness gives of a bucket is its part of S. The true bucket is its
//     leaves of S followed by its leaves of E, because E's round is later. The verifier
//     appends the same leaves of E and reaches the same hash. So the count, tags and
//     chain that it started from are those of S's leaves, and a shown leaf cannot be
//     one of E, whose round is too late.
//  3. No ID is bound twice. Point 3 covers S. A leaf of E with a new leaf's ID lies on
//     its path, and so is among that bucket's earlier leaves, which are compared in
//     full.
//  4. The result is the one tree of S, E and the new leaves. Each bucket that changes
//     is rebuilt from its part of S, with all of the round's leaves in ID order, and
//     splits when all of them together overflow it.
//
// So the assumption holds for the next step, and the number of leaves added is the sum
// over the steps.
package witness

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Check returns the roots of subtrees first to last before and after a round
// adds leaves, which are in ID order and carry that round. The result means
// something only once the caller has compared before with roots that it trusts.
func Check(shape proof.Shape, first, last uint8, round uint64, leaves []proof.Leaf, w []byte) (before, after []proof.Hash, err error) {
	r := NewRound(shape, round)
	if err := r.Step(first, last, leaves, w, false); err != nil {
		return nil, nil, err
	}
	return r.Before[first : int(last)+1], r.After[first : int(last)+1], nil
}

// Round checks a round whose leaves come in steps, each with a witness of its own.
type Round struct {
	// Before and After hold a subtree's roots before its first step and after its
	// latest. As with Check, the caller must compare Before with roots that it trusts.
	Before, After proof.Roots

	shape   proof.Shape
	number  uint64
	begun   [proof.Subtrees]bool
	ended   [proof.Subtrees]bool
	earlier [proof.Subtrees][]proof.Leaf
}

// NewRound starts to check the round with this number.
func NewRound(shape proof.Shape, number uint64) *Round { return &Round{shape: shape, number: number} }

// Step adds leaves, which are in ID order and carry the round, to subtrees first
// to last. more says whether those subtrees have further steps. Calls for
// ranges that do not overlap may run at once. After an error, discard the Round.
func (r *Round) Step(first, last uint8, leaves []proof.Leaf, w []byte, more bool) (err error) {
	switch {
	case first > last || r.number == 0:
		return invalid("witness: round %d cannot change subtrees %d to %d", r.number, first, last)
	case len(w) == 0 || w[0] != insert.Version:
		return invalid("witness: not of version %d", insert.Version)
	}
	w = w[1:]
	walker := insert.NewWalker(r.shape)
	defer walker.Release()

	walked := make([]walkedSubtree, 0, proof.Subtrees)
	for s := int(first); s <= int(last); s++ {
		at := insert.Position{Start: proof.Hash{uint8(s)}, Depth: proof.TopDepth}
		t := walkedSubtree{number: uint8(s), leaves: leaves[:at.Count(leaves)]}
		t.before, t.after, w, err = plan(walker, at, r.number-1, r.number, r.earlier[s], t.leaves, w)
		if err != nil {
			return invalid("witness: subtree %d: %v", s, err)
		}
		walked, leaves = append(walked, t), leaves[len(t.leaves):]
		if walker.Len() < hashesTogether && s < int(last) {
			continue
		}
		walker.Run()
		for _, t := range walked {
			if err := r.advance(t.number, *walker.Hash(t.before), *walker.Hash(t.after), t.leaves, more); err != nil {
				return invalid("witness: subtree %d: %v", t.number, err)
			}
		}
		walker.Reset()
		walked = walked[:0]
	}
	if len(leaves) > 0 {
		return invalid("witness: leaf %s is out of order or outside subtrees %d to %d", leaves[0].ID, first, last)
	}
	if len(w) > 0 {
		return invalid("witness: %d bytes are left over", len(w))
	}
	return nil
}

// hashesTogether is about how many hashes wait before they are computed. The top
// levels of one subtree fill few lanes, so several subtrees share them.
const hashesTogether = 6000

// walkedSubtree is one whose hashes are not computed yet.
type walkedSubtree struct {
	number        uint8
	leaves        []proof.Leaf
	before, after insert.Ref
}

// advance takes a subtree one step further.
func (r *Round) advance(s uint8, before, after proof.Hash, leaves []proof.Leaf, more bool) error {
	switch {
	case r.ended[s]:
		return errors.New("a step follows the last")
	case !r.begun[s]:
		r.Before[s] = before
	case before != r.After[s]:
		return errors.New("the step does not start where the one before ended")
	}
	r.After[s], r.begun[s], r.ended[s] = after, true, !more
	if more {
		r.earlier[s] = insert.MergeInto(r.earlier[s], leaves) // the walk has refused any ID that is in both
	}
	return nil
}

// plan walks one position from round from to round to. The hashes are ready once the walker has run.
func plan(walker *insert.Walker, at insert.Position, from, to uint64, earlier, leaves []proof.Leaf, w []byte) (before, after insert.Ref, rest []byte, err error) {
	if err := insert.CheckLeaves(at, leaves, from+1, to); err != nil {
		return before, after, nil, err
	}
	return walker.Walk(at, from, earlier, leaves, w)
}

// walk is plan for a position by itself, with the hashes.
func walk(walker *insert.Walker, at insert.Position, from, to uint64, earlier, leaves []proof.Leaf, w []byte) (before, after proof.Hash, rest []byte, err error) {
	walker.Reset()
	b, a, rest, err := plan(walker, at, from, to, earlier, leaves, w)
	if err != nil {
		return before, after, nil, err
	}
	walker.Run()
	return *walker.Hash(b), *walker.Hash(a), rest, nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w %s", proof.ErrInvalid, fmt.Sprintf(format, args...))
}
