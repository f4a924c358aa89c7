package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/sys/disk"
)

// shelf is a bucket with one folder of objects, and what they should hold.
type shelf struct {
	folder
	t    *testing.T
	want map[string]string
}

func newShelf(t *testing.T, objects int) shelf {
	s := shelf{folder(t.TempDir()), t, map[string]string{}}
	s.must(s.Create(t.Context(), Label, nil))
	for i := range objects {
		s.create(fmt.Sprintf("%03d", i), strings.Repeat(fmt.Sprint(i), i))
	}
	return s
}

func (s shelf) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s shelf) create(name, data string) {
	s.want[name] = data
	s.must(s.Create(s.t.Context(), "runs/"+name, []byte(data)))
}

func (s shelf) pack() error { return s.Pack(s.t.Context(), "runs") }

// check fails unless a listing and reads give exactly what was stored.
func (s shelf) check() error {
	var want []Entry
	for _, name := range slices.Sorted(maps.Keys(s.want)) {
		want = append(want, Entry{name, int64(len(s.want[name]))})
	}
	for name, data := range s.want {
		if got, err := s.List(s.t.Context(), "runs"); err != nil || !slices.Equal(got, want) {
			return errors.Join(fmt.Errorf("the listing is %v", got), err)
		}
		for _, limit := range []int{2, 1 << 20} {
			if got, err := s.Read(s.t.Context(), "runs/"+name, limit); err != nil || string(got) != data[:min(len(data), limit)] {
				return errors.Join(fmt.Errorf("%s holds %q", name, got), err)
			}
		}
	}
	return nil
}

func (s shelf) requireFiles(want ...string) {
	s.t.Helper()
	files, err := fs.Glob(os.DirFS(s.path("runs")), "*")
	if s.must(err); !slices.Equal(files, want) {
		s.t.Fatalf("the files are %v", files)
	}
}

func TestPackingChangesNothingButTheNumberOfFiles(t *testing.T) {
	s := newShelf(t, 20)
	s.create("large", strings.Repeat("x", maxPacked+1))
	s.must(errors.Join(s.pack(), s.check()))
	if err := s.Create(t.Context(), "runs/007", nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating a packed name: %v", err)
	}
	if _, err := s.Read(t.Context(), "runs/020", 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a missing object: %v", err)
	}
	s.requireFiles("large", packName)

	s.create("020", "late")
	s.create("021", "later")
	s.want["003"] = "mended"
	s.must(s.Replace(t.Context(), "runs/003", []byte("mended")))
	s.want["004"] = "from a copy"
	s.must(os.WriteFile(s.path("runs/004"), []byte("from a copy"), 0o600))
	s.must(errors.Join(s.pack(), s.check()))
}

func TestAPackerThatWasKilledLosesNothingAndTheNextFinishes(t *testing.T) {
	s := newShelf(t, 9)
	s.must(s.createPack("runs", slices.Sorted(maps.Keys(s.want))))
	s.must(errors.Join(s.remove("runs/001"), os.WriteFile(s.path("runs/pack.zip.X"+disk.TempSuffix), nil, 0o600)))
	s.want["003"] = "mended"
	s.must(errors.Join(s.Replace(t.Context(), "runs/003", []byte("mended")), s.check()))

	packed, err := os.ReadFile(s.path("runs/" + packName))
	s.must(err)
	s.must(os.WriteFile(s.path("runs/"+packName), bytes.Replace(packed, []byte("7777777"), []byte("7770777"), 1), 0o600))
	s.must(errors.Join(s.pack(), s.check()))
	s.requireFiles("003.mended", "007", packName)
}

func TestAWriterThatSleptThroughAPackingCannotTakeAFreedName(t *testing.T) {
	s := newShelf(t, 3)
	err := s.put("runs/003", []byte("second"), func(path string, mode fs.FileMode, write func(io.Writer) error) error {
		return disk.CreatePath(path, mode, func(w io.Writer) error {
			s.must(write(w))
			s.create("003", "first")
			s.must(s.pack())
			return nil
		})
	})
	if err == nil {
		t.Error("two writers have created one name")
	}
	s.must(s.check())
}

func TestReadersMissNothingBesideSeveralPackers(t *testing.T) {
	s := newShelf(t, 200)
	var group errgroup.Group
	for range 3 {
		group.Go(s.pack)
		group.Go(s.check)
	}
	s.must(errors.Join(group.Wait(), s.check()))
}

func TestAWrongByteInAPackCostsAtMostItsOwnObject(t *testing.T) {
	s := newShelf(t, 4)
	s.must(s.pack())
	whole, err := os.ReadFile(s.path("runs/" + packName))
	s.must(err)
	want, err := readIndex(bytes.NewReader(whole), int64(len(whole)))
	if s.must(err); len(want) != len(s.want) {
		t.Fatalf("the index is %v", want)
	}
	for i := range whole {
		damaged := slices.Clone(whole)
		damaged[i] ^= 1
		if got, err := readIndex(bytes.NewReader(damaged), int64(len(whole))); err != nil || !slices.Equal(got, want) {
			t.Errorf("with byte %d wrong, the index is %v, %v", i, got, err)
		}
	}
	s.must(os.Truncate(s.path("runs/"+packName), int64(bytes.Index(whole, []byte("003333"))+4)))
	s.want["003"] = "3"
	s.must(s.check())
}

type unreadable struct{}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAPackThatCannotBeReadCallsNothingMissing(t *testing.T) {
	members, err := readIndex(unreadable{}, 1000)
	if _, err := (pack{members: members, unread: err}).find("001"); !errors.Is(err, syscall.EIO) {
		t.Errorf("a read gives %v", err)
	}
}

// badSector fails every read that touches one sector.
type badSector struct {
	io.ReaderAt
	start int64
}

func (b badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < b.start+disk.Align && offset+int64(len(p)) > b.start {
		return 0, syscall.EIO
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func TestNoOneBadSectorHidesAPacksMembers(t *testing.T) {
	s := newShelf(t, 200)
	s.must(s.pack())
	whole, err := os.ReadFile(s.path("runs/" + packName))
	s.must(err)
	for start := int64(0); start < int64(len(whole)); start += disk.Align {
		if got, err := readIndex(badSector{bytes.NewReader(whole), start}, int64(len(whole))); err != nil || len(got) != len(s.want) {
			t.Errorf("with a bad sector at %d, it has %d members: %v", start, len(got), err)
		}
	}
}
