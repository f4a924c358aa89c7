package archive

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// aged is a record with something of every kind to prune. Subtree 3 has four bases, of which the last two are of a second epoch.
type aged struct {
	*record
	bases []uint64          // of subtree 3
	runs  map[string][]byte // every run, as it was written
}

func newAged(t *testing.T) *aged {
	usual := PartLeaves
	PartLeaves = 2
	t.Cleanup(func() { PartLeaves = usual })
	r := &aged{record: newRecord(t), bases: []uint64{1}}
	var last uint64
	for turn := range 6 {
		if turn == 3 {
			parent := r.Latest().Header
			r.HandOver(chaintest.NewKeys("second"))
			for r.Latest().Header.Round < PerFolder+packAfter() {
				r.Idle()
			}
			for rounds := range slices.Chunk(r.Rounds[parent.Round+1:], 40) {
				_, err := r.PutRounds(t.Context(), r.Rounds[rounds[0].Header.Round-1].Header, rounds)
				must(t, err)
			}
		}
		r.certify(3, 3, 200)
		now := r.Latest().Header.Round
		r.run(0, last+1, now)
		r.run(1, last+1, now)
		if last = now; turn%2 == 1 {
			r.putBases(3, 3)
			r.bases = append(r.bases, now)
		}
	}
	r.runs = r.readRuns(r.Archive)
	return r
}

// readRuns lists and reads every run of every series.
func (r *aged) readRuns(a *Archive) map[string][]byte {
	r.Helper()
	runs := map[string][]byte{}
	all, err := a.seriesOfRuns(r.Context())
	must(r.T, err)
	for _, s := range all {
		names, err := a.objectsBefore(r.Context(), s, Newest)
		must(r.T, err)
		for _, name := range slices.Concat(names...) {
			o, err := a.get(r.Context(), s.address(name))
			must(r.T, err)
			runs[o.name] = fmt.Append(o.body, o.header)
		}
	}
	return runs
}

func (r *aged) open(b bucket.Bucket) {
	var err error
	r.Archive, err = Open(r.Context(), b, r.Network.ID)
	must(r.T, err)
}

func (r *aged) requireWhole() {
	r.Helper()
	if !maps.EqualFunc(r.readRuns(r.Archive), r.runs, bytes.Equal) {
		r.Fatal("the runs have changed")
	}
	source, err := r.Source(r.Context(), Want{Round: r.Latest().Block, First: 3, Last: 3, Shape: proof.Standard, Scratch: disk.NewMem()})
	must(r.T, err)
	must(r.T, errors.Join(append(source.Damage(), source.Scan(3, ignore(3)))...))
	for _, round := range r.baseRounds() {
		must(r.T, r.readBase(r.Context(), 3, round, ignore(3)))
	}
}

func (r *aged) baseRounds() (rounds []uint64) {
	bases, err := r.objectsBefore(r.Context(), basesOf(3), Newest)
	must(r.T, err)
	for _, base := range slices.Concat(bases...) {
		rounds = append(rounds, base.round)
	}
	return rounds
}

func (r *record) pruneOnce(b bucket.Deleter, dry bool) (Pruned, error) {
	return Prune{Bucket: b, Network: r.Network, Shape: proof.Standard, DryRun: dry, Waiting: func(string) {}}.Run(r.Context())
}

// prune runs two prunes, of which the second deletes what the first has packed. It adds up their accounts.
func (r *record) prune(b bucket.Deleter) (Pruned, error) {
	sum, err := r.pruneOnce(b, false)
	if err != nil {
		return sum, err
	}
	second, err := r.pruneOnce(b, false)
	sum.Bases = append(sum.Bases, second.Bases...)
	for _, problem := range second.Problems {
		note(&sum.Problems, problem)
	}
	for name, c := range second.Folders {
		sum.Folders[name] = new(Pruned{Folders: map[string]*Change{"first": sum.Folders[name], "second": c}}.Total())
	}
	return sum, err
}

