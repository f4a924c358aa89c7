package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"math/rand/v2"
	"slices"
	"testing"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRand(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func put(t *testing.T, fs FS, name string, data []byte) File {
	t.Helper()
	f, err := fs.Create(name)
	must(t, err)
	_, err = f.WriteAt(data, 0)
	must(t, err)
	return f
}

// dump describes a directory and all that its files hold.
func dump(t *testing.T, fs FS) string {
	t.Helper()
	names, err := fs.List(".")
	must(t, err)
	var out []byte
	for _, name := range names {
		f, err := fs.Open(name)
		must(t, err)
		contents, err := ReadAll(f)
		must(t, errors.Join(err, f.Close()))
		out = fmt.Appendf(out, "%s=%x;", name, contents)
	}
	return string(out)
}

func randomOperation(fs FS, rng *rand.Rand) error {
	name, other, at := fmt.Sprint(rng.IntN(3)), fmt.Sprint(rng.IntN(3)), rng.Int64N(3*pageSize)
	data := bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(2*pageSize))
	open := fs.Open
	switch rng.IntN(12) {
	case 0:
		return fs.Remove(name)
	case 1:
		return fs.Rename(name, other)
	case 2, 3, 4:
		open = fs.Create
	}
	kind := rng.IntN(5)
	f, err := open(name)
	if err != nil {
		return err
	}
	switch kind {
	case 0:
		err = f.Truncate(at)
	case 1:
		err = f.Preallocate(at)
	case 2:
		err = f.Sync()
	default:
		_, err = f.WriteAt(data, at)
	}
	return errors.Join(err, f.Close())
}

func TestMemBehavesLikeTheRealFileSystem(t *testing.T) {
	actual, err := Sub(OS(t.TempDir()), "a/b")
	must(t, err)
	model, err := Sub(NewMem(), "a/b")
	must(t, err)
	for seed := range 600 {
		got, want := randomOperation(model, newRand(seed)), randomOperation(actual, newRand(seed))
		if (got == nil) != (want == nil) || errors.Is(got, iofs.ErrNotExist) != errors.Is(want, iofs.ErrNotExist) || dump(t, model) != dump(t, actual) {
			t.Fatalf("they differ after operation %d, which gave %v and %v", seed, got, want)
		}
	}
}

func TestACrashKeepsWhatWasSyncedAndMayLoseTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range 200 {
		fs := NewMem()
		f := put(t, fs, "kept", bytes.Repeat([]byte{1}, 3*sectorSize))
		must(t, errors.Join(f.Sync(), fs.SyncDir("."), put(t, fs, "unlisted", nil).Sync()))
		_, err := f.WriteAt(bytes.Repeat([]byte{2}, 2*sectorSize), sectorSize)
		must(t, err)
		fs.Crash(newRand(seed))
		if !errors.Is(f.Sync(), iofs.ErrClosed) {
			t.Fatal("a file stayed open")
		}
		f, err = fs.Open("kept")
		must(t, err)
		got, err := ReadAll(f)
		must(t, err)
		if got[0] != 1 {
			t.Fatal("a synced sector was lost")
		}
		outcomes[fmt.Sprint(got[sectorSize], got[2*sectorSize], fs.Files())] = true
	}
	if len(outcomes) != 8 {
		t.Fatalf("not every outcome arose: %v", outcomes)
	}
}

func TestACrashDoesNotDependOnHowFilesInterleaved(t *testing.T) {
	for seed := range 50 {
		var dumps []string
		for _, names := range [][]string{{"a", "b", "c"}, {"c", "a", "b"}} {
			fs := NewMem()
			for _, name := range names {
				put(t, fs, name, bytes.Repeat([]byte(name), 5000))
				must(t, fs.Rename(name, name+"2"))
			}
			fs.Crash(newRand(seed))
			dumps = append(dumps, dump(t, fs))
		}
		if dumps[0] != dumps[1] {
			t.Fatalf("seed %d gave two results", seed)
		}
	}
}

func TestAFailedSyncLosesItsWritesForGood(t *testing.T) {
	fs := NewMem()
	f := put(t, fs, "f", []byte("lost"))
	fs.FailSyncs(true)
	failed := f.Sync()
	fs.FailSyncs(false)
	if must(t, f.Sync()); failed == nil || dump(t, fs) != "f=;" {
		t.Fatalf("got %v and %s", failed, dump(t, fs))
	}
}

func TestAFullDiskTakesOnlyOverwrites(t *testing.T) {
	fs := NewMem()
	f := put(t, fs, "f", nil)
	must(t, f.Preallocate(1<<50))
	fs.SetFull(true)
	n, grown := f.WriteAt(make([]byte, 10), 1<<50-4)
	if _, made := fs.Create("g"); n != 4 || !errors.Is(grown, ErrFull) || !errors.Is(made, ErrFull) {
		t.Fatalf("wrote %d, with %v and %v", n, grown, made)
	}
}

