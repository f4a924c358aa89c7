package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
)

// long takes several sectors, so a write of it can tear.
func long(b byte) []byte { return bytes.Repeat([]byte{b}, 2000) }

// spoilCopies damages the copies in a mask beyond their parity, and leaves their first sectors.
func spoilCopies(t *testing.T, fs FS, mask int) {
	f, err := fs.Open("cell")
	must(t, err)
	size, err := f.Size()
	for i := range int64(4) {
		if mask>>i&1 == 1 && err == nil {
			_, err = f.WriteAt(make([]byte, sectorSize), i*size/4+sectorSize)
		}
	}
	must(t, errors.Join(err, f.Close()))
}

// spoiltCell stores the values 1 to newest, and then spoils some copies.
func spoiltCell(t *testing.T, store func(FS, []byte) error, newest byte, mask int) FS {
	fs := NewMem()
	for value := range newest {
		must(t, store(fs, long(value+1)))
	}
	spoilCopies(t, fs, mask)
	return fs
}

func TestNoDamageTakesACellBack(t *testing.T) {
	for newest := byte(2); newest <= 3; newest++ {
		for mask := range 1 << 4 {
			got, err := loadCell(spoiltCell(t, storeCell, newest, mask))
			if all := mask == 1<<4-1; all && !errors.Is(err, ErrCorrupt) || !all && !bytes.Equal(got, long(newest)) {
				t.Errorf("value %d, without the copies %04b: read %.1x, %v", newest, mask, got, err)
			}
		}
	}
}

// openVotes opens a cell as a certifier does, and fails if it has lost its value.
func openVotes(fs FS, capacity int) (*Cell, []byte, error) {
	var lost error
	c, value, err := OpenCellOrReset(fs, "cell", capacity, func(err error) { lost = err })
	return c, value, errors.Join(lost, err)
}

func storeVote(fs FS, value []byte) error {
	c, _, err := openVotes(fs, 10_000)
	if err != nil {
		return err
	}
	return errors.Join(c.Store(value), c.Close())
}

func loadVote(fs FS) ([]byte, error) {
	_, value, err := openVotes(fs, 0)
	return value, err
}

func TestNoDamageTakesAVoteBackUnnoticed(t *testing.T) {
	for newest := byte(1); newest <= 3; newest++ {
		for mask := range 1 << 4 {
			got, err := loadVote(spoiltCell(t, storeVote, newest, mask))
			lastWrite := 0b11 << ((newest + 1) % 2 * 2)
			if both := mask&lastWrite == lastWrite; both && !errors.Is(err, ErrCorrupt) || !both && !bytes.Equal(got, long(newest)) {
				t.Errorf("value %d, without the copies %04b: read %.1x, %v", newest, mask, got, err)
			}
		}
	}
}

func TestNoPowerLossIsTakenForALostVote(t *testing.T) { crashAtEveryWrite(t, storeVote, loadVote) }

func TestAVoteThatWasReadFromItsOnlyCopyStays(t *testing.T) {
	fs := NewMem()
	c, _, err := openVotes(fs, 2000)
	must(t, err)
	_, err = c.file.WriteAt(appendCellRecord(nil, c.sequence+1, long(2)), 0) // and then it is killed
	must(t, err)
	for range 2 {
		if got, err := loadVote(fs); !bytes.Equal(got, long(2)) {
			t.Fatalf("read %.1x, %v", got, err)
		}
		spoilCopies(t, fs, 0b0001)
	}
}

func TestAValueThatWasReadAfterAnUnfinishedStoreStays(t *testing.T) {
	for _, mask := range []int{0b0011, 0b1100} {
		fs := NewMem()
		must(t, storeCell(fs, long(1)))
		c, _, err := OpenCell(fs, "cell", 0)
		must(t, err)
		must(t, c.writeNextSlot(long(2)))
		for range 2 {
			if got, err := loadCell(fs); !bytes.Equal(got, long(2)) {
				t.Fatalf("copies %04b: read %.1x, %v", mask, got, err)
			}
			spoilCopies(t, fs, mask)
		}
	}
}

// releasedCell is a cell of the values 1 to newest as the fourth release wrote it, each to one slot.
func releasedCell(t *testing.T, blocks int, newest byte) (*Mem, File) {
	fs, contents := NewMem(), make([]byte, CellCopies*blocks*Align)
	for sequence := range int(newest) + 1 {
		for i := range slotCopies {
			copy(contents[(sequence%cellSlots*slotCopies+i)*blocks*Align:], appendProtected(nil, protectedVersion, binary.BigEndian.AppendUint64(nil, uint64(sequence)), []byte{byte(sequence)}))
		}
	}
	return fs, put(t, fs, "cell", contents)
}

func TestAReleasedCellIsInBothSlotsOnceItIsOpened(t *testing.T) {
	for _, full := range []bool{false, true} {
		for slot := range int64(cellSlots) {
			fs, _ := releasedCell(t, 1, 3)
			if problems(fs) != 0 {
				t.Fatal("it looks like damage")
			}
			fs.SetFull(full)
			_, err := loadCell(fs)
			must(t, errors.Join(err, fs.SpoilSector("cell", 2*slot*Align), fs.SpoilSector("cell", (2*slot+1)*Align)))
			if got, err := loadCell(guard(fs)); !bytes.Equal(got, []byte{3}) {
				t.Errorf("on a full disk: %v; without slot %d: read %v, %v", full, slot, got, err)
			}
		}
	}
}

// Stamps leave a released file with a little less room than it was made for.
func TestAReleasedCellThatIsNowTooSmallOpensOnAFullDisk(t *testing.T) {
	fs, _ := releasedCell(t, 1, 3)
	fs.SetFull(true)
	c, value, err := OpenCell(fs, "cell", 2*Align)
	must(t, err)
	if !bytes.Equal(value, []byte{3}) || c.Store([]byte{4}) != nil {
		t.Errorf("it holds %v, or takes no more", value)
	}
}

func TestAVoteWhoseWholeSlotIsOverwrittenDoesNotGoBack(t *testing.T) {
	for slot := range int64(cellSlots) {
		for _, filler := range []byte{0, 0x55} {
			fs := NewMem()
			must(t, errors.Join(storeVote(fs, []byte("old")), storeVote(fs, []byte("new"))))
			f, err := fs.Open("cell")
			must(t, err)
			size, err := f.Size()
			must(t, err)
			_, err = f.WriteAt(bytes.Repeat([]byte{filler}, int(size/cellSlots)), slot*size/cellSlots)
			must(t, err)
			if got, _ := loadVote(fs); string(got) == "old" {
				t.Errorf("slot %d was filled with %d, and the vote went back", slot, filler)
			}
		}
	}
}
