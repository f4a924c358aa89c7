package leafstore

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// life takes a store through all that writes: a genesis, rounds, a drop and a
// copy, and catching up in bulk. It can resume from any state that it leaves.
type life struct {
	model
	options Options
	// promised is the highest durable round reported for each subtree.
	promised map[uint8]uint64
	dropped  bool
}

func newLife(m model, options Options) *life {
	return &life{model: m, options: options, promised: map[uint8]uint64{}}
}

// With slowMerges and slowModel, a merge lasts for many rounds and commits, and
// the leaves that come meanwhile are journaled before it ends.
var (
	slowMerges = Options{MinMemtable: 300, PartitionLeaves: 300, BlockPages: 1, LagRounds: 1, Workers: 1, Fillers: 1}
	slowModel  = newModel(16, 1000, 50, 30)
)

const dropRound, skipFrom, skipTo = 9, 14, 19

func (l *life) observe(s *Store) {
	for i := firstSubtree; i <= lastSubtree; i++ {
		if round, ok := s.Round(uint8(i)); ok {
			l.promised[uint8(i)] = max(l.promised[uint8(i)], round)
		}
	}
}

// advance makes one move, and reports whether there are more.
func (l *life) advance(s *Store) (more bool, err error) {
	defer l.observe(s)
	round := l.last()
	for i := firstSubtree; i <= lastSubtree; i++ {
		head, ok := s.Head(uint8(i))
		if !ok {
			to := uint64(0)
			if l.dropped {
				to = dropRound
			}
			return true, s.FillFrom(uint8(i), uint8(i), to, l.scanner(0, to))
		}
		round = min(round, head)
	}
	switch {
	case round == dropRound && !l.dropped:
		l.dropped = true
		delete(l.promised, 254)
		return true, s.Drop(254)
	case round == skipFrom:
		return true, s.FillFrom(firstSubtree, lastSubtree, skipTo, l.scanner(skipFrom-2, skipTo))
	case round == l.last():
		return false, s.Flush()
	}
	return true, errors.Join(s.Append(firstSubtree, lastSubtree, round+1, l.model[round+1]), s.Maintain())
}

func (l *life) live(s *Store) error {
	for {
		if more, err := l.advance(s); !more || err != nil {
			return err
		}
	}
}

// recover reopens the store and checks that it kept its promises.
func (l *life) recover(t *testing.T, fs disk.FS) *Store {
	t.Helper()
	s := open(t, fs, l.options)
	if len(s.Damaged()) > 0 {
		t.Fatalf("a crash looks like damage: %v", s.Damaged())
	}
	for i := firstSubtree; i <= lastSubtree; i++ {
		round, ok := s.Round(uint8(i))
		if want, promised := l.promised[uint8(i)]; promised && (!ok || round < want) {
			t.Fatalf("subtree %d came back at round %d (held: %v), after promising %d", i, round, ok, want)
		}
		if ok {
			l.checkSubtree(t, s, uint8(i))
		}
	}
	l.observe(s)
	return s
}

func (l *life) finish(t *testing.T, s *Store, fs *disk.Mem) {
	t.Helper()
	must(t, l.live(s))
	l.checkAt(t, s, l.last())
	checkNoLeak(t, s)
	fs.Crash(nil)
	l.checkAt(t, l.recover(t, fs), l.last())
}

// atEveryWrite lives once for each operation that changes the disk. The fault
// happens at that operation; after handles the error that ends the life.
func atEveryWrite(t *testing.T, fault func(fs *disk.Mem, n int) error, after func(l *life, s *Store, fs *disk.Mem, n int, err error)) {
	atEveryWriteOf(t, newModel(7, 300, 28, 20), Tiny, fault, after)
	atEveryWriteOf(t, slowModel, slowMerges, fault, after)
}

