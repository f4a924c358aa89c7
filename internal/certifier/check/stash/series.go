package stash

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// A file is named for the last round that it may have records of, its kind, its shard and the time.
	// So it is deleted without being read.
	fileName                 = "%020d.%s.%d.%d"
	witnessKind, receiptKind = "witnesses", "receipts"
	// A file ends after so many rounds or bytes.
	fileSpan, fileBytes = 8, 64 << 20

	retryAfter = time.Second
)

// series is the files of one kind for one shard. One write is under way at a time, and takes all that waits.
type series struct {
	stash *Stash
	kind  string
	shard uint16
	files []*file

	bytes, memory int64 // with the queue's
	unwritten     int64

	queue    []record
	waiting  []func() // for the queue
	deposits []uint64 // the latest that have been added
	reached  uint64   // the highest log index of their receipts

	writing      bool
	writingSince time.Duration
	failing      bool // the last write failed, and is to be tried again
}

type file struct {
	name         string
	last         uint64 // round
	size, memory int64
	open         bool   // this process made it, and may add to it
	tail         []byte // then, what it has in its last block, which the next write begins with
	busy         bool   // a job is reading or writing it
	synced       bool   // all that is known of it is on the disk

	parts    []carry.Part
	receipts []wire.EntryReceipts
}

// record is something to be stored.
type record struct {
	round        uint64
	size, memory int64 // the size is near enough for the limits
	// write runs in a job. It appends to data, which will lie in a file from an offset on.
	// The function that it returns makes the record known, once that is synced.
	write func(data []byte, name string, offset int64) ([]byte, func(*file))
}

func (s *series) add(r record) {
	s.queue = append(s.queue, r)
	s.bytes, s.memory, s.unwritten = s.bytes+r.size, s.memory+r.memory, s.unwritten+r.size
}

// sync calls done once all that has been added is on the disk.
func (s *series) sync(done func()) {
	s.waiting = append(s.waiting, done)
	s.flush()
}

// flush starts a write, unless one is under way or has just failed. The next then follows it.
func (s *series) flush() {
	if !s.writing && !s.failing {
		s.write()
	}
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *series) write() {
	env, taken, waiting := s.stash.env, s.queue, s.waiting
	s.queue, s.waiting = nil, nil
	if len(taken) == 0 {
		callAll(waiting)
		return
	}
	var round uint64
	var size, memory, written int64
	for _, r := range taken {
		round, size, memory = max(round, r.round), size+r.size, memory+r.memory
	}
	f, notes := s.openFile(round), make([]func(*file), len(taken))
	name, tail, offset, isNew := f.name, f.tail, f.size-int64(len(f.tail)), f.size == 0
	var err error
	s.writing, s.writingSince, f.busy = true, env.Elapsed(), true
	env.Go(func() {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		if room := int(size) + 2*disk.Align; len(*buffer) < room {
			*buffer = disk.AlignedBuffer(room + room/4)
		}
		data := append((*buffer)[:0], tail...)
		for i, r := range taken {
			data, notes[i] = r.write(data, name, offset)
		}
		written, tail = int64(len(data)-len(tail)), slices.Clone(data[len(data)&^(disk.Align-1):])
		err = writeBlocks(env.FS, name, isNew, offset, disk.WholeBlocks(data))
	}, func() {
		if s.writing, f.busy = false, false; err != nil {
			s.queue, s.waiting = append(taken, s.queue...), append(waiting, s.waiting...)
			s.failed(f, err)
			return
		}
		for _, note := range notes {
			note(f)
		}
		f.size, f.memory, f.tail = f.size+written, f.memory+memory, tail
		s.failing, s.bytes, s.unwritten = false, s.bytes-size+written, s.unwritten-size
		writtenBytes.Add(float64(written))
		callAll(waiting)
		if len(s.waiting) > 0 || s.unwritten >= earlyBytes {
			s.flush()
		}
	})
}

func callAll(waiting []func()) {
	for _, f := range waiting {
		f()
	}
}

func (s *series) failed(f *file, err error) {
	env := s.stash.env
	if errors.Is(err, disk.ErrSyncFailed) {
		env.Fail(fmt.Errorf("save what proves a stopped shard's spends, in data/%s: %w", Dir, err))
		return
	}
	if !s.failing {
		env.Log.Error("cannot save what proves a stopped shard's spends, so this seat attests none of that shard's", "file", f.name, "error", err)
	}
	s.failing, f.open = true, f.size == 0 // otherwise its end may be torn
	env.After(retryAfter, s.write)
}

// openFile goes by the records' rounds too, as a seat that is behind must not delete newer evidence as it catches up.
func (s *series) openFile(round uint64) *file {
	if n := len(s.files); n > 0 {
		if f := s.files[n-1]; f.open && f.last >= round && f.size < fileBytes {
			return f
		}
	}
	last := max(round, s.stash.certified) + fileSpan - 1
	name := fmt.Sprintf(fileName, last, s.kind, s.shard, s.stash.stamp())
	s.files = append(s.files, &file{name: path.Join(Dir, name), last: last, open: true, synced: true})
	return s.files[len(s.files)-1]
}

// writeBlocks is a job. It bypasses the kernel's cache, which took most of a write's time, for bytes that are seldom read.
// So a file ends with zeros, at which a reader stops. One that is shorter than a block is written from its start, but is not new.
func writeBlocks(files disk.FS, name string, isNew bool, offset int64, data []byte) error {
	open := files.OpenDirect
	if isNew {
		if err := files.MkdirAll(Dir); err != nil {
			return err
		}
		open = files.CreateDirect
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, offset); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil && isNew {
		err = files.SyncDir(Dir)
	}
	return err
}

func (s *series) writingFor() time.Duration {
	if !s.writing {
		return 0
	}
	return s.stash.env.Elapsed() - s.writingSince
}

func (s *series) drop(unwanted func(*file) bool) {
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		gone := unwanted(f)
		if gone {
			s.bytes, s.memory = s.bytes-f.size, s.memory-f.memory
		}
		return gone
	})
}