func (r *record) mustPrune(b bucket.Deleter) Pruned {
	r.Helper()
	pruned, err := r.prune(b)
	if err := errors.Join(append(pruned.Problems, err)...); err != nil {
		r.Error(err)
	}
	return pruned
}

// hooked calls before ahead of each call, one at a time, and fails the call if that does.
type hooked struct {
	bucket.Deleter
	mu     sync.Mutex
	before func(changes bool) error
}

func through[T any](h *hooked, changes bool, call func() (T, error)) (none T, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.before(changes); err != nil {
		return none, err
	}
	return call()
}

func (h *hooked) change(call func() error) error {
	_, err := through(h, true, func() (any, error) { return nil, call() })
	return err
}

func (h *hooked) Create(ctx context.Context, name string, data []byte) error {
	return h.change(func() error { return h.Deleter.Create(ctx, name, data) })
}

func (h *hooked) Replace(ctx context.Context, name string, data []byte) error {
	return h.change(func() error { return h.Deleter.Replace(ctx, name, data) })
}

func (h *hooked) Delete(ctx context.Context, folder string, names []string) error {
	return errors.Join( // which is not atomic
		h.change(func() error { return h.Deleter.Delete(ctx, folder, names[:len(names)/2]) }),
		h.change(func() error { return h.Deleter.Delete(ctx, folder, names[len(names)/2:]) }))
}

func (h *hooked) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return h.ReadAt(ctx, name, 0, limit)
}

func (h *hooked) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	return through(h, false, func() ([]byte, error) { return h.Deleter.ReadAt(ctx, name, offset, limit) })
}

func (h *hooked) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	return through(h, false, func() ([]bucket.Entry, error) { return h.Deleter.List(ctx, folder) })
}

// atEachStep runs try on the archive as it is now, again and again, with an event before one more of its calls each time.
// If the event fails, so do all later calls.
func (r *aged) atEachStep(changesOnly bool, event func() error, try func(bucket.Deleter)) {
	restore := r.memory.Snapshot()
	for step, reached := 0, true; reached; step++ {
		restore()
		var calls int
		var failure error
		try(&hooked{Deleter: r.memory, before: func(changes bool) error {
			if changes || !changesOnly {
				if calls++; calls == step+1 {
					failure = event()
				}
			}
			return failure
		}})
		if reached = calls > step; !reached && step < 10 {
			r.Fatalf("it has only %d steps", step)
		}
	}
}

func flip(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[(offset+len(data))%len(data)] ^= 1
		return data
	}
}

func TestAPruneKeepsTwoBasesAndEveryRunAndSaysWhatWent(t *testing.T) {
	r := newAged(t)
	before := r.memory.Names("")
	var pruned Pruned
	var after []string
	for _, packs := range []uint64{5, 0} {
		dry, err := r.pruneOnce(&hooked{Deleter: r.memory, before: func(changes bool) error {
			if changes {
				t.Error("a dry run has changed the archive")
			}
			return nil
		}}, true)
		must(t, err)
		pass, err := r.pruneOnce(r.memory, false)
		must(t, errors.Join(append(pass.Problems, err)...))
		after = r.memory.Names("")
		gone := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) })
		if !reflect.DeepEqual(dry, pass) || int(pass.Total().Deleted) != len(gone) || pass.Total().Packs != packs {
			t.Errorf("%d objects went; it says %+v, and its dry run %+v", len(gone), pass.Total(), dry.Total())
		}
		before, pruned.Bases = slices.Clone(after), append(pruned.Bases, pass.Bases...)
	}
	for _, name := range after {
		if _, isRun := r.runs[name]; isRun && strings.Contains(name, "000000/000/") {
			t.Errorf("%s is still loose", name)
		}
	}
	if kept := r.baseRounds(); !slices.Equal(kept, r.bases[2:]) || !slices.Equal(pruned.Bases, []BaseName{{3, 1}, {3, r.bases[1]}}) {
		t.Errorf("of the bases %v, it kept %v and deleted %v", r.bases, kept, pruned.Bases)
	}
	r.requireWhole()
	if again := r.mustPrune(r.memory).Total(); again != (Change{}) {
		t.Errorf("a third prune did %+v", again)
	}
}

