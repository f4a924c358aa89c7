package tree

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

var (
	bucketReads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_tree_bucket_reads_total",
		Help: "Buckets read from the leaf store, by what needed them. Reads for a fork delay the round.",
	}, []string{"for"})
	forkReads  = bucketReads.WithLabelValues("fork")
	warmReads  = bucketReads.WithLabelValues("warm")
	proofReads = bucketReads.WithLabelValues("proof")
)

// bucket is what memory says of a bucket, and its leaves once it is open.
type bucket struct {
	at     insert.Position
	count  int
	chain  proof.Hash
	leaves []proof.Leaf // in chain order
	steps  []insert.Ref // the chain before each leaf and after the last, once hashChains has run
	clash  bool         // it was opened because a new tag equals an old one
}

func (f found) describe(id *proof.Hash) bucket {
	return bucket{at: insert.At(id, f.depth), count: f.count(), chain: *f.chain}
}

// openFromMemory tries to open a bucket from the cache and the recent rounds.
// Those hold only leaves that are truly in it, so the right number is all of them.
func (v *view) openFromMemory(b *bucket) bool {
	if b.count == 0 || v.openFrom(b, v.snapshot.tree.cache.get(b.at)) {
		return true
	}
	for _, r := range slices.Backward(v.snapshot.rounds) {
		if known := r.clashOver(&b.at); known != nil {
			return v.openFrom(b, known)
		}
	}
	return false
}

// openFrom opens a bucket from the leaves that it or an ancestor once had.
func (v *view) openFrom(b *bucket, known []proof.Leaf) bool {
	if len(known) == b.count && v.trusts(b, known) {
		b.leaves = known
		return true
	}
	if len(known) == 0 { // as for nearly every old state, so make no room
		return v.complete(b, nil)
	}
	room := make([]proof.Leaf, 0, max(len(known), b.count))
	return v.complete(b, v.certifiedPart(b, append(room, known...)))
}

// openFromDisk reads buckets together, each into the room that its leaves have. The
// caller must check the leaves against the chains.
func (v *view) openFromDisk(buckets []*bucket, counter prometheus.Counter) error {
	if len(buckets) == 0 {
		return nil
	}
	counter.Add(float64(len(buckets)))
	stored := make([]leafstore.Bucket, len(buckets))
	for i, b := range buckets {
		stored[i] = leafstore.Bucket{Prefix: b.at.Start, Bits: b.at.Depth, Most: b.count, Leaves: slices.Grow(b.leaves, b.count)}
	}
	if err := v.snapshot.tree.source.Read(stored, v.snapshot.round); err != nil {
		return fmt.Errorf("reading buckets: %w", err)
	}
	for i, b := range buckets {
		slices.SortFunc(stored[i].Leaves, proof.ChainOrder)
		if !v.complete(b, stored[i].Leaves) {
			return &DamageError{b.at.Start[0]}
		}
	}
	return nil
}

// belongs reports whether a leaf that some snapshot holds is in this view's bucket.
func (v *view) belongs(b *bucket, leaf *proof.Leaf) bool {
	return leaf.Round <= v.snapshot.round && b.at.Holds(&leaf.ID)
}

func (v *view) trusts(b *bucket, leaves []proof.Leaf) bool {
	for i := range leaves {
		if !v.belongs(b, &leaves[i]) {
			return false
		}
	}
	return true
}

// certifiedPart filters leaves in place.
func (v *view) certifiedPart(b *bucket, leaves []proof.Leaf) []proof.Leaf {
	return slices.DeleteFunc(leaves, func(leaf proof.Leaf) bool { return !v.belongs(b, &leaf) })
}

// complete adds the view's later rounds to a bucket's leaves up to some round,
// and opens the bucket if that makes the right number.
func (v *view) complete(b *bucket, leaves []proof.Leaf) bool {
	for _, r := range v.rounds {
		c := r.changes[b.at.Start[0]]
		later := len(leaves) == 0 || leaves[len(leaves)-1].Round < r.number
		if c != nil && later && len(leaves) < b.count {
			start, end := c.under(&b.at)
			leaves = append(leaves, c.leaves[start:end]...)
		}
	}
	if len(leaves) != b.count {
		return false
	}
	b.leaves = leaves
	return true
}

// genuine returns the open buckets whose leaves give their chains, in place.
func genuine(shape proof.Shape, buckets []*bucket) []*bucket {
	w := insert.NewWalker(shape)
	defer w.Release()
	hashChains(w, buckets, nil)
	return slices.DeleteFunc(buckets, func(b *bucket) bool { return !b.genuine(w) })
}

// hashChains hashes the open buckets' chains side by side. It appends their steps to room.
func hashChains(w *insert.Walker, buckets []*bucket, room []insert.Ref) []insert.Ref {
	for _, b := range buckets {
		start := len(room)
		room = append(room, hashbatch.Zero)
		for step := range b.leaves {
			room = append(room, w.Chain(step, room[len(room)-1], w.Leaf(&b.leaves[step])))
		}
		b.steps = room[start:]
	}
	w.Run()
	return room
}

// genuine reports whether the leaves that hashChains took give the bucket's chain.
func (b *bucket) genuine(w *insert.Walker) bool { return *w.Hash(b.steps[b.count]) == b.chain }