func TestDirectFiles(t *testing.T) {
	for _, fs := range []FS{NewMem(), OS(t.TempDir())} {
		f, err := fs.CreateDirect("f")
		must(t, err)
		out, in := AlignedBuffer(3*Align), AlignedBuffer(3*Align)
		copy(out[Align:], "direct")
		_, wrote := f.WriteAt(out, Align)
		_, read := f.ReadAt(in, Align)
		must(t, errors.Join(wrote, read, f.Sync(), f.Close()))
		if !bytes.Equal(in, out) {
			t.Fatal("read back other bytes")
		}
	}
}

// crashAtEveryWrite stores values 1, 2 and 3, losing power at each operation in
// turn. What load then finds is the last value stored, or the one in flight.
func crashAtEveryWrite(t *testing.T, store func(FS, []byte) error, load func(FS) ([]byte, error)) {
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 3000*i) }
	for n, stored := 0, 0; stored < 3; n++ {
		for seed := range 20 {
			fs, seen := NewMem(), 0
			fs.SetHook(func(op Op, _ string) error {
				seen++
				if seen > n {
					return ErrInjected
				}
				return nil
			})
			for stored = 0; stored < 3 && store(fs, value(stored+1)) == nil; {
				stored++
			}
			fs.SetHook(nil)
			fs.Crash(newRand(20*n + seed))
			got, err := load(fs)
			if err != nil && !errors.Is(err, iofs.ErrNotExist) || !bytes.Equal(got, value(stored)) && !bytes.Equal(got, value(stored+1)) {
				t.Fatalf("operation %d: stored value %d, and found %d bytes: %v", n, stored, len(got), err)
			}
		}
	}
}

func loadCell(fs FS) ([]byte, error) {
	_, value, err := OpenCell(fs, "cell", 0)
	return value, err
}

func storeCell(fs FS, value []byte) error {
	c, _, err := OpenCell(fs, "cell", len(value))
	if err != nil {
		return err
	}
	return errors.Join(c.Store(value), c.Close())
}

func TestACellSurvivesCrashes(t *testing.T) { crashAtEveryWrite(t, storeCell, loadCell) }

func TestAFileSurvivesCrashes(t *testing.T) {
	crashAtEveryWrite(t,
		func(fs FS, value []byte) error { return WriteFile(fs, "f", value) },
		func(fs FS) ([]byte, error) { return ReadFile(fs, "f") })
}

func TestAFlippedBitNeverBringsBackAnOldValue(t *testing.T) {
	original := NewMem()
	must(t, errors.Join(storeCell(original, []byte("old")), storeCell(original, []byte("new")), WriteFile(original, "f", []byte("new"))))
	for bit := range int64(8 * blockSize) {
		fs := original.Clone()
		for slot := range int64(CellCopies) { // the same bit of every copy
			must(t, fs.FlipBit("cell", 8*Align*slot+bit))
		}
		must(t, fs.FlipBit("f", bit))
		got, err := loadCell(fs)
		if whole, damage := ReadFile(fs, "f"); string(got) != "new" || string(whole) != "new" {
			t.Fatalf("bit %d: the cell gave %q and %v, and the file %q and %v", bit, got, err, whole, damage)
		}
	}
}

func TestACellStopsAfterAFailedSync(t *testing.T) {
	fs := NewMem()
	c, _, err := OpenCell(fs, "cell", 8)
	must(t, err)
	fs.FailSyncs(true)
	first := c.Store([]byte("a"))
	fs.FailSyncs(false)
	if second := c.Store([]byte("b")); first == nil || second == nil {
		t.Fatalf("got %v, then %v", first, second)
	}
}

func FuzzRecord(f *testing.F) {
	whole := AppendRecord(AppendRecord(nil, []byte("one"), []byte("two")), nil)
	for i := range len(whole) + 1 {
		f.Add(whole[:i])
		f.Add(whole[i:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, rest, err := ReadRecord(data)
		again, errAt := ReadRecordAt(bytes.NewReader(data), 0, len(data))
		switch {
		case !bytes.Equal(payload, again) || (err == nil) != (errAt == nil) || errors.Is(err, io.EOF) != errors.Is(errAt, io.EOF):
			t.Fatalf("the two readers differ: %v and %v", err, errAt)
		case err == nil && !slices.Equal(append(AppendRecord(nil, payload), rest...), data):
			t.Fatal("accepted a record that AppendRecord does not write")
		case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ErrCorrupt):
			t.Fatalf("unexpected error %v", err)
		}
	})
}
