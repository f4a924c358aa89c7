package inspect_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func dataFolder(t *testing.T, r *inspecttest.Replica, name string) disk.FS {
	files, err := disk.Sub(disk.OS(r.Path(config.DataDir)), name)
	check(t, err)
	return files
}

// addRound certifies one more leaf, and stores that round without its subtree roots. It returns the leaf.
func addRound(t *testing.T, r *inspecttest.Replica) proof.Leaf { return addRoundWith(t, r, false) }

func addRoundWith(t *testing.T, r *inspecttest.Replica, roots bool) proof.Leaf {
	leaf := proof.Leaf{ID: proof.Hash{255, 255, 255, 255}, Round: inspecttest.Rounds + 1}
	var all []proof.Leaf
	for subtree := range proof.Subtrees {
		check(t, r.Source.Scan(uint8(subtree), func(batch []proof.Leaf) error { all = append(all, batch...); return nil }))
	}
	parent := r.Chain.Latest()
	cut := slices.Clone(parent.Cut)
	cut[0].Position = proof.Position{Term: 1, Index: 2}
	block := parent.Child(parent.Header.Time+1000, cut, chaintest.NewTree(proof.Standard, append(all, leaf)).Roots(), inspecttest.Leaves+1, nil)
	round := chain.Round{Block: block, Certificate: r.Chain.Keys.Sign(block.Header).Certificate}
	if !roots {
		round.Roots = nil
	}
	stored, err := history.Open(dataFolder(t, r, "history"), r.Genesis)
	check(t, err)
	defer stored.Close()
	check(t, stored.Append(round))
	return leaf
}

func storeLeaf(t *testing.T, r *inspecttest.Replica, leaf proof.Leaf) {
	store, err := leafstore.Open(dataFolder(t, r, "leaves"), leafstore.Options{})
	check(t, err)
	check(t, store.Append(0, 255, leaf.Round, []proof.Leaf{leaf}))
	check(t, store.Flush())
	check(t, store.Close())
}

func TestLeavesAtARoundWithoutRootsAreNotDamage(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	leaf := addRound(t, r)
	storeLeaf(t, r, leaf)
	got := run(t, r)
	check(t, got.Err())
	if got.Subtrees != 256 || got.Uncompared != 256 || got.Leaves != inspecttest.Leaves+1 || got.TreeRound != leaf.Round {
		t.Fatalf("found %+v", got)
	}
}

func TestALogThatDoesNotReachTheNewestRoundIsDamageWithoutAPeer(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	addRound(t, r)
	if got := run(t, r); got.Err() != nil || !got.NeedsPeer {
		t.Fatalf("a replica of three: %v, and it needs a peer: %v", got.Err(), got.NeedsPeer)
	}
	r.Roster.Nodes = slices.DeleteFunc(r.Roster.Nodes, func(n roster.Node) bool { return n.Role == roster.Aggregator && n.Index > 0 })
	wantDamage(t, run(t, r), "data/log", "needs the entries")
}

func TestFilesThatAreCutShortOrGoneAreNamed(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	log, err := wal.Open(dataFolder(t, r, "log"), wal.Options{SegmentBytes: 1 << 20})
	check(t, err)
	job := log.Tidy()
	job.Run()
	check(t, job.Done())
	check(t, log.Close())
	check(t, run(t, r).Err())
	segments, err := filepath.Glob(r.Path("data/log/*.seg"))
	check(t, err)
	check(t, os.Truncate(segments[0], 10_000))
	check(t, os.Truncate(r.Path(rounds), 10_000))
	check(t, os.Remove(r.Path("data/log/state")))
	got := run(t, r)
	wantDamage(t, got, "data/log/"+filepath.Base(segments[0]), "cut short")
	wantDamage(t, got, "data/log/state", "missing")
	wantDamage(t, got, rounds, "once reached 300")
}

// A link to itself cannot be opened by anyone, root included.
func TestAFileThatCannotBeOpenedIsNotDamage(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	certifier, err := config.Load(filepath.Join(r.Dir, "..", "certifier-0"))
	check(t, err)
	check(t, os.MkdirAll(certifier.Path(config.DataDir), 0o700))
	check(t, os.Remove(r.Path(manifest)))
	for f, name := range map[*config.Folder]string{r.Folder: manifest, certifier: "data/ballot"} {
		check(t, os.Symlink(filepath.Base(name), f.Path(name)))
		got, err := inspect.Folder(t.Context(), f, func(string, float64) {})
		if err == nil || len(got.Damage) > 0 || len(got.Unreadable) == 0 || got.Unreadable[0].File != name {
			t.Errorf("%s: got %v, with %v damaged and %v unreadable", f.Name, err, got.Damage, got.Unreadable)
		}
	}
}