func TestAPruneMayBeKilledOrOvertakenAtAnyStep(t *testing.T) {
	r := newAged(t)
	restore := r.memory.Snapshot()
	r.mustPrune(r.memory)
	want := r.memory.Names("")
	for _, killed := range []error{errors.New("killed"), nil} {
		restore()
		r.atEachStep(true, func() error {
			if killed == nil {
				r.mustPrune(r.memory)
			}
			return killed
		}, func(b bucket.Deleter) {
			if pruned, err := r.prune(b); err != nil && !errors.Is(err, killed) || len(pruned.Problems) > 0 {
				t.Fatal(err, pruned.Problems)
			}
			r.open(r.memory)
			r.requireWhole()
			r.mustPrune(r.memory)
			if got := r.memory.Names(""); !slices.Equal(got, want) {
				t.Fatalf("the next prune leaves %d objects, want %d", len(got), len(want))
			}
		})
	}
}

func TestAReaderSeesTheSameThoughAPruneComesAtAnyStep(t *testing.T) {
	r := newAged(t)
	var want Sum
	for _, leaf := range r.leaves {
		if leaf.ID[0] == 3 && leaf.Round <= r.bases[1] {
			want.Add(leaf)
		}
	}
	r.atEachStep(false, func() error {
		r.mustPrune(r.memory)
		return nil
	}, func(b bucket.Deleter) {
		r.open(b)
		if !maps.EqualFunc(r.readRuns(r.Archive), r.runs, bytes.Equal) {
			t.Fatal("the runs have changed")
		}
		_, err := r.CheckBase(t.Context(), 3, r.bases[1], want) // as by a recovery that began when it was the newest
		must(t, err)
	})
}

func TestABaseThatCannotBeVerifiedIsNotOneOfTheTwo(t *testing.T) {
	r := newAged(t)
	newest, restore := r.bases[3], r.memory.Snapshot()
	replaceRound := func(change func(*chain.Round)) {
		round := r.Latest()
		change(&round)
		_, err := r.Replacing().PutRounds(t.Context(), r.Rounds[newest-1].Header, []chain.Round{round})
		must(t, err)
	}
	for name, c := range map[string]struct {
		harm     func()
		problems int
	}{
		"a flipped bit": {func() { r.memory.Tamper(partName(3, newest, 1), flip(-1)) }, 1},
		"a lost part":   {func() { r.lose(partName(3, newest, 0)) }, 1},
		"too few leaves": {func() {
			_, err := r.Replacing().PutBase(t.Context(), 3, newest, func(func([]proof.Leaf) error) error { return nil })
			must(t, err)
		}, 1},
		"no round yet": {func() { r.lose(roundsSeries.name(newest)) }, 0},
		"a thin round": {func() { replaceRound(func(round *chain.Round) { round.Roots = nil }) }, 0},
		"a forged round": {func() {
			replaceRound(func(round *chain.Round) {
				round.Certificate = chaintest.NewKeys("strangers").Sign(round.Header).Certificate
			})
		}, 1},
	} {
		restore()
		c.harm()
		pruned, err := r.prune(r.memory)
		if kept := r.baseRounds(); err != nil || len(pruned.Problems) != c.problems || !slices.Equal(kept, r.bases[1:]) {
			t.Errorf("with %s, it keeps %v of %v: %v %v", name, kept, r.bases, pruned.Problems, err)
		}
	}
}

// mangling acknowledges the objects that have a word in their names, and keeps something else.
type mangling struct {
	bucket.Deleter
	word string
	harm func([]byte) []byte
}

