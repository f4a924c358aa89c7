package kept

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// SizesDir has a note for each file in Dir, under the same name, of how much of it has been synced. Nothing
// in a file can show that it was deleted, or cut between two records. A note is written after the sync and is
// not synced itself, so after a power cut it may be behind or missing. It is never ahead, and never outlives its file.
const SizesDir = Dir + ".sizes"

// measureEvery is how often a running node compares its files with their notes.
const measureEvery = 10 * time.Second

func noteOf(name string) string { return path.Join(SizesDir, path.Base(name)) }

// noteSize leaves the note behind if it fails.
func noteSize(files disk.FS, name string, size int64) {
	f, err := files.Open(noteOf(name))
	if errors.Is(err, fs.ErrNotExist) {
		f, err = files.Create(noteOf(name))
	}
	if err == nil {
		_, _ = f.WriteAt(disk.AppendRecord(nil, binary.BigEndian.AppendUint64(nil, uint64(size))), 0)
		_ = f.Close()
	}
}

// notedSize returns zero if there is no sound note.
func notedSize(files disk.FS, name string) (int64, error) {
	note, err := readWhole(files, noteOf(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if size, _, _ := disk.ReadRecord(note); len(size) == 8 {
		return int64(binary.BigEndian.Uint64(size)), nil
	}
	return 0, nil
}

// forgetSizes durably deletes the notes of files that are about to be deleted.
func forgetSizes(files disk.FS, of []*file) error {
	for _, f := range of {
		if err := files.Remove(noteOf(f.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := files.SyncDir(SizesDir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// listFiles returns the sorted names that are in Dir, or should be.
func listFiles(files disk.FS) (all []string, err error) {
	for _, dir := range []string{Dir, SizesDir} {
		names, err := files.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		all = append(all, names...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// sizeOf returns zero for a file that is missing.
func sizeOf(files disk.FS, name string) (int64, error) {
	f, err := files.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	size, err := f.Size()
	return size, errors.Join(err, f.Close())
}

// checkSize returns a file's size. The error matches disk.ErrCorrupt if that is less than was synced.
func checkSize(files disk.FS, name string) (int64, error) {
	noted, err := notedSize(files, name) // first, as the file may be growing
	size, sizeErr := sizeOf(files, name)
	if err := errors.Join(err, sizeErr); err != nil || size >= noted {
		return size, err
	}
	return size, errShort(size, noted)
}

func errShort(size, synced int64) error {
	if size == 0 {
		return fmt.Errorf("it is missing or empty, and had %d bytes: %w", synced, disk.ErrCorrupt)
	}
	return fmt.Errorf("it is cut short, at byte %d of %d: %w", size, synced, disk.ErrCorrupt)
}

// measure looks, now and then, for files that have lost what they held, and stops counting that as kept.
// Their notes stay until the archive has those rounds, so `check` names them for as long as it matters.
func (s *series) measure() {
	if s.checking || s.removing || len(s.files) == 0 || s.env.Elapsed() < s.measureAt {
		return
	}
	s.checking, s.measureAt = true, s.env.Elapsed()+measureEvery
	files := slices.Clone(s.files)
	sizes, errs := make([]int64, len(files)), make([]error, len(files))
	s.env.Go(func() {
		for i, f := range files {
			sizes[i], errs[i] = checkSize(s.env.FS, f.name)
		}
	}, func() {
		s.checking = false
		for i, f := range files {
			if errors.Is(errs[i], disk.ErrCorrupt) && !f.lost && !s.removing && slices.Contains(s.files, f) {
				s.writeOff(f, sizes[i], errs[i])
			}
		}
	})
}

func (s *series) writeOff(f *file, size int64, loss error) {
	s.env.Log.Error("a kept file has lost what the archive may not have yet; other seats still hold that", "file", f.name, "error", loss)
	filesLost.Inc()
	s.bytes -= f.size - size
	f.gone, f.lost = f.size-size, true // its size stays, so that write refuses to add to it
}
