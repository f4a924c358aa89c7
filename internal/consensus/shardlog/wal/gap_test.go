package wal

import (
	"errors"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

func zeroHeader(t *testing.T, mem *disk.Mem, r *record) {
	f, err := mem.Open(r.segment.name)
	must(t, err)
	_, err = f.WriteAt(make([]byte, 512), r.offset)
	must(t, err)
}

func TestAZeroedHeaderInAnyBatchButTheLastCostsOneEntry(t *testing.T) {
	clean := disk.NewMem()
	whole := open(t, clean, 0)
	for range 12 {
		appendEntries(whole, 1, 4)
		must(t, settle(whole))
	}
	if len(whole.segments) < 3 {
		t.Fatalf("it has only %d segments", len(whole.segments))
	}
	for _, r := range whole.records[:len(whole.records)-4] {
		mem := clean.Clone()
		zeroHeader(t, mem, r)
		l := open(t, mem, 1)
		if _, err := l.Read(r.Index-1, math.MaxUint64, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(1, r.Index).Data) {
			t.Errorf("entry %d gave %v, and the log ends at %v", r.Index, err, l.Last())
			continue
		}
		must(t, settle(l))
		if got := positions(t, open(t, mem, 2)); !slices.Equal(got, positions(t, whole)) {
			t.Errorf("once entry %d is mended, the log has %v", r.Index, got)
		}
	}
}

func TestATornBatchStaysCutOnceTheLogHasGoneOn(t *testing.T) {
	mem := disk.NewMem()
	l := open(t, mem, 0)
	appendEntries(l, 1, 3)
	must(t, settle(l))
	zeroHeader(t, mem, l.record(2))
	must(t, mem.Remove(syncedFile)) // a batch that tore was never noted
	must(t, mem.Remove(copiesFile)) // and its copy tore too
	l = open(t, mem, 1)
	appendEntries(l, 2, 1)
	must(t, settle(l))
	if got := positions(t, open(t, mem, 2)); !slices.Equal(got, positions(t, l)) || l.Last().Index != 2 {
		t.Fatalf("got %v, want %v", got, positions(t, l))
	}
}

// The new term's first entry opens a segment or not, and replaces a stale tail or not.
func TestAZeroedHeaderOfATermsFirstEntryCostsOneEntry(t *testing.T) {
	for _, reopen := range []bool{false, true} {
		for _, first := range []uint64{3, 5} {
			mem := disk.NewMem()
			l := open(t, mem, 0)
			appendEntries(l, 1, 4)
			must(t, settle(l))
			if reopen {
				l = open(t, mem, 1)
			}
			l.Append(entryAt(2, first))
			must(t, settle(l))
			appendEntries(l, 2, 3)
			must(t, settle(l))
			want, r := positions(t, l), l.record(first)
			zeroHeader(t, mem, r)
			l = open(t, mem, 2)
			if _, err := l.Read(first-1, first, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(2, first).Data) {
				t.Fatalf("entry %d gave %v, and the log ends at %v", first, err, l.Last())
			}
			must(t, settle(l))
			if got := positions(t, open(t, mem, 3)); !slices.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
}
