package outline

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// subtrees is how many the tests' shard has.
const subtrees = 4

var shape = proof.Shape{TagBits: 5, Capacities: [4]int{4, 9, 17, 30}}

// history is the certified rounds, which outlive a replica.
type history struct {
	rng    *rand.Rand
	store  treetest.Store
	leaves [][]proof.Leaf // by round
	roots  []*proof.Roots
}

func newHistory(genesis int) *history {
	h := &history{rng: rand.New(rand.NewPCG(1, uint64(genesis)))}
	h.extend(genesis)
	return h
}

// extend certifies a round of n leaves. A tenth of them are ground to share 40 bits.
func (h *history) extend(n int) {
	round, leaves := uint64(len(h.leaves)), make([]proof.Leaf, n)
	for i := range leaves {
		leaves[i] = proof.Leaf{ID: treetest.Hash(h.rng), Payload: treetest.Hash(h.rng), Round: round}
		leaves[i].ID[0] %= subtrees
		if i%10 == 9 {
			copy(leaves[i].ID[:], "\x01grou")
		}
	}
	h.store.Add(leaves...)
	h.leaves, h.roots = append(h.leaves, leaves), append(h.roots, treetest.Roots(shape, h.store.All(round)))
}

// replica does with an outline what a ledger does.
type replica struct {
	*history
	t        *testing.T
	disk     *disk.Mem
	tree     *tree.Tree
	outline  *Outline
	round    uint64
	restored int   // subtrees, at the start
	err      error // all that the outline has returned
}

func (h *history) start(t *testing.T, files *disk.Mem, round uint64, minBytes int64) *replica {
	t.Helper()
	r := &replica{history: h, t: t, disk: files, tree: tree.New(shape, &h.store), round: round}
	t.Cleanup(r.tree.Close)
	r.outline = New(files, r.tree, minBytes)
	restored := r.outline.Restore(round, 0, subtrees-1, h.roots[round], 2)
	for subtree := range uint8(subtrees) {
		if !slices.Contains(restored, subtree) {
			_, err := r.tree.Load(subtree, round, h.store.Scan(subtree, round, 100))
			r.must(err)
		}
	}
	snapshot := r.tree.Start(round, 0, subtrees-1, h.roots[round])
	r.restored, r.err = len(restored), r.outline.Begin(round)
	r.proveSome(snapshot)
	return r
}

// proveSome requires the proofs that a tree built from the leaves gives.
func (r *replica) proveSome(snapshot *tree.Snapshot) {
	r.t.Helper()
	built := tree.New(shape, &r.store)
	defer built.Close()
	for subtree := range uint8(subtrees) {
		_, err := built.Load(subtree, r.round, r.store.Scan(subtree, r.round, 100))
		r.must(err)
	}
	model, leaves := built.Start(r.round, 0, subtrees-1, r.roots[r.round]), r.store.All(r.round)
	for i := 0; i < len(leaves); i += 7 {
		got, _, _, err := snapshot.ReadAndProve(leaves[i].ID)
		r.must(err)
		want, _, _, err := model.ReadAndProve(leaves[i].ID)
		r.must(err)
		if !slices.Equal(got, want) {
			r.t.Fatalf("round %d: a wrong proof of %s", r.round, leaves[i].ID)
		}
	}
}

func (r *replica) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// lag is how far the leaves on disk trail the tree.
const lag = 3

func (r *replica) durable() uint64 { return max(r.round, lag) - lag }

// apply applies the next round in two steps, and makes it of n leaves if it is new.
func (r *replica) apply(n int) {
	r.t.Helper()
	r.round++
	if r.round == uint64(len(r.leaves)) {
		r.extend(n)
	}
	leaves := r.leaves[r.round]
	overlay, err := r.tree.Fork(nil, r.round, leaves[:len(leaves)/2], nil)
	r.must(err)
	overlay, err = r.tree.Extend(overlay, leaves[len(leaves)/2:], nil)
	r.must(err)
	_, err = r.tree.Certify(overlay, r.roots[r.round])
	r.must(err)
	r.err = errors.Join(r.err, r.outline.Write(r.durable()))
	r.outline.Fold()
}

// restart starts another replica on what a power loss would leave, and requires
// that so many subtrees come from the outline.
func (r *replica) restart(round uint64, want int) *replica {
	r.t.Helper()
	files := r.disk.Clone()
	files.Crash(r.rng)
	next := r.start(r.t, files, round, 1)
	if next.restored != want || next.err != nil {
		r.t.Fatalf("at round %d of %d, %d subtrees were restored, want %d; error %v", round, r.round, next.restored, want, next.err)
	}
	return next
}

func (r *replica) storedBytes() (total int64) {
	for _, known := range r.outline.files.known {
		total += known.size
	}
	if len(r.disk.Files()) != len(r.outline.files.known) {
		r.t.Fatalf("the disk has %v, and the outline %d files", r.disk.Files(), len(r.outline.files.known))
	}
	return total
}

func TestATreeIsRestoredAtAnyRoundFromTheDurableOneOn(t *testing.T) {
	for _, genesis := range []int{1, 600} {
		r := newHistory(genesis).start(t, disk.NewMem(), 0, 1)
		for i := range 60 {
			r.apply([]int{30, 0, 1, 90, 8}[i%5])
			for round := r.durable(); round <= r.round; round++ {
				r.restart(round, subtrees)
			}
		}
		if r.err != nil || r.outline.swept.lap < 3 {
			t.Errorf("the sweep made %d laps; error %v", r.outline.swept.lap, r.err)
		}
	}
}

