package bucket

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func (s shelf) packed() (path string, whole []byte) {
	s.must(s.pack())
	path = s.path("runs/" + packName)
	whole, err := os.ReadFile(path)
	s.must(err)
	return path, whole
}

func TestAPacksDamagedIndexIsRewritten(t *testing.T) {
	s := newShelf(t, 2)
	path, whole := s.packed()
	index := bytes.Index(whole, []byte("PK\x01\x02"))
	const offsetAt = 42 // where an entry says that its member lies
	harmed := [][]byte{whole[:index], whole[:index-100], slices.Concat(whole[:index], make([]byte, len(whole)-index))}
	for _, at := range []int{index, index + offsetAt, len(whole) - 1} {
		harmed = append(harmed, slices.Clone(whole))
		harmed[len(harmed)-1][at] ^= 1
	}
	for i, damaged := range harmed {
		s.must(os.WriteFile(path, damaged, 0o600))
		if _, mended := s.packed(); !bytes.Equal(mended, whole) {
			t.Errorf("harm %d is not mended", i)
		}
		s.must(s.check())
	}
	before, err := os.Stat(path)
	s.must(errors.Join(err, s.pack()))
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
		t.Errorf("a sound pack was written again: %v", err)
	}
}

func TestAPackThatHasLostMoreThanItsIndexIsReportedAndLeftAsItIs(t *testing.T) {
	s := newShelf(t, 4)
	path, whole := s.packed()
	index := bytes.Index(whole, []byte("PK\x01\x02"))
	for _, damaged := range [][]byte{
		nil,
		whole[:bytes.Index(whole, []byte("002"))],
		bytes.Replace(whole[:index], []byte("003333"), []byte("003303"), 1),
		bytes.Replace(whole[:index], []byte(localSignature), []byte("none"), 1),
	} {
		s.must(os.WriteFile(path, damaged, 0o600))
		reported := s.pack()
		if now, err := os.ReadFile(path); reported == nil || err != nil || !bytes.Equal(now, damaged) {
			t.Errorf("with %d bytes left, packing says %v and leaves %d", len(damaged), reported, len(now))
		}
	}
}

// spoilPack puts a folder in the pack's place, which opens and fails every read.
func (s shelf) spoilPack() (undo func()) {
	path, whole := s.packed()
	s.must(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	return func() { s.must(errors.Join(os.Remove(path), os.WriteFile(path, whole, 0o600))) }
}

func TestAnUnreadablePacksObjectsCanBeMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 4)
		undo := s.spoilPack()
		if _, err := s.Read(t.Context(), "runs/001", 1); !errors.Is(err, ErrLostPack) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading a member: %v", err)
		}
		if s.Create(t.Context(), "runs/001", nil) == nil || s.pack() == nil {
			t.Error("a member's name was taken again, or packing says nothing")
		}
		for name, data := range s.want {
			if err := s.Replace(t.Context(), "runs/"+name, []byte(data)); err != nil {
				t.Errorf("mending %s: %v", name, err)
			}
		}
		s.must(s.check())
		undo()
		s.must(errors.Join(s.check(), s.pack()))
	})
}

func TestAPackThatFailsForASecondOrWithItsShareHidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 4)
		time.AfterFunc(time.Second, s.spoilPack())
		s.must(s.check())

		s.spoilPack()
		s.must(errors.Join(s.remove(Label), os.Mkdir(s.path(Label), 0o700)))
		s.must(os.WriteFile(s.path(Label+"/x"), nil, 0o600)) // so that the folder has a size
		if listed, err := s.List(t.Context(), "runs"); err == nil {
			t.Errorf("it lists %v", listed)
		}
	})
}
