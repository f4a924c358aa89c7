package wal

import (
	"errors"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// buffered reads at any offset, as disk.Frozen does.
type buffered struct{ *disk.Mem }

func (b buffered) OpenDirect(name string) (disk.File, error) { return b.Open(name) }

func damageIn(t *testing.T, mem *disk.Mem) (found []error) {
	_, _, err := Inspect(buffered{mem.Clone()}, func(_ string, problem error) { found = append(found, problem) })
	must(t, err)
	return found
}

func TestDamageToALastBatchThatWasSyncedCostsOnlyItsEntry(t *testing.T) {
	for name, spoil := range map[string]func(*disk.Mem, *record){
		"zeroed header": func(mem *disk.Mem, r *record) { zeroHeader(t, mem, r) },
		"flipped data":  func(mem *disk.Mem, r *record) { must(t, mem.FlipBit(r.segment.name, (r.offset+dataOffset)*8)) },
	} {
		for _, index := range []uint64{2, 3, 4, 5} {
			mem := disk.NewMem()
			l, err := Open(mem, Options{SegmentBytes: 1 << 20})
			must(t, err)
			appendEntries(l, 1, 1)
			must(t, settle(l))
			appendEntries(l, 1, 4)
			must(t, settle(l))
			want, r := positions(t, l), l.record(index)
			spoil(mem, r)
			if len(damageIn(t, mem)) == 0 {
				t.Errorf("%s of entry %d: Inspect finds nothing", name, index)
			}
			l = open(t, mem, 1)
			appendEntries(l, 1, 1) // before it is mended, and after another start
			must(t, settle(l))
			l = open(t, mem, 2)
			if _, err := l.Read(index-1, math.MaxUint64, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(r.Position, entryAt(1, index).Data) {
				t.Errorf("%s of entry %d: it gave %v, and the log ends at %v", name, index, err, l.Last())
				continue
			}
			must(t, settle(l))
			if got := positions(t, open(t, mem, 3)); !slices.Equal(got, append(want, entryAt(1, 6).Position)) || len(damageIn(t, mem)) > 0 {
				t.Errorf("%s of entry %d: once it is mended, the log has %v", name, index, got)
			}
		}
	}
}

func TestInspectNamesALogThatHasLostItsNewestSegment(t *testing.T) {
	mem := disk.NewMem()
	l := trimmedLog(t, mem)
	must(t, mem.Remove(l.record(l.Last().Index).segment.name))
	if len(damageIn(t, mem)) == 0 {
		t.Fatal("it finds nothing")
	}
}

func TestTheNextSyncMendsABadSectorUnderTheNote(t *testing.T) {
	mem := disk.NewMem()
	l := open(t, mem, 1)
	appendEntries(l, 1, 1)
	must(t, settle(l))
	must(t, mem.SpoilSector(syncedFile, 0))
	l = open(t, mem, 2)
	appendEntries(l, 1, 1)
	must(t, settle(l))
	if l = open(t, mem, 3); l.found == nil || l.found.Position != l.Last() {
		t.Fatalf("the note is %v, and the log ends at %v", l.found, l.Last())
	}
}
