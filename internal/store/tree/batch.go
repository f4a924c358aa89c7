package tree

import (
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/sys/spare"
	"keelstone.example/keelstone/proof"
)

// Batch is the buckets of some states in one snapshot, open and checked.
//
// A bucket by itself costs a wait for the disk, and a chain of hashes that each need the
// one before. A batch waits once for all its reads, and hashes its chains in lanes.
type Batch struct {
	walker   *insert.Walker // has the hashes of the chains
	buckets  map[insert.Position]*bucket
	unread   []*bucket    // those that memory lacked
	siblings siblingLists // from Proving

	// Memory that is kept for the next batch.
	all    []bucket
	leaves []proof.Leaf
	steps  []insert.Ref
}

var batches spare.List[Batch]

func (s *Snapshot) newBatch() *Batch {
	batch := batches.Get()
	batch.walker = insert.NewWalker(s.tree.shape)
	return batch
}

// Open reads the buckets of states for which Prove has said ErrNeedsRead. It passes over those
// for which Prove now fails in any case. Release the batch when its proofs are made.
func (s *Snapshot) Open(ids []proof.Hash) (*Batch, error) {
	batch, err := s.open(ids, proofReads, func(*view, *bucket) bool { return false })
	if err != nil {
		return nil, err
	}
	for _, b := range batch.unread {
		s.tree.hot.noteRead(b)
	}
	return batch, nil
}

// ReadAndProve is Prove for a single state, which reads its bucket if need be.
func (s *Snapshot) ReadAndProve(id proof.Hash) (out []byte, leaf proof.Leaf, spent bool, err error) {
	out, leaf, spent, err = s.Prove(nil, id, nil)
	if !errors.Is(err, ErrNeedsRead) {
		return out, leaf, spent, err
	}
	batch, err := s.Open([]proof.Hash{id})
	if err != nil {
		return nil, leaf, false, err
	}
	defer batch.Release()
	return s.Prove(nil, id, batch)
}

// Warm caches these states' buckets for Fork and Prove, and reads those that memory lacks.
func (s *Snapshot) Warm(ids ...proof.Hash) error {
	batch, err := s.open(ids, warmReads, (*view).openFromMemory)
	if err != nil {
		return err
	}
	defer batch.Release()
	for _, b := range batch.all {
		s.tree.cache.put(b.at, slices.Clone(b.leaves))
	}
	return nil
}

func (s *Snapshot) open(ids []proof.Hash, counter prometheus.Counter, fromMemory func(*view, *bucket) bool) (*Batch, error) {
	v, batch := s.view(), s.newBatch()
	batch.find(&v, ids, fromMemory)
	err := v.openFromDisk(batch.unread, counter)
	if err == nil {
		err = batch.check()
	}
	if err != nil {
		batch.Release()
		return nil, err
	}
	return batch, nil
}

// find takes each state's bucket once, and opens those that fromMemory can.
func (batch *Batch) find(v *view, ids []proof.Hash, fromMemory func(*view, *bucket) bool) {
	if batch.buckets == nil {
		batch.buckets = map[insert.Position]*bucket{}
	}
	batch.all = slices.Grow(batch.all, len(ids)) // so that none moves
	batch.leaves = slices.Grow(batch.leaves, len(ids)*slices.Max(v.snapshot.tree.shape.Capacities[:]))
	room := batch.leaves[:cap(batch.leaves)]
	for _, id := range Peeking(v.snapshot, ids, func(id *proof.Hash) *proof.Hash { return id }) {
		found, err := v.bucketOf(&id)
		if err != nil || found.count == 0 || batch.buckets[found.at] != nil {
			continue
		}
		batch.all = append(batch.all, found)
		b := &batch.all[len(batch.all)-1]
		batch.buckets[b.at] = b
		if !fromMemory(v, b) {
			n := min(b.count, len(room))
			b.leaves, room = room[:0:n], room[n:]
			batch.unread = append(batch.unread, b)
		}
	}
}

func (batch *Batch) check() error {
	batch.steps = hashChains(batch.walker, batch.unread, batch.steps[:0])
	for _, b := range batch.unread {
		if !b.genuine(batch.walker) {
			return &DamageError{b.at.Start[0]}
		}
	}
	return nil
}

// tail returns a bucket's leaves from the first on, and the chain before those.
// It reports false if the batch, which may be nil, lacks that very bucket.
func (batch *Batch) tail(want *bucket, first int) (chain proof.Hash, tail []proof.Leaf, ok bool) {
	if batch == nil {
		return chain, nil, false
	}
	b := batch.buckets[want.at]
	if b == nil || b.chain != want.chain {
		return chain, nil, false
	}
	return *batch.walker.Hash(b.steps[first]), b.leaves[first:], true
}

// Release gives the batch's memory to the next.
func (batch *Batch) Release() {
	batch.walker.Release()
	clear(batch.buckets)
	clear(batch.all)
	batch.siblings.of = nil
	batch.walker, batch.all, batch.unread = nil, batch.all[:0], batch.unread[:0]
	if cap(batch.leaves)*proof.LeafSize <= maxPooledBytes {
		batches.Put(batch)
	}
}