func atEveryWriteOf(t *testing.T, m model, options Options, fault func(*disk.Mem, int) error, after func(*life, *Store, *disk.Mem, int, error)) {
	for n := 1; ; n++ {
		l, fs, seen := newLife(m, options), disk.NewMem(), 0
		fs.SetHook(func(op disk.Op, _ string) error {
			if op.Mutates() {
				seen++
				if seen == n {
					return fault(fs, n)
				}
			}
			return nil
		})
		s, err := Open(fs, options)
		if err == nil {
			err = l.live(s)
		}
		fs.SetHook(nil)
		if seen < n {
			must(t, err)
			if n < 200 {
				t.Fatalf("the life has only %d writes", n)
			}
			return
		}
		after(l, s, fs, n, err)
	}
}

// The tests of every write cover a merge in progress only if the life has these.
func TestTheSlowLifeInterruptsMergesInEveryWay(t *testing.T) {
	l, seen := newLife(slowModel, slowMerges), map[string]bool{}
	s := open(t, disk.NewMem(), slowMerges)
	for more := true; more; {
		r, dropped, parts := s.merging, l.dropped, s.Stats().Partitions
		round, _ := s.Head(lastSubtree)
		carried := r != nil && r.part.journaled > r.taken
		var err error
		more, err = l.advance(s)
		switch must(t, err); {
		case r == nil || r == s.merging:
		case l.dropped != dropped:
			seen["dropped"] = true
		case round == skipFrom:
			seen["filled"] = true
		case carried && s.Stats().Partitions > parts:
			seen["split with journaled leaves"] = true
		}
	}
	if len(seen) != 3 {
		t.Fatalf("merges in progress were only %v", seen)
	}
}

// dead fails every operation from now on, as the process is gone.
func dead(fs *disk.Mem) error {
	fs.SetHook(func(disk.Op, string) error { return disk.ErrInjected })
	return disk.ErrInjected
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	for seed := range 3 {
		atEveryWrite(t, func(fs *disk.Mem, n int) error {
			fs.Crash(newRand(uint64(3*n + seed)))
			return dead(fs)
		}, func(l *life, _ *Store, fs *disk.Mem, _ int, _ error) {
			l.finish(t, l.recover(t, fs), fs)
		})
	}
}

// What a restarted process reports as durable must survive a later power loss.
func TestKillAtEveryWriteThenPowerLoss(t *testing.T) {
	atEveryWrite(t, func(fs *disk.Mem, _ int) error {
		fs.Kill()
		return dead(fs)
	}, func(l *life, _ *Store, fs *disk.Mem, _ int, _ error) {
		l.recover(t, fs)
		fs.Crash(nil)
		l.finish(t, l.recover(t, fs), fs)
	})
}

func TestEveryWriteAndSyncFails(t *testing.T) {
	for _, failure := range []error{disk.ErrInjected, disk.ErrAfterEffect} {
		atEveryWrite(t, func(*disk.Mem, int) error { return failure }, func(l *life, s *Store, fs *disk.Mem, n int, err error) {
			if err == nil {
				t.Fatalf("the failure of operation %d was not reported", n)
			}
			if errors.Is(err, ErrFailed) {
				fs.SetHook(func(op disk.Op, name string) error {
					if op == disk.OpSync {
						t.Errorf("synced %s after operation %d failed", name, n)
					}
					return nil
				})
				if err := errors.Join(s.Maintain(), s.Flush()); !errors.Is(err, ErrFailed) {
					t.Fatalf("carried on after a failed sync: %v", err)
				}
				fs.SetHook(nil)
			}
			if s == nil || errors.Is(err, ErrFailed) {
				fs.Crash(newRand(uint64(n)))
				s = l.recover(t, fs)
			}
			l.finish(t, s, fs)
		})
	}
}

func TestTheDiskFillsAtEveryWrite(t *testing.T) {
	refused := 0
	atEveryWrite(t, func(fs *disk.Mem, _ int) error {
		fs.SetFull(true)
		return nil
	}, func(l *life, s *Store, fs *disk.Mem, _ int, err error) {
		for try := 0; try < 3 && s != nil && errors.Is(err, disk.ErrFull); try++ {
			refused++
			_, err = l.advance(s)
		}
		if err != nil && !errors.Is(err, disk.ErrFull) || errors.Is(err, ErrFailed) {
			t.Fatalf("a full disk gave %v", err)
		}
		fs.SetFull(false)
		if s == nil {
			s = l.recover(t, fs)
		}
		l.finish(t, s, fs)
	})
	if refused == 0 {
		t.Fatal("the full disk never refused anything")
	}
}

