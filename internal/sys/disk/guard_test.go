package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"syscall"
	"testing"
)

func guard(fs FS) FS { return Guard(fs, slog.New(slog.DiscardHandler)) }

func TestABadSectorCostsItsBlockUntilAnyPartIsWritten(t *testing.T) {
	const size = 3*Align + 1000
	for sector := int64(0); sector < size; sector += sectorSize {
		fs, want := NewMem(), bytes.Repeat([]byte{7}, size)
		put(t, fs, "f", want)
		must(t, fs.SpoilSector("f", sector))
		f, err := guard(fs).Open("f")
		must(t, err)
		if sector%(2*sectorSize) == 0 { // or else the write is the first to meet it
			marked := bytes.Clone(want)
			copy(marked[blockOf(sector):], unreadable)
			if got, err := ReadAll(f); !bytes.Equal(got, marked) {
				t.Fatalf("sector at %d: the read gave other bytes: %v", sector, err)
			}
		}
		_, err = Overwriting(f).WriteAt([]byte("new"), sector+1)
		must(t, err)
		copy(want[sector:], bytes.Repeat([]byte{0xff}, sectorSize))
		copy(want[sector+1:], "new")
		raw, err := fs.Open("f")
		must(t, err)
		if got, err := ReadAll(raw); !bytes.Equal(got, want) {
			t.Fatalf("sector at %d: after a write the file has other bytes: %v", sector, err)
		}
	}
}

func TestABadSectorLosesNothingOfACellOrAFile(t *testing.T) {
	for _, name := range []string{"cell", "f"} {
		for sector := int64(0); ; sector += sectorSize {
			mem := NewMem()
			fs := guard(mem)
			must(t, errors.Join(storeCell(fs, []byte("old")), storeCell(fs, []byte("new")), WriteFile(fs, "f", []byte("new"))))
			if mem.SpoilSector(name, sector) != nil {
				break
			}
			inCell, cellErr := loadCell(fs)
			inFile, fileErr := MendFile(fs, "f")
			if string(inCell) != "new" || string(inFile) != "new" {
				t.Fatalf("%s at %d: read %q (%v) and %q (%v)", name, sector, inCell, cellErr, inFile, fileErr)
			}
			must(t, errors.Join(storeCell(fs, []byte("next")), storeCell(fs, []byte("last"))))
			if n := problems(mem); n != 0 {
				t.Fatalf("%s at %d: %d problems are left", name, sector, n)
			}
		}
	}
}

func TestACellNeverFallsBackFromAValueThatItCannotRead(t *testing.T) {
	for slot := range int64(cellSlots) {
		fs, _ := releasedCell(t, 1, 2)
		must(t, errors.Join(fs.SpoilSector("cell", 2*slot*Align), fs.SpoilSector("cell", (2*slot+1)*Align)))
		if got, err := loadCell(guard(fs)); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("without slot %d: %q, %v", slot, got, err)
		}
	}
}

// However long an outage lasts, it gives the value or an error that nobody would "mend".
func TestAnOutageIsNotDamage(t *testing.T) {
	for failures := range 20 {
		fs, left := NewMem(), failures
		must(t, errors.Join(storeCell(fs, []byte("old")), storeCell(fs, []byte("new"))))
		fs.SetHook(func(op Op, _ string) error {
			if op != OpRead || left == 0 {
				return nil
			}
			left--
			return syscall.EIO
		})
		f, err := guard(fs).Open("cell")
		must(t, err)
		if got, err := ReadAll(f); HasUnreadable(got) || err != nil && !errors.Is(err, syscall.EIO) || failures > 10 && err == nil {
			t.Fatalf("%d failed reads gave %v", failures, err)
		}
	}
}

func TestOnlyAFailureBeforeTheSyncCanBeWaitedOut(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO} {
		for _, failing := range []Op{OpCreate, OpWrite, OpRename, OpSync, OpSyncDir} {
			fs := NewMem()
			fs.SetHook(func(op Op, _ string) error {
				if op == failing {
					return cause
				}
				return nil
			})
			err, isSync := WriteFile(guard(fs), "f", nil), failing == OpSync || failing == OpSyncDir
			if err == nil || errors.Is(err, ErrSyncFailed) != isSync || errors.Is(err, ErrFull) != (!isSync && !IsMediaError(cause)) {
				t.Errorf("%v at a %s gave %v", cause, failing, err)
			}
		}
	}
}

func TestAWriteToASoundOrAMendedBlockIsOneCall(t *testing.T) {
	fs := NewMem()
	put(t, fs, "f", make([]byte, 3*Align))
	must(t, fs.SpoilSector("f", Align))
	f, err := guard(fs).Open("f")
	must(t, err)
	f = Overwriting(f)
	_, err = f.WriteAt([]byte("mend"), Align+1)
	must(t, err)
	var calls []Op
	fs.SetHook(func(op Op, _ string) error {
		calls = append(calls, op)
		return nil
	})
	for _, at := range []int64{1, Align + 1} {
		_, err = f.WriteAt([]byte("again"), at)
		must(t, err)
	}
	if len(calls) != 2 {
		t.Fatalf("two writes made these calls: %v", calls)
	}
}