func (m mangling) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, m.word) {
		if data = m.harm(slices.Clone(data)); data == nil {
			return nil
		}
	}
	return m.Deleter.Create(ctx, name, data)
}

// onlyPacking fails a test if a loose run is written again. A prune that had died after deleting it would have lost it.
type onlyPacking struct {
	bucket.Deleter
	t *testing.T
}

func (o onlyPacking) Create(ctx context.Context, name string, data []byte) error {
	if slices.Contains(PrunedFolders, strings.Split(name, "/")[0]) && path.Base(name) != packName {
		o.t.Errorf("%s had to be written again", name)
	}
	return o.Deleter.Create(ctx, name, data)
}

func TestNothingIsDeletedThatWasNotReadBackFromItsPack(t *testing.T) {
	r := newAged(t)
	restore := r.memory.Snapshot()
	for _, harm := range []func([]byte) []byte{
		flip(10), flip(headerSize + 1), flip(-1),
		func([]byte) []byte { return nil }, func(data []byte) []byte { return data[:0] }, func(data []byte) []byte { return data[:len(data)/2] },
	} {
		restore()
		if pruned, err := r.prune(onlyPacking{mangling{r.memory, packName, harm}, t}); err != nil || len(pruned.Problems) != 5 {
			t.Fatal(pruned.Problems, err)
		}
		r.open(r.memory)
		r.requireWhole()
	}
}

// The store gives each pack back from a cache for a while, and has kept only half of it.
func TestAPackThatOnlyACacheHasWholeCostsNoRun(t *testing.T) {
	r := newAged(t)
	_, err := r.pruneOnce(r.memory, false)
	must(t, err)
	for _, name := range r.memory.Names("") {
		if path.Base(name) == packName {
			r.memory.Tamper(name, func(data []byte) []byte { return data[:len(data)/2] })
		}
	}
	if pruned, err := r.pruneOnce(r.memory, false); err != nil || len(pruned.Problems) != 5 {
		t.Error(pruned.Problems, err)
	}
	r.open(r.memory)
	r.requireWhole()
}

// full takes no write until something has been deleted.
type full struct {
	bucket.Deleter
	freed atomic.Bool
}

func (f *full) Create(ctx context.Context, name string, data []byte) error {
	if !f.freed.Load() {
		return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOSPC}
	}
	return f.Deleter.Create(ctx, name, data)
}