func TestDamagedRootsOfTheLeavesRoundAreNamed(t *testing.T) {
	for _, offset := range []int{0, 100} { // in the slot's number, and in a root
		r := inspecttest.New(t)
		r.Store(r.Source.Scan)
		storeLeaf(t, r, addRoundWith(t, r, true))
		if got := run(t, r); got.Err() != nil || got.Uncompared != 0 {
			t.Fatalf("before any damage: %+v", got)
		}
		inspecttest.Flip(t, r.Path("data/history/roots"), offset)
		wantDamage(t, run(t, r), "data/history/roots", "round 301")
	}
}

func TestACertifiersMissingVotesAndDamagedKeptFilesAreNamed(t *testing.T) {
	f, err := config.Load(filepath.Join(inspecttest.New(t).Dir, "..", "certifier-0"))
	check(t, err)
	result := func() *inspect.Result {
		got, err := inspect.Everything(t.Context(), f, func(string, float64) {})
		check(t, err)
		return got
	}
	check(t, result().Err()) // it has never run
	check(t, os.MkdirAll(f.Path("data/kept"), 0o700))
	const kept = "data/kept/00000000000000000063.rounds.1"
	record := disk.AppendRecord(nil, []byte("a round"))
	check(t, os.WriteFile(f.Path(kept), slices.Concat(record, record[:len(record)-1]), 0o600))
	for _, name := range []string{"ballot", "fence"} {
		cell, _, err := disk.OpenCell(disk.OS(f.Path(config.DataDir)), name, 100)
		check(t, err)
		check(t, cell.Close())
	}
	check(t, result().Err())
	inspecttest.Flip(t, f.Path(kept), len(record)-1)
	wantDamage(t, result(), kept, "at byte 0")
	for _, name := range []string{"data/ballot", "data/fence"} {
		check(t, os.Remove(f.Path(name)))
		wantDamage(t, result(), name, "missing")
	}
}

func TestACertifierKilledBetweenMakingItsFirstFilesIsNotDamaged(t *testing.T) {
	f, err := config.Load(filepath.Join(inspecttest.New(t).Dir, "..", "certifier-0"))
	check(t, err)
	check(t, os.MkdirAll(f.Path(config.DataDir), 0o700))
	cell, _, err := disk.OpenCellOrReset(disk.OS(f.Path(config.DataDir)), "ballot", 100, func(err error) { t.Error(err) })
	check(t, err)
	defer cell.Close()
	got, err := inspect.Everything(t.Context(), f, func(string, float64) {})
	check(t, err)
	check(t, got.Err())

	check(t, cell.Store([]byte("a vote")))
	got, err = inspect.Everything(t.Context(), f, func(string, float64) {})
	check(t, err)
	if !slices.ContainsFunc(got.Damage, func(d inspect.Damage) bool { return d.File == "data/fence" }) {
		t.Errorf("once it has voted, the damage is only %v", got.Damage)
	}
}

func TestRootsThatAreZeroedCutOrGoneAreNamed(t *testing.T) {
	const roots = "data/history/roots"
	for _, spoil := range []func(name string, size int64) error{
		func(name string, size int64) error { return os.WriteFile(name, make([]byte, size), 0o600) },
		func(name string, size int64) error { return os.Truncate(name, size-100) },
		func(name string, _ int64) error { return os.Truncate(name, 0) },
		func(name string, _ int64) error { return os.Remove(name) },
	} {
		r := inspecttest.New(t)
		r.Store(r.Source.Scan)
		storeLeaf(t, r, addRoundWith(t, r, true))
		info, err := os.Stat(r.Path(roots))
		check(t, err)
		check(t, spoil(r.Path(roots), info.Size()))
		wantDamage(t, run(t, r), roots, "round 301")
	}
}

func TestAWipedReplicaThatHasNotCopiedItsLeavesYetIsNotDamaged(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	result := func() *inspect.Result {
		got, err := inspect.Everything(t.Context(), r.Folder, func(string, float64) {})
		check(t, err)
		return got
	}
	check(t, os.RemoveAll(r.Path("data/leaves")))
	wantDamage(t, result(), "data/leaves/leaves.data", "lacks 256")
	store, err := leafstore.Open(dataFolder(t, r, "leaves"), leafstore.Options{})
	check(t, err)
	check(t, store.Close())
	if got := result(); got.Err() != nil || !got.NeedsPeer {
		t.Fatalf("%v, and it needs a peer: %v", got.Err(), got.NeedsPeer)
	}
	wantDamage(t, run(t, r), "data/leaves/leaves.data", "lacks 256") // it is no backup
}

func TestZeroedRootsOfAnEarlierReleaseAreNotIntact(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	storeLeaf(t, r, addRoundWith(t, r, true))
	check(t, os.Truncate(r.Path("data/history/rounds.synced"), 512)) // what follows notes the stored roots, and is new
	if got := run(t, r); got.Verdict() != inspect.Intact {
		t.Fatalf("with its roots: %s, %v", got.Verdict(), got.Err())
	}
	roots := r.Path("data/history/roots")
	info, err := os.Stat(roots)
	check(t, err)
	check(t, os.WriteFile(roots, make([]byte, info.Size()), 0o600))
	if got := run(t, r).Verdict(); got != inspect.CannotTell {
		t.Errorf("the verdict is %q", got)
	}
}
