package stash

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/sys/disk"
)

// found is a file that an earlier run has left. Its series is nil if that was an earlier release.
type found struct {
	*file
	in *series
}

func (s *Stash) findFiles() (all []found) {
	names, err := s.env.FS.List(Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.env.Log.Warn("cannot list what proves a stopped shard's spends", "error", err)
	}
	for _, name := range names {
		f := found{file: &file{name: path.Join(Dir, name), busy: true}}
		var kind string
		var shard uint16
		var stamp int64
		_, _ = fmt.Sscanf(strings.ReplaceAll(name, ".", " "), "%d %s %d %d", &f.last, &kind, &shard, &stamp) // a stray file counts as old
		switch s.stamped = max(s.stamped, stamp); kind {
		case witnessKind:
			f.in = &s.shard(shard).witnesses
		case receiptKind:
			f.in = &s.shard(shard).receipts
		}
		if f.in != nil {
			f.in.files = append(f.in.files, f.file)
		} else {
			s.strays = append(s.strays, f.file)
		}
		all = append(all, f)
	}
	return all
}

// stamp tells a new file from all others, whatever the clock does.
func (s *Stash) stamp() int64 {
	s.stamped = max(s.stamped+1, s.env.Now().UnixNano())
	return s.stamped
}

// load reads files one at a time. A killed process may have left any unsynced, so a seat answers only for what it has
// written since it started, and for the files with planned slices, which it syncs here.
func (s *Stash) load(files []found) {
	if len(files) == 0 {
		waiting := s.waiting
		s.loaded, s.waiting = true, nil
		callAll(waiting)
		return
	}
	f, next := files[0], func() { s.load(files[1:]) }
	if f.in == nil {
		s.convert(f.file, next)
		return
	}
	find, read := findPart, &file{name: f.name}
	if f.in.kind == receiptKind {
		find = findReceipts
	}
	var err error
	s.env.Go(func() {
		err = scan(s.env.FS, read, find)
		planned := slices.ContainsFunc(read.parts, func(p carry.Part) bool { return p.Slice.Planned() })
		read.synced = planned && disk.MakeDurable(s.env.FS, f.name) == nil
	}, func() {
		s.noteUnread(f.name, err)
		f.synced = read.synced
		f.busy, f.size, f.memory, f.parts, f.receipts = false, read.size, read.memory, slices.Clip(read.parts), read.receipts
		f.in.bytes, f.in.memory = f.in.bytes+f.size, f.in.memory+f.memory
		next()
	})
}

func (s *Stash) noteUnread(name string, err error) {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		s.env.Log.Warn("cannot read all that proves a stopped shard's spends; a power cut can cause this", "file", name, "error", err)
	}
}

// scan is a job. It finds all that lies before any damage.
func scan(files disk.FS, into *file, find func(disk.FS, disk.File, int64, *file) (int64, error)) error {
	f, err := files.Open(into.name)
	if err != nil {
		return err
	}
	defer f.Close()
	defer f.DropCache()
	into.size, err = f.Size()
	for offset := int64(0); err == nil && offset < into.size; {
		offset, err = find(files, f, offset, into)
	}
	return err
}
