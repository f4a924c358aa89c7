package wal

import (
	"errors"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// trimmedLog has entries of one term, each in a batch of its own.
func trimmedLog(t *testing.T, mem *disk.Mem) *Log {
	l := open(t, mem, 0)
	for range 30 {
		appendEntries(l, 1, 1)
		must(t, settle(l))
	}
	l.Mark(20)
	l.Trim(12, 0, 0)
	must(t, settle(l))
	if l.Base().Index == 0 {
		t.Fatal("it was not trimmed")
	}
	return l
}

func TestAZeroedHeaderBeforeALaterBatchCostsOnlyItsEntry(t *testing.T) {
	clean := disk.NewMem()
	whole, tried := trimmedLog(t, clean), 0
	for _, r := range whole.records {
		if next := whole.record(r.Index + 1); next == nil || next.segment != r.segment {
			continue
		}
		mem := clean.Clone()
		f, err := mem.Open(r.segment.name)
		must(t, err)
		_, err = f.WriteAt(make([]byte, 512), r.offset)
		must(t, err)
		l := open(t, mem, 1)
		if _, err := l.Read(r.Index-1, math.MaxUint64, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(1, r.Index).Data) {
			t.Fatalf("entry %d gave %v, and the log ends at %v", r.Index, err, l.Last())
		}
		if tried++; !slices.Equal(positions(t, l), positions(t, whole)) {
			t.Fatalf("without entry %d, the log ends at %v", r.Index, l.Last())
		}
	}
	if tried < 5 {
		t.Fatalf("only %d entries were tried", tried)
	}
}

func TestAnOverwrittenSlotOfTheStateDoesNotCostTheLog(t *testing.T) {
	clean := disk.NewMem()
	whole := trimmedLog(t, clean)
	whole.RaiseTerm(2) // so that both slots have the base
	must(t, settle(whole))
	for slot := range int64(2) {
		mem := clean.Clone()
		f, err := mem.Open(stateFile)
		must(t, err)
		_, err = f.WriteAt(make([]byte, 2*disk.Align), slot*2*disk.Align)
		must(t, err)
		if l := open(t, mem, 1); l.LostState() != nil || l.Term() != 2 || !slices.Equal(positions(t, l), positions(t, whole)) {
			t.Fatalf("without slot %d, the log runs from %v to %v: %v", slot, l.Base(), l.Last(), l.LostState())
		}
	}
}

func TestASegmentThatCannotBeReadIsNotReused(t *testing.T) {
	mem := disk.NewMem()
	whole := open(t, mem, 0)
	appendEntries(whole, 1, 1)
	must(t, settle(whole))
	want, first := positions(t, whole), whole.records[0].segment.name
	must(t, mem.Remove(whole.spare.name)) // which would be reused first
	mem.FailReads(func(name string, offset int64) bool { return name == first && offset == 0 })
	l := open(t, guard(mem), 1)
	must(t, settle(l))
	mem.FailReads(nil)
	if got := positions(t, open(t, mem, 2)); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
