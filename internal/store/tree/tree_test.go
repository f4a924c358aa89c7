package tree

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// standardWorld has n leaves of round 0 in subtree 0, whose capacity is 48.
func standardWorld(t testing.TB, n int) *world {
	rng := rand.New(rand.NewPCG(uint64(n), 0))
	return newWorld(t, rng, proof.Standard, treetest.Winners(nil, crowd(rng, proof.Hash{}, 8, n), 0))
}

// twin returns a new leaf with the same bucket and tag as another.
func twin(leaf proof.Leaf) proof.Leaf {
	leaf.ID[20]++
	return leaf
}

func (w *world) wantReads(n int64, during func()) {
	w.Helper()
	before := w.store.Reads.Load()
	during()
	if got := w.store.Reads.Load() - before; got != n {
		w.Fatalf("%d reads, want %d", got, n)
	}
}

func (w *world) wantDamage(err error, subtree uint8) {
	w.Helper()
	if damage, ok := errors.AsType[*DamageError](err); !ok || damage.Subtree != subtree {
		w.Errorf("got %v, want damage to subtree %d", err, subtree)
	}
}

func TestOnlyClashesAndSplitsRead(t *testing.T) {
	w := standardWorld(t, 40)
	peek := func(id proof.Hash, wantClash, wantFull bool) {
		t.Helper()
		if clash, full := w.tip.snapshot.Peek(id); clash != wantClash || full != wantFull {
			t.Errorf("Peek gives %v, %v", clash, full)
		}
	}
	fresh, clashing := crowd(w.rng, proof.Hash{}, 8, 9), twin(w.tip.leaves[3])
	peek(fresh[0].ID, false, false)
	peek(clashing.ID, true, false)
	w.wantReads(0, func() { w.advance(fresh[:8]); w.must(w.prove(w.tip, fresh[8].ID, false)) })
	peek(fresh[8].ID, false, true)
	if err := w.prove(w.tip, clashing.ID, false); !errors.Is(err, ErrNeedsRead) {
		t.Errorf("proving a clash from memory: %v", err)
	}
	w.wantReads(1, func() { w.advance(fresh[8:]) })
	w.wantReads(1, func() { w.advance([]proof.Leaf{clashing}) })
}

func TestWarmBucketOutlivesLaterRounds(t *testing.T) {
	w := standardWorld(t, 40)
	old := w.tip.leaves[0]
	w.wantReads(1, func() { w.must(w.tip.snapshot.Warm(old.ID)); w.must(w.tip.snapshot.Warm(old.ID)) })
	w.wantReads(0, func() {
		for range 3 {
			w.advance(crowd(w.rng, old.ID, 8, 2))
			w.must(w.prove(w.tip, old.ID, false))
		}
		split := w.fork(w.tip, crowd(w.rng, old.ID, 8, 10))
		w.fork(split, []proof.Leaf{twin(old)})
	})
}

func TestCachedBucketServesAnOlderSnapshot(t *testing.T) {
	w := standardWorld(t, 40)
	genesis := w.tip
	w.certify(w.fork(genesis, crowd(w.rng, proof.Hash{}, 8, 3)))
	w.must(w.tip.snapshot.Warm(genesis.leaves[0].ID))
	w.must(w.prove(genesis, genesis.leaves[0].ID, false))
}

func TestAHotStateIsProvedFromMemory(t *testing.T) {
	w := standardWorld(t, 5000)
	w.tree.hot.limit = 20 << 10
	hot := w.tip.leaves[0].ID
	w.wantReads(2, func() {
		for range 5 {
			w.must(w.prove(w.tip, hot, true))
		}
	})
	for _, cold := range w.tip.leaves[1:12] { // read once each, they would fill the cache twice over
		w.must(w.prove(w.tip, cold.ID, true))
	}
	w.advance(crowd(w.rng, hot, 8, 2))
	w.wantReads(0, func() { w.must(w.prove(w.tip, hot, false)) })
}

func TestCacheIsBounded(t *testing.T) {
	w := standardWorld(t, 5000)
	w.tree.cache.limit = 20 << 10
	for _, leaf := range w.tip.leaves {
		w.must(w.tip.snapshot.Warm(leaf.ID))
		if c := &w.tree.cache; c.bytes > c.limit || len(c.entries) != c.order.Len() {
			t.Fatalf("%d bytes in %d entries, %d in order", c.bytes, len(c.entries), c.order.Len())
		}
	}
	w.wantReads(0, func() { w.must(w.tip.snapshot.Warm(w.tip.leaves[4999].ID)) })
	w.wantReads(1, func() { w.must(w.tip.snapshot.Warm(w.tip.leaves[0].ID)) })
}