// A bit flipped in any page is harmless or is blamed on a subtree, which a copy
// then repairs. It is never returned as data.
func TestAFlippedBitInEveryPage(t *testing.T) {
	flipEveryPage(t, newModel(8, 1500, 20, 25), Options{MinMemtable: 150, PartitionLeaves: 400, BlockPages: 2, LagRounds: 2, Workers: 1, Fillers: 1})
	flipEveryPage(t, slowModel, slowMerges)
}

func flipEveryPage(t *testing.T, m model, options Options) {
	original, rng := disk.NewMem(), newRand(8)
	s := m.filled(t, original, options)
	m.play(t, s, 1, m.last())
	must(t, s.Flush())
	outcomes := map[string]int{}
	for name, size := range map[string]int64{dataName: s.Stats().DiskBytes, manifestName: 4 * pageSize} {
		for page := range size / pageSize {
			fs := original.Clone()
			must(t, fs.FlipBit(name, 8*page*pageSize+rng.Int64N(8*64)+8*rng.Int64N(2)*4000))
			s := open(t, fs, options)
			for i := firstSubtree; i <= lastSubtree; i++ {
				outcome := repair(t, m, s, uint8(i))
				outcomes[outcome]++
				if name == manifestName && outcome != "intact" {
					t.Fatalf("one bit in the manifest left a subtree %s", outcome)
				}
			}
			m.checkAt(t, s, m.last())
			checkNoLeak(t, s)
		}
	}
	if len(outcomes) != 4 {
		t.Fatalf("not every kind of damage arose: %v", outcomes)
	}
}

func repair(t *testing.T, m model, s *Store, subtree uint8) (outcome string) {
	t.Helper()
	round, held := s.Round(subtree)
	got, err := scanAll(s, subtree, 0, round)
	var damage *DamageError
	from := uint64(0)
	switch {
	case !held && len(s.Damaged()) > 0:
		outcome = "lost"
	case errors.As(err, &damage) && damage.Subtree == subtree && errors.Is(err, disk.ErrCorrupt):
		outcome = "unreadable"
		must(t, s.Drop(subtree))
	case err != nil || !slices.Equal(got, m.leaves(subtree, 0, round)):
		t.Fatalf("subtree %d gave wrong leaves: %v", subtree, err)
	case round < m.last() && len(s.Damaged()) > 0:
		outcome, from = "set back", round+1
	default:
		return "intact"
	}
	must(t, s.FillFrom(subtree, subtree, m.last(), m.scanner(from, m.last())))
	return outcome
}

func TestDamageFoundByAMergeStopsOnlyItsSubtree(t *testing.T) {
	m, fs := newModel(9, 600, 60, 30), disk.NewMem()
	s := m.filled(t, fs, Tiny)
	must(t, fs.FlipBit(dataName, 8*s.space.offset(&s.subtrees[254].parts[0].base.extent, 0)+999))
	var damage *DamageError
	for round := uint64(1); round <= m.last(); round++ {
		must(t, s.Append(firstSubtree, lastSubtree, round, m[round]))
		if err := s.Maintain(); err != nil && !errors.As(err, &damage) {
			t.Fatal(err)
		}
	}
	if round, _ := s.Round(253); damage == nil || damage.Subtree != 254 || round+5 < m.last() {
		t.Fatalf("got %v, and subtree 253 is durable to round %d", damage, round)
	}
	must(t, s.Drop(254))
	must(t, s.FillFrom(254, 254, m.last(), m.scanner(0, m.last())))
	must(t, s.Maintain())
	m.checkAt(t, s, m.last())
}

// midMerge returns a store that has just begun a long merge, and its next round.
func midMerge(t *testing.T) (m model, fs *disk.Mem, s *Store, round uint64) {
	m, fs = newModel(16, 9000, 200, 12), disk.NewMem()
	s = m.filled(t, fs, Options{MinMemtable: 2000, BlockPages: 1, LagRounds: 200, Workers: 1})
	for round = 1; s.merging == nil; round++ {
		m.play(t, s, round, round)
	}
	return m, fs, s, round
}

