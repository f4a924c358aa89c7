package tree

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/insert"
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
	return v.complete(b, v.certifiedPart(b, slices.Clone(known)))
}

// openFromDisk reads a bucket. The caller must check the leaves against its chain.
func (v *view) openFromDisk(b *bucket, counter prometheus.Counter) error {
	counter.Inc()
	leaves, err := v.snapshot.tree.source.Read(b.at.Start, b.at.Depth, v.snapshot.round, make([]proof.Leaf, 0, b.count))
	if err != nil {
		return fmt.Errorf("reading a bucket of subtree %d: %w", b.at.Start[0], err)
	}
	slices.SortFunc(leaves, proof.ChainOrder)
	if !v.complete(b, leaves) {
		return &DamageError{b.at.Start[0]}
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
	chains := make([]insert.Ref, len(buckets))
	for i, b := range buckets {
		chains[i] = hashbatch.Zero
		for step := range b.leaves {
			chains[i] = w.Chain(step, chains[i], w.Leaf(&b.leaves[step]))
		}
	}
	w.Run()
	good := buckets[:0]
	for i, b := range buckets {
		if *w.Hash(chains[i]) == b.chain {
			good = append(good, b)
		}
	}
	return good
}

// readChecked opens a bucket from disk and checks it.
func (v *view) readChecked(b *bucket, counter prometheus.Counter) error {
	if err := v.openFromDisk(b, counter); err != nil {
		return err
	}
	if len(genuine(v.snapshot.tree.shape, []*bucket{b})) == 0 {
		return &DamageError{b.at.Start[0]}
	}
	return nil
}