func (f *full) Replace(ctx context.Context, name string, data []byte) error {
	if !f.freed.Load() {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return f.Deleter.Replace(ctx, name, data)
}

func (f *full) Delete(ctx context.Context, folder string, names []string) error {
	defer f.freed.Store(true)
	return f.Deleter.Delete(ctx, folder, names)
}

func TestAFirstPruneMakesRoomOnAFullDisk(t *testing.T) {
	r := newAged(t)
	r.mustPrune(&full{Deleter: r.memory})
	if based, err := r.basedBy(t.Context(), 3, 1); !based || !slices.Equal(r.baseRounds(), r.bases[2:]) {
		t.Errorf("it keeps %v of %v, and the first is on record: %v, %v", r.baseRounds(), r.bases, based, err)
	}
	r.requireWhole()
}

// The first prune has filled the disk with its packs of leaves, before it came to the rounds.
func TestAPruneDeletesWhatIsPackedBeforeItPacksMore(t *testing.T) {
	r := newAged(t)
	_, err := r.pruneOnce(r.memory, false)
	must(t, err)
	r.lose(roundsSeries.packOf(0))
	r.mustPrune(&full{Deleter: r.memory})
	r.requireWhole()
}

func TestADamagedIndexIsNamedThoughNoRunIsLost(t *testing.T) {
	r := newAged(t)
	r.mustPrune(r.memory)
	for _, harmed := range []string{"", spendsOf(0).packOf(0)} {
		if harmed != "" {
			r.memory.Tamper(harmed, flip(headerSize+1))
		}
		damage, err := r.DamagedIndexes(t.Context(), 1)
		must(t, err)
		if all := errors.Join(damage...); (all == nil) != (harmed == "") || all != nil && (len(damage) > 1 || !strings.Contains(all.Error(), harmed)) {
			t.Errorf("with %q damaged, it names %v", harmed, damage)
		}
	}
}

// hanging lets something happen before each deletion from a folder.
type hanging struct {
	bucket.Deleter
	meanwhile func(folder string)
}

func (h hanging) Delete(ctx context.Context, folder string, names []string) error {
	h.meanwhile(folder)
	return h.Deleter.Delete(ctx, folder, names)
}

// The loose runs may be those that someone has just put back, or of an older copy of the archive that has no pack.
func TestAPackThatIsHarmedWhileAPruneHangsCostsNoRun(t *testing.T) {
	r := newAged(t)
	restore := r.memory.Snapshot()
	for _, harm := range []func([]byte) []byte{flip(-1), func([]byte) []byte { return nil }, func(data []byte) []byte { return data[:len(data)/2] }} {
		restore()
		pruned, err := r.prune(hanging{r.memory, func(folder string) {
			if pack := path.Join(folder, packName); slices.Contains(r.memory.Names(folder), pack) {
				r.memory.Tamper(pack, harm)
			}
		}})
		r.open(r.memory)
		r.requireWhole()
		if err != nil || len(pruned.Problems) != 5 {
			t.Fatal(pruned.Problems, err)
		}
	}
}

func TestAFlippedBitInAPackCostsOneRunAtMostAndThatCanBeMended(t *testing.T) {
	r := newAged(t)
	r.mustPrune(r.memory)
	r.memory.Tamper(spendsOf(0).packOf(0), flip(headerSize+1))
	r.memory.Tamper(roundsSeries.packOf(0), flip(1))
	r.requireWhole()

	r.memory.Tamper(leavesOf(0).packOf(0), flip(-1))
	link, err := r.LeavesChain(0).Find(t.Context(), PerFolder-1)
	must(t, err)
	if _, err := r.LeavesChain(0).Read(t.Context(), link.First); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the damaged run reads with %v", err)
	}
	r.run(0, link.First, link.Last)
	r.lose(progressName)
	if pruned, err := r.prune(r.memory); err != nil || pruned.Total().Deleted > 0 {
		t.Fatalf("the mended run was deleted: %+v, %v", pruned.Total(), err)
	}
	r.requireWhole()
}

func TestAWriterThatWakesAfterAPruneCannotForkTheChain(t *testing.T) {
	r := newAged(t)
	r.mustPrune(r.memory)
	// If it thought that it had won, it would go on from round 5, where no run of the chain need start.
	if _, err := r.putRun(0, 1, 4); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second first run of leaves: %v", err)
	}
	if _, err := r.PutRounds(t.Context(), r.Rounds[0].Header, r.Rounds[1:9]); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second first run of rounds: %v", err)
	}
	r.open(r.memory)
	if link, err := r.LeavesChain(0).Link(t.Context(), 1); err != nil || link.Last != 2 {
		t.Fatalf("the first run is now %+v: %v", link, err)
	}
}

func TestAGapCanStillBeFilledAfterAPrune(t *testing.T) {
	r := newAged(t)
	_, err := r.Replacing().PutRun(t.Context(), Run{Link: Link{3, 3, 3}, Gap: true}, nil)
	must(t, err)
	r.mustPrune(r.memory)
	r.Archive = r.Replacing()
	r.run(0, 3, 3)
	r.requireWhole()
}

func TestARecoveryThatCommitsAfterAPruneFindsThatItWasOvertaken(t *testing.T) {
	r := newAged(t)
	restore := r.memory.Snapshot()
	for last, want := range map[uint64]error{2: nil, 4: ErrOvertaken} {
		restore()
		r.open(r.memory)
		staged := r.Stage(disk.NewMem())
		r.Archive = staged.Archive
		r.run(0, 1, last)
		r.mustPrune(r.memory)
		if err := staged.Commit(t.Context()); !errors.Is(err, want) {
			t.Errorf("a first run up to round %d: %v, want %v", last, err, want)
		}
	}
}

