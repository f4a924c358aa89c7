package bucket

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

// zipped returns what the seventh release made of some objects: see TestTheseZipsAreThoseOfTheSeventhRelease.
func (s shelf) zipped() []byte {
	var whole bytes.Buffer
	var members []Entry
	w := zip.NewWriter(&whole)
	add := func(name string, data []byte) {
		size := uint64(len(data))
		member, err := w.CreateRaw(&zip.FileHeader{
			Name: name, CRC32: crc32.ChecksumIEEE(data), CompressedSize64: size, UncompressedSize64: size,
			ReaderVersion: 10, ModifiedDate: 1<<5 | 1, //nolint:staticcheck // CreateRaw ignores Modified
		})
		s.must(err)
		_, err = member.Write(data)
		s.must(err)
	}
	for _, name := range slices.Sorted(maps.Keys(s.want)) {
		add(name, []byte(s.want[name]))
		members = append(members, Entry{name, int64(len(s.want[name]))})
	}
	add(endName, make([]byte, 2*disk.Align))
	s.must(errors.Join(w.SetComment(indexSum(members)), w.Close()))
	return whole.Bytes()
}

// pack moves all the objects into a zip.
func (s shelf) pack() error {
	err := os.WriteFile(s.path("runs/"+zipName), s.zipped(), 0o600)
	for name := range s.want {
		err = errors.Join(err, os.Remove(s.path("runs/"+name)))
	}
	return err
}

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

func TestTheseZipsAreThoseOfTheSeventhRelease(t *testing.T) {
	s := newShelf(t, 4)
	stored, err := os.ReadFile("testdata/pack.zip")
	if s.must(err); !bytes.Equal(s.zipped(), stored) {
		t.Error("they differ")
	}
}

func TestAZipsMembersAreObjectsLikeAnyOthers(t *testing.T) {
	s := newShelf(t, 20)
	s.must(errors.Join(s.pack(), s.check()))
	if err := s.Create(t.Context(), "runs/007", nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating a zipped name: %v", err)
	}
	if _, err := s.Read(t.Context(), "runs/020", 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a missing object: %v", err)
	}
	s.create("020", "late")
	for _, name := range []string{"002", "003"} {
		s.want[name] = "mended by that release"
		s.must(os.WriteFile(s.path("runs/"+name+mendedSuffix), []byte(s.want[name]), 0o600))
	}
	for _, name := range []string{"003", "004"} {
		s.want[name] = "mended"
		s.must(s.Replace(t.Context(), "runs/"+name, []byte("mended")))
	}
	s.want["005"] = "from a copy"
	s.must(errors.Join(os.WriteFile(s.path("runs/005"), []byte("from a copy"), 0o600), s.check()))
}

func TestDamageToEitherIndexOfAZipIsNamed(t *testing.T) {
	s := newShelf(t, 4)
	whole := s.zipped()
	s.must(s.pack())
	b, err := Open(string(s.folder))
	s.must(err)
	for offset, want := range map[int]string{-1: "", localHeaderSize: "runs/pack.zip", bytes.LastIndex(whole, []byte("002")): "runs/pack.zip"} {
		data := slices.Clone(whole)
		if offset >= 0 {
			data[offset] ^= 1
		}
		s.must(os.WriteFile(s.path("runs/"+zipName), data, 0o600))
		if name, err := DamagedZip(t.Context(), b, "runs"); name != want || err != nil {
			t.Errorf("with a bit flipped at %d, it names %q: %v", offset, name, err)
		}
	}
}

func TestAZipWithoutItsIndexStillGivesEveryMember(t *testing.T) {
	s := newShelf(t, 4)
	whole := s.zipped()
	s.must(s.pack())
	index := bytes.Index(whole, []byte("PK\x01\x02"))
	for _, damaged := range [][]byte{whole[:index], whole[:index-100], slices.Concat(whole[:index], make([]byte, len(whole)-index))} {
		s.must(errors.Join(os.WriteFile(s.path("runs/"+zipName), damaged, 0o600), s.check()))
	}
}

func TestAWrongByteInAPackCostsAtMostItsOwnObject(t *testing.T) {
	s := newShelf(t, 4)
	s.must(s.pack())
	whole, err := os.ReadFile(s.path("runs/" + zipName))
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
	s.must(os.Truncate(s.path("runs/"+zipName), int64(bytes.Index(whole, []byte("003333"))+4)))
	s.want["003"] = "3"
	s.must(s.check())
}

type unreadable struct{}

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAPackThatCannotBeReadCallsNothingMissing(t *testing.T) {
	members, err := readIndex(unreadable{}, 1000)
	if _, err := (zipFile{members: members, unread: err}).find("001"); !errors.Is(err, syscall.EIO) {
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
	whole, err := os.ReadFile(s.path("runs/" + zipName))
	s.must(err)
	for start := int64(0); start < int64(len(whole)); start += disk.Align {
		if got, err := readIndex(badSector{bytes.NewReader(whole), start}, int64(len(whole))); err != nil || len(got) != len(s.want) {
			t.Errorf("with a bad sector at %d, it has %d members: %v", start, len(got), err)
		}
	}
}

// spoilPack puts a folder in the pack's place, which opens and fails every read.
func (s shelf) spoilPack() (undo func()) {
	path, whole := s.path("runs/"+zipName), s.zipped()
	s.must(s.pack())
	s.must(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	return func() { s.must(errors.Join(os.Remove(path), os.WriteFile(path, whole, 0o600))) }
}

func TestAnUnreadablePacksObjectsCanBeMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 4)
		undo := s.spoilPack()
		if _, err := s.Read(t.Context(), "runs/001", 1); !errors.Is(err, ErrLostZip) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading a member: %v", err)
		}
		if s.Create(t.Context(), "runs/001", nil) == nil {
			t.Error("a member's name was taken again")
		}
		for name, data := range s.want {
			if err := s.Replace(t.Context(), "runs/"+name, []byte(data)); err != nil {
				t.Errorf("mending %s: %v", name, err)
			}
		}
		s.must(s.check())
		undo()
		s.must(s.check())
	})
}

func TestAPackThatFailsForASecondOrWithItsShareHidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 4)
		time.AfterFunc(time.Second, s.spoilPack())
		s.must(s.check())

		s = newShelf(t, 4)
		s.spoilPack()
		s.must(errors.Join(os.Remove(s.path(Label)), os.Mkdir(s.path(Label), 0o700)))
		s.must(os.WriteFile(s.path(Label+"/x"), nil, 0o600)) // so that the folder has a size
		if listed, err := s.List(t.Context(), "runs"); err == nil {
			t.Errorf("it lists %v", listed)
		}
	})
}