func TestRoundsAreAppliedAgainAfterEachRestart(t *testing.T) {
	r := newHistory(300).start(t, disk.NewMem(), 0, 1)
	for range 25 {
		for range lag + 2 {
			r.apply(20)
		}
		r = r.restart(r.durable(), subtrees)
		r.storedBytes()
	}
}

func TestWritesAreLevelAndTheFilesBounded(t *testing.T) {
	r := newHistory(8000).start(t, disk.NewMem(), 0, 1)
	var written []int64
	for range 150 {
		before := slices.Clone(r.outline.files.known)
		r.apply(20)
		last, added := before[len(before)-1], -before[len(before)-1].size
		for _, known := range r.outline.files.known {
			if known.number >= last.number {
				added += known.size
			}
		}
		written = append(written, added)
		if stored, memory := r.storedBytes(), r.tree.MemoryBytes(); stored > 2*memory {
			t.Fatalf("round %d: %d bytes are stored for a tree of %d", r.round, stored, memory)
		}
	}
	slices.Sort(written)
	if most, median := written[len(written)-1], written[len(written)/2]; most > median*3/2 || r.outline.swept.lap < 2 {
		t.Errorf("a round wrote %d bytes, and the median one %d, over %d laps", most, median, r.outline.swept.lap)
	}
}

func TestASmallTreeHasNoOutlineUntilItGrows(t *testing.T) {
	r := newHistory(10).start(t, disk.NewMem(), 0, 8<<10)
	r.apply(10)
	if files := r.disk.Files(); len(files) > 0 {
		t.Fatalf("a small tree wrote %v", files)
	}
	for range 50 {
		r.apply(40)
	}
	r.restart(r.durable(), subtrees)
}

func TestAnOutlineGivesWayToAShortDisk(t *testing.T) {
	r := newHistory(300).start(t, disk.NewMem(), 0, 1)
	for name, starve := range map[string]func(bool){
		"short": func(on bool) { r.disk.SetFree(map[bool]int64{true: minFreeBytes - 1, false: minFreeBytes}[on]) },
		"full":  r.disk.SetFull,
	} {
		starve(true)
		r.apply(20)
		if files := r.disk.Files(); len(files) > 0 {
			t.Fatalf("a %s disk still has %v", name, files)
		}
		starve(false)
		for range 40 {
			r.apply(20)
		}
		r.restart(r.durable(), subtrees)
	}
}

func TestAnOutlineThatStopsShortOrRunsOnIsWrittenAfresh(t *testing.T) {
	r := newHistory(300).start(t, disk.NewMem(), 0, 1)
	for range 40 {
		r.apply(40)
	}
	r.extend(40) // as if copied from a peer
	for _, round := range []uint64{r.round + 1, 1} {
		r.restart(round, 0).restart(round, subtrees)
	}
}

// Each change keeps its checksum, so only the hashes can show it.
func TestNoStoredByteIsTrusted(t *testing.T) {
	r := newHistory(40).start(t, disk.NewMem(), 0, 1)
	for _, known := range r.outline.files.known {
		stored := r.outline.files.read(known.number, 0, nil)
		for rest := stored; len(rest) > 0; {
			offset := len(stored) - len(rest)
			var b batch
			b, rest, _ = readBatch(rest)
			for i := range b.patches {
				forged := batch{b.round, b.swept, slices.Clone(b.patches)}
				forged.patches[i] ^= 1 << r.rng.IntN(8)
				files := r.disk.Clone()
				f, err := files.Open(nameOf(known.number))
				r.must(err)
				_, err = f.WriteAt(forged.appendTo(nil), int64(offset))
				r.must(err)
				if r.start(t, files, 0, 1).restored == subtrees {
					t.Fatalf("a change of byte %d of a batch's patches was taken", i)
				}
			}
		}
	}
	r.restart(0, subtrees)
}

func TestAFailureAtAnyStepCostsOnlyOneSlowStart(t *testing.T) {
	h := newHistory(100)
	for failAt, failed := 0, true; failed; failAt++ {
		files, steps := disk.NewMem(), 0
		failed = false
		files.SetHook(func(disk.Op, string) error {
			steps++
			if steps <= failAt {
				return nil
			}
			failed = true
			return fmt.Errorf("step %d: %w", steps, disk.ErrInjected)
		})
		r := h.start(t, files, 0, 1)
		for range 12 {
			r.apply(25)
		}
		files.SetHook(nil)
		files.Crash(h.rng)
		r = h.start(t, files, r.durable(), 1)
		r.apply(25)
		r.restart(r.round, subtrees)
	}
}

func FuzzPatch(f *testing.F) {
	h := newHistory(60)
	f.Add([]byte{0x83, 0x81})
	f.Add(slices.Repeat([]byte{0x81}, 300))
	f.Add(append([]byte{2, 1}, make([]byte, 34)...))
	f.Fuzz(func(t *testing.T, places []byte) {
		r := h.start(t, disk.NewMem(), 0, 1)
		r.tree.Patch(&tree.Patches{0: {places}}, 1)
		if r.tree.Seal(0, 0, h.roots[0], 1) != nil {
			r.proveSome(r.tree.Start(0, 0, subtrees-1, h.roots[0]))
		}
	})
}
