package disk

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
)

func TestReservedSpaceDoesNotMakeAnOutageLookLikeABadSector(t *testing.T) {
	fs := NewMem()
	must(t, put(t, fs, "f", bytes.Repeat([]byte{7}, 10*Align)).Preallocate(64*Align))
	fs.FailReads(func(string, int64) bool { return true })
	f, err := guard(fs).Open("f")
	must(t, err)
	if _, err := f.ReadAt(make([]byte, Align), 3*Align); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the read gave %v", err)
	}
}

func TestOtherFilesTellBadSectorsAllOverASmallFileFromAFailedDisk(t *testing.T) {
	for _, c := range []struct {
		blocks           int
		diskFails, stops bool
	}{{3, false, false}, {4, false, false}, {4, true, true}, {200, false, true}} {
		fs := NewMem()
		put(t, fs, "f", bytes.Repeat([]byte{7}, c.blocks*Align))
		put(t, fs, "written", []byte{7})
		must(t, put(t, fs, "spare", nil).Preallocate(Align))
		fs.FailReads(func(name string, _ int64) bool { return name == "f" || c.diskFails })
		f, err := guard(fs).Open("f")
		must(t, err)
		if got, err := ReadAll(f); errors.Is(err, syscall.EIO) != c.stops || HasUnreadable(got) == c.stops {
			t.Errorf("%+v: the read gave %v", c, err)
		}
	}
}

func TestAnAppendNeverWritesOffABlockThatCannotBeRead(t *testing.T) {
	fs := NewMem()
	put(t, fs, "f", []byte("first"))
	fs.FailReads(func(string, int64) bool { return true })
	f, err := guard(fs).Open("f")
	must(t, err)
	_, failed := f.WriteAt([]byte("second"), 5)
	fs.FailReads(nil)
	if got, _ := ReadAll(f); !errors.Is(failed, syscall.EIO) || string(got) != "first" {
		t.Fatalf("the write gave %v, and left %q", failed, got)
	}
}

func TestNoFailedReadsResetACellOrLoseAFile(t *testing.T) {
	for blocks := range 1 << 4 {
		fs := NewMem()
		must(t, errors.Join(storeCell(fs, []byte("old")), storeCell(fs, []byte("new")), WriteFile(fs, "f", []byte("new"))))
		fs.FailReads(func(_ string, offset int64) bool { return blocks>>(offset/Align)&1 == 1 })
		_, inCell, cellErr := OpenCellOrReset(guard(fs), "cell", 0, func(err error) { t.Errorf("blocks %04b: lost: %v", blocks, err) })
		inFile, fileErr := MendFile(guard(fs), "f")
		if cellErr == nil && string(inCell) != "new" || fileErr == nil && string(inFile) != "new" || errors.Is(fileErr, ErrCorrupt) {
			t.Errorf("blocks %04b: read %q (%v) and %q (%v)", blocks, inCell, cellErr, inFile, fileErr)
		}
		fs.FailReads(nil)
		if got, err := loadCell(fs); string(got) != "new" {
			t.Errorf("blocks %04b: afterwards: %q, %v", blocks, got, err)
		}
	}
}

// cellWith stores the values 1 to newest in a cell whose copies have so many blocks.
func cellWith(t *testing.T, blocks int, newest byte) (*Mem, File) {
	t.Helper()
	fs := NewMem()
	c, _, err := OpenCell(fs, "cell", (blocks-1)*Align*blockData/blockSize+1)
	must(t, err)
	for value := range newest {
		must(t, c.Store([]byte{value + 1}))
	}
	return fs, c.file
}

func TestACellThatIsCutShortNeverGoesBack(t *testing.T) {
	cutEverywhere(t, cellWith)
	cutEverywhere(t, releasedCell)
}

func cutEverywhere(t *testing.T, cellWith func(t *testing.T, blocks int, newest byte) (*Mem, File)) {
	for _, blocks := range []int{1, 2, 4, 5} {
		for newest := byte(1); newest <= 4; newest++ {
			for size := 0; size < 4*blocks*Align; size += Align / 2 {
				fs, f := cellWith(t, blocks, newest)
				must(t, f.Truncate(int64(size)))
				if problems(fs) == 0 {
					t.Fatalf("%d blocks, value %d, cut to %d: an inspection finds nothing", blocks, newest, size)
				}
				got, err := loadCell(fs)
				bothSlotsLeft := size > 2*blocks*Align
				if !bytes.Equal(got, []byte{newest}) && (bothSlotsLeft || !errors.Is(err, ErrCorrupt)) {
					t.Fatalf("%d blocks, value %d, cut to %d: read %v, %v", blocks, newest, size, got, err)
				}
				if err == nil && problems(fs) != 0 {
					t.Fatalf("%d blocks, value %d, cut to %d: it was not written again", blocks, newest, size)
				}
			}
		}
	}
}

func TestASlotThatIsOverwrittenIsNotTakenForATornWrite(t *testing.T) {
	for _, filler := range []byte{0, 0x55} {
		fs, f := releasedCell(t, 1, 3)
		_, err := f.WriteAt(bytes.Repeat([]byte{filler}, 2*Align), 2*Align)
		must(t, err)
		var lost error
		_, got, err := OpenCellOrReset(fs, "cell", 0, func(err error) { lost = err })
		if err != nil || len(got) > 0 || !errors.Is(lost, ErrCorrupt) || len(fs.Files()) != 2 {
			t.Fatalf("filled with %d: read %v, %v; lost: %v; files: %v", filler, got, err, lost, fs.Files())
		}
	}
}
