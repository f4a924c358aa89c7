package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// harms are what may befall a record once it has been synced.
var harms = map[string]func(*testing.T, *disk.Mem, *record){
	"zeroed header": func(t *testing.T, mem *disk.Mem, r *record) { zeroHeader(t, mem, r) },
	"flipped data": func(t *testing.T, mem *disk.Mem, r *record) {
		must(t, mem.FlipBit(r.segment.name, (r.offset+dataOffset)*8))
	},
	"zeros from there on": func(t *testing.T, mem *disk.Mem, r *record) {
		f, err := mem.Open(r.segment.name)
		must(t, err)
		must(t, f.Truncate(r.offset))
		must(t, f.Preallocate(r.segment.size))
	},
	"cut short": func(t *testing.T, mem *disk.Mem, r *record) {
		f, err := mem.Open(r.segment.name)
		must(t, err)
		must(t, f.Truncate(r.offset))
	},
}

// twoBatches returns a log of entry 1, and then entries 2 to 5.
func twoBatches(t *testing.T, mem *disk.Mem) *Log {
	l, err := Open(mem, Options{SegmentBytes: 1 << 20})
	must(t, err)
	for _, entries := range []int{1, 4} {
		appendEntries(l, 1, entries)
		must(t, settle(l))
	}
	return l
}

func TestDamageToTheLastBatchAfterAPowerCutIsNotTakenForATear(t *testing.T) {
	for name, harm := range harms {
		for index := uint64(2); index <= 5; index++ {
			mem := disk.NewMem()
			l := twoBatches(t, mem)
			want := positions(t, l)
			mem.Crash(nil)
			harm(t, mem, l.record(index))
			if _, last, err := Inspect(buffered{mem.Clone()}, func(_ string, problem error) { t.Error(problem) }); last != 5 || err != nil {
				t.Errorf("%s, at entry %d: Inspect ends at %d: %v", name, index, last, err)
			}
			for start := range byte(2) {
				if got := positions(t, open(t, mem, start)); !slices.Equal(got, want) {
					t.Fatalf("%s, at entry %d: the log has %v, and had acknowledged %v", name, index, got, want)
				}
				mem.Crash(nil)
			}
		}
	}
}

// The power fails at each step of the next batch, which must not have cost the evidence of the one before.
func TestATornBatchLeavesTheCopyOfTheOneBefore(t *testing.T) {
	for seed := range uint64(200) {
		mem, rng := disk.NewMem(), rand.New(rand.NewPCG(seed, 0))
		l := twoBatches(t, mem)
		want, harmed := positions(t, l), l.record(2+rng.Uint64N(4))
		appendEntries(l, 1, 3)
		jobs := []*Job{l.Flush(), l.Flush()}
		mem.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpSync {
				mem.SetHook(nil)
				mem.Crash(rng)
			}
			return nil
		})
		jobs[seed%2].Run()
		harms["zeroed header"](t, mem, harmed)
		l = open(t, mem, 1)
		if _, err := l.Read(harmed.Index-1, harmed.Index, 0); err != nil { // the note had reached the disk
			l.Mend(harmed.Position, entryAt(1, harmed.Index).Data)
			must(t, settle(l))
		}
		if got := positions(t, l); len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
			t.Fatalf("seed %d: the log has %v", seed, got)
		}
	}
}

func TestABatchIsNotSyncedUntilItsCopyIs(t *testing.T) {
	for first := range 2 {
		l := twoBatches(t, disk.NewMem())
		appendEntries(l, 1, 1)
		jobs := []*Job{l.Flush(), l.Flush()} // both are on offer at once, so neither sync waits for the other
		for i, job := range []*Job{jobs[first], jobs[1-first]} {
			job.Run()
			must(t, job.Done())
			if synced := l.Synced() == l.Changes(); synced != (i == 1) {
				t.Fatalf("after %d jobs, synced is %v", i+1, synced)
			}
		}
	}
}

// An earlier release's log has no copies. Nor has a batch whose own was torn, and a start may acknowledge it.
func TestAStartNotesWhatItKeeps(t *testing.T) {
	for name, harm := range harms {
		mem := disk.NewMem()
		l := twoBatches(t, mem)
		mem.Crash(nil)
		must(t, mem.Remove(copiesFile))
		if got := open(t, mem, 1).Last(); got != l.Last() {
			t.Fatalf("with no copies, the log ends at %v", got)
		}
		mem.Crash(nil)
		if harm(t, mem, l.record(5)); len(damageIn(t, mem)) == 0 {
			t.Errorf("%s: Inspect takes it for a torn write", name)
		}
	}
}
