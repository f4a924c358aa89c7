package wal

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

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
	want, last, mended := positions(t, l), l.record(l.Last().Index), 0
	for _, name := range clean.Files() {
		for at := int64(0); ; at += disk.Align {
			mem := clean.Clone()
			if mem.SpoilSector(name, at) != nil {
				break
			}
			if name == last.segment.name && at >= last.offset && at < last.offset+last.stored() {
				continue
			}
			l := open(t, disk.Guard(mem, slog.New(slog.DiscardHandler)), 1)
			_, _ = l.Read(l.Base().Index, math.MaxUint64, math.MaxInt64)
			if p, ok := l.Damaged(); ok {
				if !l.Mend(p, entryAt(p.Term, p.Index).Data) {
					t.Fatalf("%s at %d: Mend refused entry %v", name, at, p)
				}
				must(t, settle(l))
				mem.Crash(nil)
				l, mended = open(t, mem, 2), mended+1
			}
			if got := positions(t, l); !slices.Equal(got, want) || l.Term() != 4 {
				t.Fatalf("%s at %d: got %v in term %d, want %v", name, at, got, l.Term(), want)
			}
		}
	}
	if mended < len(want)-2 {
		t.Fatalf("only %d of %d entries were hit", mended, len(want))
	}
}
