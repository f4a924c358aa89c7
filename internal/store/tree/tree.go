// Package tree keeps the bucketed sparse Merkle tree in memory: node hashes,
// and each bucket's tags and chain, in under four bytes a leaf with no pointers.
// The leaves themselves are in a Source, which is read only to open a bucket.
//
// A round goes through three states:
//
//	Fork     builds an Overlay, which holds only changes and can make no proof
//	Certify  makes the overlay a Snapshot, which can
//	Fold     merges its changes into the base in place, and frees them
//
// Invariants:
//   - A proof is cut from one certified root. A snapshot whose version of a
//     subtree has been overwritten says ErrStale.
//   - Every insert goes through package insert, as a certifier's check does.
//   - Whatever comes from the Source or a peer is checked against the hashes in
//     memory before it is used, and Fork checks the memory that it builds on
//     against the parent's root, or Replay against the certified one.
//   - No lock is held while the Source is read.
//
// All methods are safe for concurrent use, and no goroutine outlives its call.
package tree

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

// RecentRounds is how many rounds' leaves can be proved without a read, unless KeepRecent says otherwise.
const RecentRounds = 5

// Source holds the certified leaves.
type Source interface {
	// Read fills each bucket, in any order, with its leaves of the rounds up to upTo.
	Read(buckets []leafstore.Bucket, upTo uint64) error
}

var (
	// ErrStale means that the tree has moved past a snapshot or an overlay.
	ErrStale = errors.New("tree: a later round has replaced this one; use the newest snapshot")
	// ErrNeedsRead means that memory is not enough for a proof.
	ErrNeedsRead = errors.New("tree: the proof needs a read from disk")
	// ErrFull means that a subtree can hold no more leaves. Full says so long before.
	ErrFull = errors.New("tree: a subtree is full, as a network holds at most 200 billion leaves")
	// ErrOutOfRange means that an ID belongs to another shard.
	ErrOutOfRange = errors.New("tree: the state ID is outside this tree's range; ask the shard that owns it")
)

// DamageError means that a subtree's leaves, its records in memory and its
// certified root do not all agree.
type DamageError struct{ Subtree uint8 }

func (e *DamageError) Error() string {
	return fmt.Sprintf("tree: subtree %d does not match its certified root; load it again, or copy it from a peer", e.Subtree)
}

// Tree is a range of subtrees.
type Tree struct {
	shape  proof.Shape
	sizes  *sizes
	source Source
	bases  [proof.Subtrees]base
	cache  cache
	hot    hotBuckets

	minShare int // candidates
	recent   recency

	mu      sync.Mutex // for changing latest and pending
	latest  atomic.Pointer[Snapshot]
	pending []*round // certified and not yet folded, oldest first

	foldMu sync.Mutex
}

// New returns an empty tree. Load its subtrees, then call Start.
func New(shape proof.Shape, source Source) *Tree {
	t := &Tree{shape: shape, sizes: sizesFor(shape), source: source, minShare: minShareCandidates, recent: RecentRounds}
	if shape != proof.Standard {
		t.UseSmallParts()
	}
	t.cache.limit, t.hot.limit = cacheBytes, hotBytes
	for i := range t.bases {
		t.bases[i].contents = t.empty(uint8(i))
	}
	return t
}

// Start declares that subtrees first to last are loaded as of a certified round
// with these roots. A subtree that is not gives a DamageError when it is used.
// Start may be called again; overlays made before can then not be certified.
func (t *Tree) Start(round uint64, first, last uint8, roots *proof.Roots) *Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &Snapshot{tree: t, round: round, first: first, last: last, serial: serials.Add(1), top: newTop(nil, roots)}
	old := t.latest.Load()
	narrows := old != nil && old.first <= first && last <= old.last
	if narrows && old.round == round {
		s.rounds = old.rounds
	}
	t.cache.clear()
	t.hot.clear()
	t.latest.Store(s)
	return s
}

// Certify makes an overlay the latest certified round, and does no work for each
// leaf. The overlay's parent must be the round certified last, and the Source
// must already hold the overlay's leaves.
func (t *Tree) Certify(o *Overlay, roots *proof.Roots) (*Snapshot, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	parent, r := t.latest.Load(), o.own()
	if parent == nil || r.parent != parent.serial {
		return nil, fmt.Errorf("certifying round %d, which is not built on the last certified: %w", r.number, ErrStale)
	}
	for i := int(parent.first); i <= int(parent.last); i++ {
		if o.roots[i] != roots[i] {
			return nil, fmt.Errorf("tree: round %d certifies root %s for subtree %d, but this overlay has %s; build it again from the certified cut",
				r.number, roots[i], i, o.roots[i])
		}
	}
	s := *parent
	s.round, s.serial, s.top = r.number, r.serial, newTop(parent.top, roots)
	s.rounds = slices.DeleteFunc(slices.Concat(parent.rounds, []*round{r}), func(old *round) bool {
		return old.folded.Load() && !t.recent.has(old.number, r.number)
	})
	t.pending = append(t.pending, r)
	t.latest.Store(&s)
	return &s, nil
}

// Fold merges the certified rounds into the base. Run it as a job after Certify:
// until then they take memory and slow every walk.
func (t *Tree) Fold() { t.FoldEach(func(uint64, func() []byte) {}) }

// FoldEach is Fold, and calls before ahead of each round. That may ask for the round's patches.
func (t *Tree) FoldEach(before func(round uint64, patches func() []byte)) {
	t.foldMu.Lock()
	defer t.foldMu.Unlock()
	t.mu.Lock()
	rounds := t.pending
	t.pending = nil
	t.mu.Unlock()
	for _, r := range rounds {
		before(r.number, r.patches)
		for i, c := range r.changes {
			if c != nil {
				t.bases[i].fold(c, i)
				t.cache.remove(c.opened)
			}
		}
		r.folded.Store(true)
	}
}

// Drop frees a subtree, which is then empty.
func (t *Tree) Drop(subtree uint8) { t.bases[subtree].replace(t.empty(subtree)) }

// MemoryBytes returns the size of the base, which is the part that grows with
// the tree and lies outside Go's heap. It never waits for a Fold.
func (t *Tree) MemoryBytes() int64 {
	var total int64
	for i := range t.bases {
		total += t.bases[i].size.Load()
	}
	return total
}

// Full reports whether no more spends should be taken, because some subtree has used seven
// eighths of its addresses. The rest are for the spends in flight, and for replicas with more garbage.
func (t *Tree) Full() bool {
	for i := range t.bases {
		if t.bases[i].size.Load() >= int64(t.sizes.arena/8*7) {
			return true
		}
	}
	return false
}

// Close frees the tree. Calls that are running or come later fail safely.
func (t *Tree) Close() {
	t.mu.Lock()
	t.latest.Store(nil)
	t.mu.Unlock()
	for i := range t.bases {
		closed := t.empty(uint8(i))
		closed.hash = proof.Hash{} // which no view wants
		t.bases[i].replace(closed)
	}
	t.cache.clear()
	t.hot.clear()
}

// serials tell apart rounds that have one number, such as an abandoned round
// and its replacement.
var serials atomic.Uint64

// recency is how many of the latest rounds count as recent.
type recency uint64

func (r recency) has(round, latest uint64) bool { return latest-round < uint64(r) }

// KeepRecent sets how many rounds' leaves can be proved without a read. Call it before Start.
func (t *Tree) KeepRecent(rounds uint64) { t.recent = recency(rounds) }