// badStart fails each read that includes the first byte of a pack.
type badStart struct{ bucket.Deleter }

func (b badStart) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return b.ReadAt(ctx, name, 0, limit)
}

func (b badStart) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	data, err := b.Deleter.ReadAt(ctx, name, offset, limit)
	if err == nil && offset == 0 && strings.HasSuffix(name, packName) {
		return nil, syscall.EIO
	}
	return data, err
}

func TestABadSectorUnderAPacksIndexCostsOnlyTheRunsOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecord(t)
		var runs []Run
		for round := uint64(2); round < 100; round++ {
			r.certify(3)
			runs = append(runs, r.run(0, round, round))
		}
		_, err := r.PutRun(t.Context(), Run{Link: Link{First: 2000, Last: 2000}}, slices.Collect(maps.Values(r.spends)))
		must(t, err)
		r.mustPrune(r.memory)
		a, err := Open(t.Context(), badStart{r.memory}, r.Network.ID)
		must(t, err)
		for _, run := range runs[4096/(headerSize+proof.SpendSize):] {
			_, err := a.Patient().Spends(t.Context(), run)
			must(t, err)
		}
	})
}

// Neither shard's run is left, and the rounds have no roots, so only the tallies can date the spends.
func TestLostRunsAreRebuiltFromPrunedSpendsAndTallies(t *testing.T) {
	usual := PerFolder
	PerFolder = 50
	t.Cleanup(func() { PerFolder = usual })
	r := newRecord(t)
	r.tallies = true
	for last := uint64(0); last < 2*PerFolder; last = r.Latest().Header.Round {
		r.certifyThin(slices.Repeat([][]uint8{{3, 200}, {4, 200}, {5, 200}, {200}}, 6)...)
		r.run(0, last+1, r.Latest().Header.Round)
		r.run(1, last+1, r.Latest().Header.Round)
	}
	r.certify()
	if change := *r.mustPrune(r.memory).Folders["tallies"]; change.Packs != 2 || change.Deleted != 4 {
		t.Fatalf("in tallies/, it did %+v", change)
	}
	r.lose(leavesOf(0).packOf(0))
	r.lose(leavesOf(1).packOf(0))
	r.ForgetPacks()
	_, err := r.read()
	must(t, err)

	r.lose(talliesOf(0).packOf(0))
	r.lose(talliesOf(1).packOf(0))
	r.ForgetPacks()
	if _, err := r.read(); err == nil {
		t.Error("the tallies were not needed, so this shows nothing")
	}
}

