package kept

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Dir is the folder, in a node's data, that holds all that is kept.
const Dir = "kept"

// retryFull is the pause after a write that found the disk full.
const retryFull = time.Second

// series is the files of one shard's spends, or of the rounds. It lives on the loop.
//
// A file holds checksummed records of a few rounds, and is named LAST-ROUND.SERIES.NUMBER.
// So it is deleted without being read, and nothing that a read finds can have it deleted.
// Only the process that made a file appends to it, so only its end can be torn.
type series struct {
	env   loop.Env
	name  string
	span  uint64  // rounds in a file
	files []*file // by their rounds, and then oldest first
	bytes int64
	made  uint64 // the highest number of a file

	promised int64 // the bytes that a shard may reach with the spends that it accepted before it was short of room

	rooted       bool // Dir is known to be durable
	writing      *file
	writingSince time.Duration
	fullTill     time.Duration
	removing     bool
	checking     bool // a job is mending or measuring the files
	measureAt    time.Duration
}

type file struct {
	name         string
	last, number uint64
	size, gone   int64 // as it was written or found, and how much of that has been lost since
	open         bool  // more may be appended
	lost         bool  // it has been reported as missing or cut short
}

func (f *file) compare(other *file) int {
	return cmp.Or(cmp.Compare(f.last, other.last), cmp.Compare(f.number, other.number))
}

// findFiles gives each kept file to the series that seriesOf returns for its name, if any, and starts to mend them.
func findFiles(files disk.FS, seriesOf func(name string) *series) error {
	names, err := listFiles(files)
	var found []*series
	for _, name := range names {
		f, of, ok := parseName(name)
		if !ok {
			continue
		}
		s := seriesOf(of)
		if s == nil {
			continue
		}
		var failed error
		if f.size, failed = sizeOf(files, f.name); failed != nil {
			return failed
		}
		s.add(f)
		if !slices.Contains(found, s) {
			found = append(found, s)
		}
	}
	for _, s := range found {
		s.checking = true
		s.mend(slices.Clone(s.files))
	}
	return err
}

// parseName returns the file that a name in Dir stands for, and the name of its series.
func parseName(name string) (f *file, of string, ok bool) {
	f = &file{name: path.Join(Dir, name)}
	_, err := fmt.Sscanf(strings.ReplaceAll(name, ".", " "), "%d %s %d", &f.last, &of, &f.number)
	return f, of, err == nil
}

func (s *series) add(f *file) {
	at, _ := slices.BinarySearchFunc(s.files, f, (*file).compare)
	s.files, s.bytes, s.made = slices.Insert(s.files, at, f), s.bytes+f.size, max(s.made, f.number)
}

// lastOf returns the last round of the files that hold a round.
func (s *series) lastOf(round uint64) uint64 { return round - round%s.span + s.span - 1 }

// from returns the files that may hold a round or later ones.
func (s *series) from(round uint64) []*file {
	at, _ := slices.BinarySearchFunc(s.files, &file{last: round}, (*file).compare)
	return s.files[at:]
}

// idle reports whether append may be called.
func (s *series) idle() bool { return s.writing == nil && s.env.Elapsed() >= s.fullTill }

// append has records, which runs in a job, synced to the file of a round. done
// hears false if the disk was full. Any other failure stops the node.
func (s *series) append(round uint64, records func() []byte, done func(synced bool)) {
	f := s.openFile(s.lastOf(round))
	name, offset, rooted := f.name, f.size, s.rooted
	var size int64
	var err error
	s.writing, s.writingSince = f, s.env.Elapsed()
	s.env.Go(func() {
		data := records()
		size = int64(len(data))
		if !rooted { // another job, or a process that was killed, may have made the folder and not synced it
			err = makeDir(s.env.FS)
		}
		if err == nil {
			err = write(s.env.FS, name, offset, data)
		}
		if err == nil {
			noteSize(s.env.FS, name, offset+size)
		}
	}, func() {
		s.writing = nil
		switch {
		case errors.Is(err, disk.ErrFull):
			s.fullTill = s.env.Elapsed() + retryFull
			s.env.Log.Error("the disk is full, so nothing is signed that would have to be kept for the archive", "file", name)
			done(false)
		case disk.IsMediaError(err) && offset > 0: // its last block cannot be read, and so not added to
			f.open = false
			s.append(round, records, done)
		case err != nil:
			s.fail(err)
		default:
			f.size, s.bytes, s.rooted = f.size+size, s.bytes+size, true
			done(true)
		}
	})
}

func (s *series) fail(err error) {
	s.env.Fail(fmt.Errorf("keep what the archive lacks in data/%s (repair the disk, then start the node again): %w", Dir, err))
}

func (s *series) openFile(last uint64) *file {
	for _, f := range s.from(last) {
		if f.last == last && f.open {
			return f
		}
	}
	f := &file{name: path.Join(Dir, fmt.Sprintf("%020d.%s.%d", last, s.name, s.made+1)), last: last, number: s.made + 1, open: true}
	s.add(f)
	return f
}

func makeDir(files disk.FS) error {
	if err := errors.Join(files.MkdirAll(Dir), files.MkdirAll(SizesDir)); err != nil {
		return err
	}
	return files.SyncDir(".")
}

func write(files disk.FS, name string, offset int64, data []byte) error {
	open := files.Open
	if offset == 0 {
		open = files.Create
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil && size < offset { // these records would count as kept, though no reader could reach them, or their slice's earlier steps
		err = fmt.Errorf("%s: %w", name, errShort(size, offset))
	}
	if err == nil {
		_, err = f.WriteAt(data, offset)
	}
	if err == nil {
		err = f.Sync()
	}
	f.DropCache()
	err = errors.Join(err, f.Close())
	if err != nil || offset > 0 {
		return err
	}
	return files.SyncDir(Dir)
}

// release deletes the files that hold nothing after a round. One that comes
// back after a loss of power is deleted again.
func (s *series) release(round uint64) {
	var old []*file
	for _, f := range s.files {
		if f.last > round || f == s.writing || s.removing {
			break
		}
		f.open, old = false, append(old, f)
	}
	if len(old) == 0 {
		return
	}
	removed := map[*file]bool{}
	var err error
	s.removing = true
	s.env.Go(func() {
		if err = forgetSizes(s.env.FS, old); err != nil {
			return
		}
		for _, f := range old {
			err = s.env.FS.Remove(f.name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return
			}
			removed[f], err = true, nil
		}
	}, func() {
		s.removing = false
		s.files = slices.DeleteFunc(s.files, func(f *file) bool { return removed[f] })
		for f := range removed {
			s.bytes -= f.size - f.gone
		}
		if err != nil && !errors.Is(err, disk.ErrFull) {
			s.fail(err)
		}
	})
}

// scan is for a job. It calls visit with the offset of each record of a file, until that
// fails. A file that has been deleted is empty, and one that is torn or damaged ends early.
func scan(files disk.FS, name string, visit func(f disk.File, offset int64) (next int64, err error)) error {
	f, err := files.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	for offset := int64(0); err == nil; {
		offset, err = visit(f, offset)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, disk.ErrCorrupt) {
		return nil
	}
	return fmt.Errorf("read %s: %w", name, err)
}
