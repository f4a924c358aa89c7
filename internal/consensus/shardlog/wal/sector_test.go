package wal

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func guard(fs disk.FS) disk.FS { return disk.Guard(fs, slog.New(slog.DiscardHandler)) }

// The last entry is spared, since its loss cannot be told from a torn write.
func TestABadSectorAnywhereCostsOneEntryWhichAPeerMends(t *testing.T) {
	clean := disk.NewMem()
	l := open(t, clean, 0)
	for term := range uint64(4) {
		appendEntries(l, 1+term, 4)
		must(t, settle(l))
	}
	l.Mark(12)
	l.Trim(5, 0, 0)
	appendEntries(l, 4, 1)
	must(t, settle(l))
	all, last, mended := positions(t, l), l.record(l.Last().Index), 0
	for _, name := range clean.Files() {
		for at := int64(0); ; at += disk.Align {
			mem := clean.Clone()
			if mem.SpoilSector(name, at) != nil {
				break
			}
			if name == last.segment.name && at >= last.offset && at < last.offset+last.stored() {
				continue
			}
			l := open(t, guard(mem), 1)
			_, _ = l.Read(l.Base().Index, math.MaxUint64, math.MaxInt64)
			if p, ok := l.Damaged(); ok {
				if !l.Mend(p, entryAt(p.Term, p.Index).Data) {
					t.Fatalf("%s at %d: Mend refused entry %v", name, at, p)
				}
				must(t, settle(l))
				mem.Crash(nil)
				l, mended = open(t, mem, 2), mended+1
			}
			if got := positions(t, l); !slices.Equal(got, all) || l.Term() != 4 {
				t.Fatalf("%s at %d: got %v in term %d, want %v", name, at, got, l.Term(), all)
			}
		}
	}
	if mended < len(all)-2 {
		t.Fatalf("only %d of %d entries were hit", mended, len(all))
	}
}

// The entries that replaced a stale tail are lost, and the last of them is unreadable. It
// has the index after that tail's end, and yet does not follow it.
func TestAnUnreadableHeaderNeverJoinsANewTermToAStaleTail(t *testing.T) {
	mem := disk.NewMem()
	l := open(t, mem, 0)
	appendEntries(l, 1, 5)
	must(t, settle(l))
	l = open(t, mem, 1)
	l.Append(entryAt(2, 5))
	must(t, settle(l))
	l = open(t, mem, 2)
	appendEntries(l, 2, 3)
	must(t, settle(l))
	lost, unread := l.record(5), l.record(6)
	must(t, store(lost.segment.file, disk.AlignedBuffer(disk.Align), lost.offset))
	must(t, mem.SpoilSector(unread.segment.name, unread.offset))
	if l = open(t, guard(mem), 3); l.Last() != (proof.Position{Term: 1, Index: 5}) {
		t.Fatalf("entry 5 is of term 1: %v, and the log ends at %v", l.Contains(proof.Position{Term: 1, Index: 5}), l.Last())
	}
}

func TestAnEntryThatIsUnreadableThroughoutCostsNoOther(t *testing.T) {
	mem := disk.NewMem()
	l := open(t, mem, 0)
	for range 8 {
		appendEntries(l, 1, 1)
		must(t, settle(l))
	}
	want, r := positions(t, l), l.record(4) // of three blocks
	for at := r.offset; at < r.offset+r.stored(); at += disk.Align {
		must(t, mem.SpoilSector(r.segment.name, at))
	}
	l = open(t, guard(mem), 1)
	if _, err := l.Read(3, 4, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(1, 4).Data) {
		t.Fatalf("the log ends at %v, and the entry gave %v", l.Last(), err)
	}
	must(t, settle(l))
	mem.Crash(nil)
	if got := positions(t, open(t, mem, 2)); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestAZeroedHeaderAtTheEndOfASegmentCostsOneEntry(t *testing.T) {
	mem := disk.NewMem()
	l := open(t, mem, 0)
	appendEntries(l, 1, 4)
	must(t, settle(l))
	l = open(t, mem, 1) // which starts a segment
	appendEntries(l, 1, 3)
	must(t, settle(l))
	want, r := positions(t, l), l.record(4)
	must(t, store(r.segment.file, disk.AlignedBuffer(disk.Align), r.offset))
	l = open(t, guard(mem), 2)
	if _, err := l.Read(3, 4, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(1, 4).Data) {
		t.Fatalf("the log ends at %v, and the entry gave %v", l.Last(), err)
	}
	must(t, settle(l))
	mem.Crash(nil)
	if got := positions(t, open(t, mem, 3)); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