// An interrupted filling of a gap has left a run inside it, and the next one divides the rounds otherwise.
func TestAReplacementThatAPackHidesMustLeaveTheChainWhole(t *testing.T) {
	r := newAged(t)
	r.lose(leavesOf(0).name(4))
	r.mustPrune(r.memory)
	r.Archive = r.Replacing()
	for _, c := range []struct {
		first, last uint64
		want        error
	}{{3, 3, nil}, {1, 3, nil}, {3, 4, ErrOvertaken}} {
		if _, err := r.putRun(0, c.first, c.last); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// inFolder moves the archive to a new folder.
func (r *aged) inFolder() (root string, b bucket.Deleter) {
	root = r.TempDir()
	b, err := bucket.OpenDeleter(root)
	must(r.T, err)
	for _, name := range r.memory.Names("") { // the label comes first
		data, err := r.memory.Read(r.Context(), name, maxObject)
		must(r.T, errors.Join(err, b.Create(r.Context(), name, data)))
	}
	r.open(b)
	return root, b
}

func (r *aged) pruneAsAReplica() (err error) {
	for _, c := range slices.Repeat([]Chain{r.RoundsChain(), r.LeavesChain(0)}, 2) {
		_, failed := c.PruneFolder(r.Context(), 0, 1)
		err = errors.Join(err, failed)
	}
	return err
}

func TestReadersMissNothingWhileReplicasAndAPrunePackOneFolder(t *testing.T) {
	r := newAged(t)
	root, b := r.inFolder()
	var group sync.WaitGroup
	group.Go(func() { r.mustPrune(b) })
	for range 3 {
		group.Go(func() {
			own := *r
			own.record = new(*r.record)
			own.open(b)
			if err := own.pruneAsAReplica(); err != nil {
				t.Error(err)
			}
		})
	}
	for range 3 {
		if !maps.EqualFunc(r.runs, r.readRuns(r.Archive), bytes.Equal) {
			t.Error("the runs have changed")
		}
	}
	group.Wait()
	r.requireWhole()
	if files, _ := fs.Glob(os.DirFS(root), "spends/000/000000/000/*"); len(files) != 1 {
		t.Errorf("the first thousand rounds' spends are in %v", files)
	}
}

// Nothing can be deleted from a zip, so a pack beside it would double its bytes.
func TestAFolderThatAnEarlierReleaseZippedIsLeftAsItIs(t *testing.T) {
	r := newAged(t)
	root, b := r.inFolder()
	folder := filepath.Join(root, "spends/000/000000/000")
	var zipped bytes.Buffer
	w := zip.NewWriter(&zipped)
	for _, name := range r.memory.Names("spends/000/000000/000/") {
		data, err := r.memory.Read(t.Context(), name, maxObject)
		member, created := w.CreateRaw(&zip.FileHeader{Name: path.Base(name), CompressedSize64: uint64(len(data))})
		must(t, errors.Join(err, created))
		_, err = member.Write(data)
		must(t, errors.Join(err, os.Remove(filepath.Join(root, name))))
	}
	must(t, errors.Join(w.Close(), os.WriteFile(filepath.Join(folder, "pack.zip"), zipped.Bytes(), 0o600)))
	must(t, r.pruneAsAReplica())
	r.mustPrune(b)
	if files, _ := fs.Glob(os.DirFS(folder), "*"); !slices.Equal(files, []string{"pack.zip"}) {
		t.Errorf("the folder has %v", files)
	}
	r.requireWhole()
}

func TestOnlyAPruneThatFinishesSaysSo(t *testing.T) {
	r := newAged(t)
	killed := errors.New("killed")
	r.atEachStep(true, func() error { return killed }, func(b bucket.Deleter) {
		want := r.Latest().Header.Round
		if _, err := r.pruneOnce(b, false); err != nil {
			want = 0
		}
		if round, err := r.LastPruned(t.Context()); err != nil || round != want {
			t.Fatalf("the last prune was in round %d, want %d: %v", round, want, err)
		}
	})
}

// cold lists the objects that have a prefix, and refuses to read them.
type cold struct {
	bucket.Deleter
	prefix string
}

func (c cold) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return c.ReadAt(ctx, name, 0, limit)
}

func (c cold) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	data, err := c.Deleter.ReadAt(ctx, name, offset, limit)
	if err == nil && strings.HasPrefix(name, c.prefix) {
		return nil, errors.New("it is in cold storage")
	}
	return data, err
}

func TestSpendsInColdStorageStopNoPruneAndHideNoGap(t *testing.T) {
	for _, packedFirst := range []bool{false, true} {
		r := newAged(t)
		if packedFirst {
			r.mustPrune(r.memory)
			r.lose(progressName)
		}
		r.certify(3)
		from := r.Latest().Header.Round
		r.mark(from, from)
		must(t, r.memory.Create(t.Context(), spendsFromName, fmt.Append(nil, from)))
		b := cold{r.memory, "spends/000/000000/000/"}
		r.mustPrune(b)
		r.open(b)
		r.wantGaps(from, Link{from, from, from})
	}
}
