package leafstore

import (
	"errors"
	"math"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func hasPrefix(id, prefix proof.Hash, bits int) bool {
	top := func(h proof.Hash) *big.Int { return new(big.Int).Rsh(new(big.Int).SetBytes(h[:]), uint(256-bits)) }
	return top(id).Cmp(top(prefix)) == 0
}

func TestReadsAndScansMatchTheModel(t *testing.T) {
	for seed := range uint64(12) {
		options := Tiny
		options.MinMemtable, options.PartitionLeaves = []int{24, 300, 5000}[seed%3], []int{96, 700}[seed%2]
		m, rng := newModel(seed, int(seed%4)*500, 60, 40), newRand(seed)
		s := m.filled(t, disk.NewMem(), options)
		for round := uint64(1); round <= m.last(); round++ {
			must(t, s.Append(firstSubtree, lastSubtree, round, m[round]))
			if rng.IntN(3) > 0 {
				must(t, s.Maintain())
			}
			subtree, to := uint8(firstSubtree+rng.IntN(3)), rng.Uint64N(round+1)
			if rng.IntN(2) == 0 {
				to = round
			}
			from := rng.Uint64N(to + 1)
			checkPages(t, s, subtree, from, to, 1+rng.IntN(200), m.leaves(subtree, from, to))
			all := m.leaves(subtree, 0, to)
			for _, bits := range []int{8, 9 + rng.IntN(16), 24 + rng.IntN(56), 256} {
				if len(all) > 0 {
					checkRead(t, s, all[rng.IntN(len(all))].ID, bits, to, all)
				}
			}
		}
		m.checkAt(t, s, m.last())
		checkNoLeak(t, s)
	}
}

func checkRead(t *testing.T, s *Store, prefix proof.Hash, bits int, to uint64, all []proof.Leaf) {
	t.Helper()
	want := slices.DeleteFunc(slices.Clone(all), func(l proof.Leaf) bool { return !hasPrefix(l.ID, prefix, bits) })
	buckets := []Bucket{{Prefix: prefix, Bits: bits, Most: len(want)}, {Prefix: prefix, Bits: bits, Most: math.MaxInt, Leaves: make([]proof.Leaf, 1)}}
	must(t, s.Read(buckets, to))
	for _, b := range buckets {
		slices.SortFunc(b.Leaves, byID)
		if !slices.Equal(b.Leaves, want) {
			t.Fatalf("%d bits of %v up to round %d: read %d leaves, want %d", bits, prefix, to, len(b.Leaves), len(want))
		}
	}
}

// readUnder reads the leaves under a prefix, without knowing how many they are.
func readUnder(s *Store, prefix proof.Hash, bits int, to uint64) error {
	return s.Read([]Bucket{{Prefix: prefix, Bits: bits, Most: math.MaxInt}}, to)
}

func TestMissingRoundsAreNeverReadAsEmpty(t *testing.T) {
	m := newModel(1, 50, 3, 20)
	s := m.filled(t, disk.NewMem(), Tiny)
	readAhead := readUnder(s, m[0][0].ID, 8, 1)
	readElsewhere := readUnder(s, proof.Hash{}, 8, 0)
	for name, err := range map[string]error{
		"reading ahead":           readAhead,
		"reading another subtree": readElsewhere,
		"skipping a round":        s.Append(firstSubtree, lastSubtree, 2, m[2]),
		"appending elsewhere":     s.Append(0, 0, 1, nil),
	} {
		if !errors.Is(err, ErrNotHeld) {
			t.Errorf("%s: got %v, want ErrNotHeld", name, err)
		}
	}
	m.checkAt(t, s, 0)
}

func TestBadFillsChangeNothing(t *testing.T) {
	m := newModel(2, 900, 1, 200)
	s := open(t, disk.NewMem(), Tiny)
	good := m.leaves(254, 0, 0)
	for name, batches := range map[string][][]proof.Leaf{
		"repeated":       {good, good[len(good)-1:]},
		"unsorted":       {{good[1], good[0]}},
		"subtree before": {m.leaves(253, 0, 0)},
		"subtree after":  {good, m.leaves(255, 0, 0)},
		"later round":    {{{ID: proof.Hash{254}, Round: 1}}},
	} {
		f := s.Fill(254, 0)
		for _, batch := range batches {
			_ = f.Add(batch) // Commit repeats the error
		}
		if _, held := s.Head(254); f.Commit() == nil || held {
			t.Errorf("%s: the fill was accepted", name)
		}
	}
	f := s.Fill(254, 0)
	must(t, f.Add(good))
	f.Abort()
	checkNoLeak(t, s)
}

func TestAFillDoesNotOutliveADrop(t *testing.T) {
	m := newModel(3, 100, 5, 30)
	s := m.filled(t, disk.NewMem(), Tiny)
	f := s.Fill(254, 5)
	must(t, f.Add(m.leaves(254, 1, 5)))
	must(t, s.Drop(254))
	if err := f.Commit(); !errors.Is(err, ErrNotHeld) {
		t.Fatalf("a subtree without its genesis was committed: %v", err)
	}
	checkNoLeak(t, s)
}

func TestDroppingEverythingGivesTheSpaceBack(t *testing.T) {
	s := newModel(4, 3000, 0, 0).filled(t, disk.NewMem(), Tiny)
	for i := range 256 {
		must(t, s.Drop(uint8(i)))
	}
	if st := s.Stats(); st.DiskBytes != 0 || st.MemoryBytes != 0 {
		t.Fatalf("still holds %+v", st)
	}
}

func TestTheDurableRoundAdvancesCheaplyUnderLightLoad(t *testing.T) {
	for _, perRound := range []int{0, 2} {
		m := newModel(5, 20_000, 3000, perRound)
		s := m.filled(t, disk.NewMem(), Options{MinMemtable: 400, BlockPages: 4})
		before := s.Stats().BytesWritten
		for round := uint64(1); round <= m.last(); round++ {
			m.play(t, s, round, round)
			if durable, _ := s.Round(254); durable+40 < round {
				t.Fatalf("round %d is durable at round %d", durable, round)
			}
			if pages := s.journal.end - s.journalStart(); pages > 50 {
				t.Fatalf("the journal has %d pages at round %d", pages, round)
			}
		}
		if each := (s.Stats().BytesWritten - before) / int64(m.last()); each > pageSize {
			t.Errorf("%d leaves a round wrote %d bytes a round", perRound, each)
		}
		m.checkAt(t, s, m.last())
	}
}

func TestReadersBesideMaintenanceOnARealDisk(t *testing.T) {
	m, fs := newModel(6, 2000, 120, 60), disk.OS(t.TempDir())
	options := Tiny
	options.Workers, options.Fillers = 3, 3
	s := m.filled(t, fs, options)
	var done atomic.Bool
	var readers sync.WaitGroup
	for i := firstSubtree; i <= lastSubtree; i++ {
		readers.Go(func() {
			for !done.Load() {
				head, _ := s.Head(uint8(i))
				if got, err := scanAll(s, uint8(i), 0, head); err != nil || !slices.Equal(got, m.leaves(uint8(i), 0, head)) {
					t.Errorf("subtree %d is wrong at round %d: %v", i, head, err)
					return
				}
			}
		})
	}
	m.play(t, s, 1, m.last())
	done.Store(true)
	readers.Wait()
	checkNoLeak(t, s)
	must(t, s.Close())
	m.checkAt(t, open(t, fs, Options{}), m.last())
}

// The life of a store in a simulation.
func BenchmarkTinyStore(b *testing.B) {
	m := newModel(1, 10, 20, 3)
	b.ReportAllocs()
	for b.Loop() {
		s, err := Open(disk.NewMem(), Tiny)
		must(b, err)
		must(b, s.FillFrom(0, 255, 0, m.scanner(0, 0)))
		for round := uint64(1); round <= m.last(); round++ {
			must(b, errors.Join(s.Append(0, 255, round, m[round]), s.Maintain()))
		}
		must(b, errors.Join(s.Flush(), s.Close()))
	}
}