func TestRoundsMadeDurableDuringAMergeStaySoAfterIt(t *testing.T) {
	m, fs, s, round := midMerge(t)
	merge, flushed := s.merging, round+5
	m.play(t, s, round, flushed)
	must(t, s.Flush())
	if s.merging != merge {
		t.Fatal("the merge was too short")
	}
	for round = flushed + 1; s.merging == merge; round++ {
		m.play(t, s, round, round)
	}
	must(t, s.Drop(0)) // commits, and journals nothing
	fs.Crash(nil)
	m.checkAt(t, open(t, fs, Options{}), flushed)
}

func TestAFlushInPiecesLosesNothingInACrashAtAnyRound(t *testing.T) {
	m, fs := newModel(19, 40_000, 500, 16), disk.NewMem()
	for round := range m { // a ground prefix would have its flushes done at once
		m[round] = m[round][:throughPrefix(m[round], 0xfffeff)]
	}
	options := Options{MinMemtable: 1000, PartitionLeaves: 3000, BlockPages: 1, LagRounds: 8, Workers: 1, Fillers: 1}
	s, carried := m.filled(t, fs, options), 0
	for round := uint64(1); round <= m.last(); round++ {
		flush := s.flushing
		m.play(t, s, round, round)
		if flush == nil && s.flushing == nil {
			continue
		}
		if flush != nil && flush.left == 0 && flush.part.journaled > flush.taken {
			carried++
		}
		l, crashed := newLife(m, options), fs.Clone()
		l.observe(s)
		crashed.Crash(newRand(round))
		l.recover(t, crashed)
		m.checkAt(t, s, round)
		checkNoLeak(t, s) // which journals every leaf
	}
	if carried == 0 {
		t.Fatal("no flush ended with later leaves in the journal")
	}
}

func TestDamageAheadOfAMergeInProgressEndsIt(t *testing.T) {
	m, fs, s, round := midMerge(t)
	p := s.merging.part
	must(t, fs.FlipBit(dataName, 8*s.space.offset(&p.base.extent, p.base.pages-1)+999))
	var damage *DamageError
	for ; damage == nil && round <= m.last(); round++ {
		must(t, s.Append(firstSubtree, lastSubtree, round, m[round]))
		if err := s.Maintain(); err != nil && !errors.As(err, &damage) {
			t.Fatal(err)
		}
	}
	if damage == nil || damage.Subtree != p.subtree() || s.merging != nil {
		t.Fatalf("got %v, with subtree %d damaged", damage, p.subtree())
	}
	checkNoLeak(t, s)
}

// A backup that copies the files of a running store pairs an old manifest with
// reused blocks. Other damage leaves no data, or no manifest.
func TestMismatchedFilesAreDamage(t *testing.T) {
	m, original := newModel(10, 600, 60, 30), disk.NewMem()
	s := m.filled(t, original, Tiny)
	m.play(t, s, 1, 10)
	old := original.Clone()
	m.play(t, s, 11, m.last())
	oldManifest, err := old.Open(manifestName)
	must(t, err)
	stale, err := disk.ReadAll(oldManifest)
	must(t, err)
	for _, c := range []struct {
		name     string
		contents []byte
	}{{manifestName, stale}, {manifestName, []byte("not a manifest")}, {dataName, nil}} {
		fs := original.Clone()
		f, err := fs.Create(c.name)
		must(t, err)
		_, err = f.WriteAt(c.contents, 0)
		must(t, errors.Join(err, f.Sync()))
		s := open(t, fs, Tiny)
		for i := firstSubtree; i <= lastSubtree; i++ {
			if repair(t, m, s, uint8(i)) == "intact" {
				t.Errorf("subtree %d did not notice that %s was replaced", i, c.name)
			}
		}
		fs.Crash(nil)
		m.checkAt(t, open(t, fs, Tiny), m.last())
	}
}
