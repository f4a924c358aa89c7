package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
)

func TestSixteenWrongBytesInEachBlockAreCorrected(t *testing.T) {
	for seed := range 1000 {
		rng := newRand(seed)
		payload := make([]byte, rng.IntN(4*blockSize))
		for i := range payload {
			payload[i] = byte(rng.Uint32())
		}
		stored, wrong := appendProtected(nil, protectedVersion, payload), seed%(2*maxErrors)
		if len(stored) != protectedSize(len(payload)) || protectedCapacity(len(stored)) < len(payload) {
			t.Fatalf("%d bytes took %d", len(payload), len(stored))
		}
		for block := 0; block < len(stored); block += blockSize {
			for _, i := range rng.Perm(blockSize)[:wrong] {
				stored[block+i] ^= byte(1 + rng.IntN(255))
			}
		}
		if got, ok := readProtected(stored, protectedVersion); ok && !bytes.Equal(got, payload) || !ok && wrong <= maxErrors {
			t.Fatalf("seed %d, with %d wrong bytes a block: read %v, %x", seed, wrong, ok, got)
		}
	}
}

func TestACellSurvivesTheLossOfAWholeCopy(t *testing.T) {
	for copyAt := range int64(CellCopies) {
		fs := NewMem()
		must(t, errors.Join(storeCell(fs, []byte("old")), storeCell(fs, []byte("new"))))
		f, err := fs.Open("cell")
		must(t, err)
		_, err = f.WriteAt(bytes.Repeat([]byte{0x55}, Align), copyAt*Align)
		must(t, err)
		if got, err := loadCell(fs); string(got) != "new" {
			t.Fatalf("without copy %d: %q, %v", copyAt, got, err)
		}
	}
}

func TestAFileDamagedBeyondItsParityIsCorrupt(t *testing.T) {
	fs := NewMem()
	must(t, WriteFile(fs, "f", []byte("value")))
	for i := range int64(2 * maxErrors) {
		must(t, errors.Join(fs.FlipBit("f", 8*i), fs.FlipBit("f", 8*(Align+i))))
	}
	if got, err := ReadFile(fs, "f"); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("read %q, %v", got, err)
	}
}

// problems counts what an inspection of the file f and the cell finds.
func problems(fs FS) (n int) {
	count := func(string, error) { n++ }
	InspectFile(fs, "f", count)
	InspectCell(fs, "cell", count)
	return n
}

func TestCorrectedDamageIsReportedUntilItIsWrittenOver(t *testing.T) {
	fs := NewMem()
	must(t, errors.Join(WriteFile(fs, "f", []byte("value")), storeCell(fs, []byte("value"))))
	must(t, errors.Join(fs.FlipBit("f", 8*blockData), fs.FlipBit("cell", 8*blockData)))
	fs.SetFull(true)
	if got, err := MendFile(fs, "f"); string(got) != "value" || problems(fs) != 2 {
		t.Fatalf("on a full disk: %q, %v, and %d problems", got, err, problems(fs))
	}
	fs.SetFull(false)
	_, err := MendFile(fs, "f")
	must(t, errors.Join(err, storeCell(fs, []byte("next"))))
	if problems(fs) != 0 {
		t.Fatalf("%d problems are left", problems(fs))
	}
}

// plainCell is a cell as version 1 wrote it, or with another version byte.
func plainCell(version byte, values ...[]byte) []byte {
	contents := make([]byte, CellCopies*Align)
	for i := range CellCopies {
		sequence := i / slotCopies
		copy(contents[i*Align:], AppendRecord(nil, binary.BigEndian.AppendUint64([]byte{version}, uint64(sequence)), values[sequence]))
	}
	return contents
}

func TestVersionOneIsReadAndThenReplaced(t *testing.T) {
	for _, value := range [][]byte{[]byte("new"), bytes.Repeat([]byte{7}, Align-markerSize)} { // the second fits only without parity
		fs := NewMem()
		put(t, fs, "cell", plainCell(plainVersion, []byte("old"), value))
		put(t, fs, "f", AppendRecord(nil, value))
		if problems(fs) != 0 {
			t.Fatal("version 1 looks like damage")
		}
		c, got, err := OpenCell(fs, "cell", len(value))
		whole, fileErr := MendFile(fs, "f")
		must(t, errors.Join(err, fileErr))
		if !bytes.Equal(got, value) || !bytes.Equal(whole, value) {
			t.Fatalf("read %d and %d bytes of %d", len(got), len(whole), len(value))
		}
		next := bytes.ToUpper(value)
		must(t, errors.Join(c.Store(next), fs.FlipBit("f", 99)))
		got, err = loadCell(fs)
		whole, fileErr = ReadFile(fs, "f")
		if !bytes.Equal(got, next) || !bytes.Equal(whole, value) {
			t.Fatalf("afterwards: %v, %v", err, fileErr)
		}
	}
}

func TestAFileOfOneCopyIsReadAndThenGetsANewVersion(t *testing.T) {
	fs := NewMem()
	put(t, fs, "f", appendProtected(nil, protectedVersion, []byte("value")))
	if problems(fs) != 0 {
		t.Fatal("version 2 looks like damage")
	}
	_, err := MendFile(fs, "f")
	must(t, err)
	got, contents, err := readFile(fs, "f")
	if string(got) != "value" || len(contents) != 2*Align || checkVersion(contents, protectedVersion) == nil {
		t.Fatalf("read %q, %v, from %d bytes that start %x", got, err, len(contents), contents[:markerSize])
	}
}

func TestALaterVersionIsNotTakenForDamage(t *testing.T) {
	fs := NewMem()
	put(t, fs, "cell", plainCell(protectedVersion+1, nil, nil))
	put(t, fs, "f", appendProtected(nil, twoCopiesVersion+1))
	_, cellErr := loadCell(fs)
	_, fileErr := ReadFile(fs, "f")
	for version, err := range map[string]error{"version 3": cellErr, "version 4": fileErr} {
		if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), version) {
			t.Fatalf("got %v", err)
		}
	}
}
