package wal

import (
	"slices"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

type readCounter struct {
	disk.FS
	reads *atomic.Int64
}

type countedReads struct {
	disk.File
	reads *atomic.Int64
}

func (c readCounter) OpenDirect(name string) (disk.File, error) {
	file, err := c.FS.OpenDirect(name)
	return countedReads{file, c.reads}, err
}

func (c countedReads) ReadAt(p []byte, at int64) (int, error) {
	c.reads.Add(1)
	return c.File.ReadAt(p, at)
}

func TestALogThatWasReadEarlyOpensTheSameWithFewerReads(t *testing.T) {
	fs, early := disk.NewMem(), new(Early)
	l := open(t, fs, 1)
	write := func(term uint64, entries int) {
		for range entries {
			appendEntries(l, term, 1)
			must(t, settle(l))
		}
	}
	write(1, 60)
	early.Follow(t.Context(), fs, ".")
	// Some of what it has read is then trimmed and its files reused, and some is replaced.
	base, _ := l.At(10)
	l.Rebase(base)
	l.Append(entryAt(2, 40))
	write(2, 10)
	want := positions(t, l)
	must(t, l.Close())

	var reads [2]atomic.Int64
	for i, e := range []*Early{early, nil} {
		l, err := Open(readCounter{fs, &reads[i]}, Options{Early: e})
		must(t, err)
		if got := positions(t, l); !slices.Equal(got, want) {
			t.Fatalf("it has %v, want %v", got, want)
		}
		must(t, l.Close())
	}
	if with, without := reads[0].Load(), reads[1].Load(); with+40 > without {
		t.Errorf("it took %d reads, and %d with none early", with, without)
	}
}