func TestProvingAllocatesNothing(t *testing.T) {
	w := standardWorld(t, 5000)
	// Opening a bucket for a clash does allocate.
	ids := slices.DeleteFunc(crowd(w.rng, proof.Hash{}, 8, 200), func(leaf proof.Leaf) bool {
		clash, _ := w.tip.snapshot.Peek(leaf.ID)
		return clash
	})
	w.advance(ids[:50])
	w.certify(w.fork(w.tip, ids[50:100]))
	s, out := w.tip.snapshot, make([]byte, 0, proof.MaxStateProofSize)
	if n := allocations(func() {
		for i := range ids {
			s.Peek(ids[i].ID)
			s.prefetch([]*proof.Hash{&ids[i].ID}, true)
			if _, _, spent, err := s.Prove(out, ids[i].ID, nil); err != nil || spent != (i < 100) {
				t.Errorf("leaf %d: %v, %v", i, spent, err)
			}
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

// A follower, with or without the leader's buckets, lands on the leader's round.
func TestBuildingAndReplayingAgree(t *testing.T) {
	forEachShape(t, 3, 2000, func(w *world) {
		for round := range 4 {
			candidates := w.candidates(600)
			leader, parts := w.forkParts(nil, w.tip.round+1, candidates)
			if _, again := w.forkParts(nil, w.tip.round+1, candidates); !reflect.DeepEqual(parts, again) {
				w.Fatal("building again gives other parts")
			}
			w.restart()
			if round%2 == 0 {
				w.tree.Offer(leader.Opened())
			}
			reads := w.store.Reads.Load()
			follower, err := w.tree.Replay(leader.Round(), candidates, &leader.roots)
			w.must(err)
			if follower.roots != leader.roots || !slices.Equal(follower.Leaves(), leader.Leaves()) {
				w.Fatal("replay gives another round")
			}
			if round%2 == 0 && w.store.Reads.Load() != reads {
				w.Fatal("the follower read buckets that it was offered")
			}
			w.advance(candidates)
		}
	})
}

func FuzzOffer(f *testing.F) {
	w := standardWorld(f, 200)
	candidates := append(crowd(w.rng, proof.Hash{}, 8, 50), w.tip.leaves[7], twin(w.tip.leaves[150]))
	want := w.fork(w.tip, candidates)
	opened := want.overlay.Opened()
	for i := 0; i < len(opened); i += 211 {
		altered := slices.Clone(opened)
		altered[i] ^= 1 << (i % 8)
		f.Add(altered)
		f.Add(opened[:i])
	}
	f.Fuzz(func(t *testing.T, offer []byte) {
		w.tree.cache.clear()
		w.tree.Offer(offer)
		if o, err := w.tree.Fork(nil, 1, candidates, nil); err != nil || o.roots != *want.roots {
			t.Fatalf("an offer changed the round: %v", err)
		}
	})
}

func TestAbandonedRoundLeavesNoTrace(t *testing.T) {
	w := standardWorld(t, 100)
	genesis, lost := w.tip, crowd(w.rng, proof.Hash{}, 8, 100)
	abandoned := w.fork(genesis, lost)
	child := w.fork(abandoned, w.candidates(10))
	w.must(w.prove(genesis, lost[0].ID, true))
	if _, err := w.tree.Certify(child.overlay, child.roots); !errors.Is(err, ErrStale) {
		t.Errorf("certifying a round before its parent: %v", err)
	}
	replacement := w.fork(genesis, crowd(w.rng, proof.Hash{}, 8, 100))
	if _, err := w.tree.Certify(abandoned.overlay, replacement.roots); err == nil {
		t.Fatal("an overlay was certified with another's roots")
	}
	w.certify(replacement)
	for _, v := range []*version{abandoned, child, replacement} {
		if _, err := w.tree.Certify(v.overlay, v.roots); !errors.Is(err, ErrStale) {
			t.Errorf("certifying round %d late: %v", v.round, err)
		}
	}
	for _, v := range []*version{abandoned, child} {
		if _, err := w.tree.Fork(v.overlay, 3, nil, nil); !errors.Is(err, ErrStale) {
			t.Errorf("building on abandoned round %d: %v", v.round, err)
		}
	}
	w.must(w.prove(genesis, lost[0].ID, true))
	w.tree.Fold()
	if err := w.prove(genesis, lost[0].ID, true); !errors.Is(err, ErrStale) {
		t.Errorf("proving from a snapshot that was folded over: %v", err)
	}
	w.must(w.prove(w.tip, lost[0].ID, true))
	if v := w.advance(lost); len(v.overlay.Leaves()) != len(lost) {
		t.Error("the abandoned spends could not be queued again")
	}
}

func TestDamagedLeavesAreNeverServed(t *testing.T) {
	for name, damage := range map[string]func([]proof.Leaf) []proof.Leaf{
		"payload":  func(leaves []proof.Leaf) []proof.Leaf { leaves[5].Payload[0] ^= 1; return leaves },
		"ID":       func(leaves []proof.Leaf) []proof.Leaf { leaves[5].ID[20] ^= 1; return leaves },
		"missing":  func(leaves []proof.Leaf) []proof.Leaf { return slices.Delete(leaves, 5, 6) },
		"repeated": func(leaves []proof.Leaf) []proof.Leaf { leaves[5] = leaves[6]; return leaves },
	} {
		t.Run(name, func(t *testing.T) {
			w := standardWorld(t, 48)
			w.store.Edit(damage)
			victim := w.tip.leaves[5]
			w.wantDamage(w.prove(w.tip, victim.ID, true), 0)
			w.wantDamage(w.tip.snapshot.Warm(victim.ID), 0)
			for _, candidates := range [][]proof.Leaf{{victim}, {w.tip.leaves[9]}, crowd(w.rng, victim.ID, 8, 1)} {
				_, err := w.tree.Fork(nil, 1, candidates, nil)
				w.wantDamage(err, 0)
			}
		})
	}
}

func TestFlippedBitInMemoryIsNotBuiltOn(t *testing.T) {
	w := standardWorld(t, 1000)
	w.certify(w.fork(w.tip, crowd(w.rng, proof.Hash{}, 8, 5)))
	first := w.tip.leaves[0]
	stack{w.tree.bases[0].layer()}.find(&first.ID, nil).tags[0] ^= 1 // the first leaf now looks unspent
	_, err := w.tree.Fork(nil, 2, []proof.Leaf{first}, nil)
	w.wantDamage(err, 0)

	// Loading repairs it, even with a round still to fold.
	_, err = w.tree.Load(0, 1, w.store.Scan(0, 1, 100))
	w.must(err)
	w.tree.Fold()
	w.advance(append(crowd(w.rng, proof.Hash{}, 8, 100), first))
}

type failingSource struct{ error }

func (s failingSource) Read([]leafstore.Bucket, uint64) error {
	return s.error
}

func TestReadErrorsPassThrough(t *testing.T) {
	w, broken := standardWorld(t, 3000), errors.New("broken disk")
	w.tree.source = failingSource{broken}
	_, err := w.tree.Fork(nil, 1, w.candidates(2000), nil)
	if !errors.Is(err, broken) || !errors.Is(w.prove(w.tip, w.tip.leaves[0].ID, true), broken) {
		t.Errorf("got %v", err)
	}
}

// countedSource counts the calls that read buckets.
type countedSource struct {
	Source
	calls int
}

func (s *countedSource) Read(buckets []leafstore.Bucket, upTo uint64) error {
	s.calls++
	return s.Source.Read(buckets, upTo)
}

func TestForkReadsItsBucketsTogether(t *testing.T) {
	w := standardWorld(t, 5000)
	var candidates []proof.Leaf
	for i := range 64 {
		candidates = append(candidates, twin(w.tip.leaves[i*75]))
	}
	source := &countedSource{Source: w.store}
	w.tree.source = source
	w.wantReads(64, func() { w.advance(candidates) })
	if source.calls != 1 {
		t.Errorf("%d calls of Read", source.calls)
	}
}

func TestABatchReadsEachBucketOnceAndProvesAllItsStates(t *testing.T) {
	w := standardWorld(t, 5000)
	w.advance(crowd(w.rng, proof.Hash{}, 8, 300))
	s, source := w.tip.snapshot, &countedSource{Source: w.store}
	w.tree.source = source
	var ids []proof.Hash
	buckets := map[insert.Position]bool{}
	for _, leaf := range w.store.All(0)[:2000] {
		ids = append(ids, leaf.ID, twin(leaf).ID)
		v := s.view()
		b, _ := v.bucketOf(&leaf.ID)
		buckets[b.at] = true
	}
	w.wantReads(int64(len(buckets)), func() {
		batch, err := s.Open(ids)
		w.must(err)
		defer batch.Release()
		for i, id := range ids {
			out, _, _, err := s.Prove(nil, id, batch)
			w.must(err)
			if got, err := proof.VerifyState(w.shape, s.top[1], s.round, id, out); err != nil || got.Spent != (i%2 == 0) {
				t.Fatalf("state %d proves %+v, %v", i, got, err)
			}
		}
	})
	if source.calls != 1 {
		t.Errorf("%d calls of Read", source.calls)
	}
}

func TestLoadRefusesBadScans(t *testing.T) {
	w := standardWorld(t, 100)
	a, b := w.tip.leaves[0], w.tip.leaves[1]
	for name, batches := range map[string][][]proof.Leaf{
		"unsorted":           {{b, a}},
		"unsorted batches":   {{b}, {a}},
		"repeated":           {{a}, {a}},
		"another subtree":    {{{ID: proof.Hash{1}}}},
		"runs into the next": {{a}, {{ID: proof.Hash{1}}}},
		"a later round":      {{{Round: 1}}},
	} {
		if _, err := w.tree.Load(0, 0, func(visit func([]proof.Leaf) error) (err error) {
			for i := 0; i < len(batches) && err == nil; i++ {
				err = visit(batches[i])
			}
			return err
		}); err == nil {
			t.Errorf("%s: loaded", name)
		}
	}
	w.must(w.prove(w.tip, a.ID, true))
	w.tree.Drop(0)
	w.wantDamage(w.prove(w.tip, a.ID, true), 0)
	if n := w.tree.MemoryBytes(); n != 0 {
		t.Errorf("%d bytes after Drop", n)
	}
}

func TestShardKeepsToItsRange(t *testing.T) {
	w := standardWorld(t, 0)
	w.certify(w.fork(w.tip, w.candidates(500)))
	w.tip.snapshot = w.tree.Start(1, 1, 130, w.tip.roots)
	if err := w.prove(w.tip, proof.Hash{131}, true); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("proving outside the range: %v", err)
	}
	candidates := w.candidates(500)
	o, parts := w.forkParts(nil, 4, candidates)
	next := uint8(1)
	for _, part := range parts {
		_, _, err := witness.Check(w.shape, next, part.Last, 4, picked(part, candidates, 4), part.Witness)
		w.must(err)
		next = part.Last + 1
	}
	winners := treetest.Winners(w.tip.leaves, candidates, 4)
	ours := slices.DeleteFunc(slices.Clone(winners), func(leaf proof.Leaf) bool { return leaf.ID[0] < 1 || leaf.ID[0] > 130 })
	if next != 131 || !slices.Equal(o.Leaves(), ours) {
		t.Fatalf("the parts end before %d, with %d leaves of %d", next, len(o.Leaves()), len(ours))
	}
	// Other shards' roots change too, and proofs lead through them.
	w.certify(&version{round: 4, overlay: o, roots: treetest.Roots(w.shape, slices.Concat(w.tip.leaves, winners))})
	for _, leaf := range ours {
		w.must(w.prove(w.tip, leaf.ID, false))
	}
	if w.tip.snapshot.top[1] != w.tip.roots.Root() {
		t.Error("the snapshot has the wrong root")
	}
}

// The four capacities split at different sizes, so it takes four subtrees to show the mean.
func TestALoadedTreeTakesUnderThreeAndThreeQuarterBytesALeaf(t *testing.T) {
	store, leaves := &synthetic{leaves: 20_000_000}, 0
	tree := New(proof.Standard, store)
	defer tree.Close()
	for subtree := range 4 {
		_, err := tree.Load(uint8(subtree), syntheticRounds, func(visit func([]proof.Leaf) error) error {
			return store.scan(subtree)(func(batch []proof.Leaf) error { leaves += len(batch); return visit(batch) })
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if each := float64(tree.MemoryBytes()) / float64(leaves); each > 3.75 {
		t.Fatalf("it takes %.2f bytes a leaf", each)
	}
}

// A replay that reaches the certified roots hashes no old node. One that does not must still tell why.
func TestAReplayTellsDamageFromOtherCandidates(t *testing.T) {
	w := standardWorld(t, 1000)
	candidates := crowd(w.rng, proof.Hash{}, 8, 300)
	want, fewer := w.fork(w.tip, candidates), w.fork(w.tip, candidates[1:])
	for roots, candidates := range map[*proof.Roots][]proof.Leaf{want.roots: candidates, fewer.roots: candidates[1:]} {
		if o, err := w.tree.Replay(1, candidates, want.roots); err != nil || o.roots != *roots {
			t.Fatalf("%d candidates gave other roots than in Fork: %v", len(candidates), err)
		}
	}
	f := stack{w.tree.bases[0].layer()}.find(&candidates[0].ID, nil)
	f.chain[0] ^= 1
	f.tags[0] ^= 1
	for _, certified := range []*proof.Roots{want.roots, nil} {
		_, err := w.tree.Replay(1, candidates, certified)
		w.wantDamage(err, 0)
	}
}
