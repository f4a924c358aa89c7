package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// dataOffset is that of a record with links.
const dataOffset = 2 * (headerSlot + 64)

func open(t testing.TB, fs disk.FS, seed byte) *Log {
	t.Helper()
	l, err := Open(fs, Options{SegmentBytes: 6 * disk.Align, CacheBytes: 2 * disk.Align, Seed: [32]byte{seed}})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// entryAt gives each position data of its own, of up to three blocks.
func entryAt(term, index uint64) Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "(%3d,%3d)", term, index), []int{1, 0, 500, 3, 1000}[index%5])
	return Entry{Position: proof.Position{Term: term, Index: index}, Data: data, Sum: disk.Checksum(0, data)}
}

func appendEntries(l *Log, term uint64, n int) {
	for range n {
		l.Append(entryAt(term, l.Last().Index+1).LinkedTo(l.Link(l.Last().Index)))
	}
}

// settle runs jobs until there are none. Tidying goes first, as the order that can do harm.
func settle(l *Log) error {
	for {
		job := l.Tidy()
		if job == nil {
			job = l.Flush()
		}
		if job == nil {
			return nil
		}
		job.Run()
		if err := job.Done(); err != nil {
			return err
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// positions lists the base and every entry, having checked each one's data.
func positions(t testing.TB, l *Log) []proof.Position {
	t.Helper()
	all := []proof.Position{l.Base()}
	for after := l.Base().Index; after < l.Last().Index; after++ {
		entries, err := l.Read(after, math.MaxUint64, 0)
		must(t, err)
		if e := entries[0]; e.Index != after+1 || !bytes.Equal(e.Data, entryAt(e.Term, e.Index).Data) {
			t.Fatalf("entry %v has the wrong data", e.Position)
		}
		all = append(all, entries[0].Position)
	}
	return all
}

// history is a life of appends, replaced tails, trims and restores. It notes
// which position follows which, and what has been promised to be durable.
type history struct {
	rng      *rand.Rand
	term     uint64
	parent   map[proof.Position]proof.Position
	marked   map[proof.Position]bool
	promised proof.Position // synced, and not since replaced
	termKept uint64
	trimmed  uint64 // the highest base asked for
}

func newHistory(seed uint64) *history {
	return &history{rng: rand.New(rand.NewPCG(seed, 1)), parent: map[proof.Position]proof.Position{}, marked: map[proof.Position]bool{{}: true}}
}

func (h *history) live(l *Log, steps int) error {
	h.term++
	for range steps {
		last := l.Last()
		switch h.rng.IntN(8) {
		case 0: // a new leader replaces the unmarked tail
			h.term++
			last, _ = l.At(l.Marked().Index + h.rng.Uint64N(last.Index-l.Marked().Index+1))
			if last.Index < h.promised.Index {
				h.promised = last
			}
		case 1, 2:
			for l.Mark(last.Index); !h.marked[last]; last = h.parent[last] {
				h.marked[last] = true
			}
			last = l.Last()
			l.Trim(last.Index, 4*disk.Align, 100)
		case 3:
			if h.rng.IntN(3) == 0 { // a tree is copied from a peer
				h.term++
				last = proof.Position{Term: h.term, Index: last.Index + h.rng.Uint64N(3) + 1}
				h.marked[last] = true
				l.Rebase(last)
			}
		}
		h.trimmed = max(h.trimmed, l.Base().Index)
		for range 1 + h.rng.IntN(3) {
			e := entryAt(h.term, last.Index+1)
			h.parent[e.Position], last = last, e.Position
			l.Append(e)
		}
		if err := settle(l); err != nil {
			return err
		}
		h.promised, h.termKept = l.Last(), l.Term()
	}
	return nil
}

func (h *history) check(t *testing.T, l *Log) {
	t.Helper()
	all := positions(t, l)
	for i, p := range all[1:] {
		if h.parent[p] != all[i] {
			t.Fatalf("%v follows %v, which it never did", p, all[i])
		}
	}
	if !l.Contains(h.promised) && h.promised.Index >= l.Base().Index || l.Base().Index > h.trimmed || l.Term() < h.termKept || !h.marked[l.Marked()] {
		t.Fatalf("promised %v in term %d; found %v in term %d, marked to %v", h.promised, h.termKept, all, l.Term(), l.Marked())
	}
}

// TestCrashAtEveryWrite stops the log at each change to the disk in turn, in
// each way, then recovers, carries on and loses power once more.
func TestCrashAtEveryWrite(t *testing.T) {
	for seed := range uint64(4) {
		for _, failure := range []error{disk.ErrInjected, disk.ErrAfterEffect} {
			for _, powerLoss := range []bool{true, false} {
				for nth := 0; crashAt(t, seed, nth, failure, powerLoss); nth++ {
				}
			}
		}
	}
}

func crashAt(t *testing.T, seed uint64, nth int, failure error, powerLoss bool) (reached bool) {
	defer func() {
		if t.Failed() {
			t.Logf("seed %d, change %d, %v, power loss %v", seed, nth, failure, powerLoss)
		}
	}()
	fs, h, rng := disk.NewMem(), newHistory(seed), rand.New(rand.NewPCG(seed, uint64(nth)))
	l := open(t, fs, 0)
	for life := range byte(2) {
		left := nth
		if life > 0 {
			left = rng.IntN(12)
		}
		fs.SetHook(func(op disk.Op, _ string) error {
			if op.Mutates() {
				left--
				if left == -1 {
					return failure
				}
			}
			return nil
		})
		if h.live(l, 25) == nil {
			return false
		}
		fs.SetHook(nil)
		if powerLoss {
			fs.Crash(rng)
		} else {
			fs.Kill()
		}
		l = open(t, fs, life+1)
		h.check(t, l)
		h.promised = l.Last() // a replica acknowledges whatever it recovers
	}
	fs.Crash(nil)
	h.check(t, open(t, fs, 3))
	return true
}

func TestAFullDiskAtEveryWrite(t *testing.T) {
	for nth := 0; ; nth++ {
		fs, h, left := disk.NewMem(), newHistory(1), nth
		l := open(t, fs, 0)
		fs.SetHook(func(op disk.Op, _ string) error {
			left--
			if left == -1 {
				fs.SetFull(true)
			}
			return nil
		})
		if err := h.live(l, 25); left >= 0 {
			return
		} else if err != nil && !errors.Is(err, disk.ErrFull) {
			t.Fatalf("operation %d: %v", nth, err)
		}
		fs.SetHook(nil)
		fs.SetFull(false)
		must(t, h.live(l, 5))
		fs.Crash(nil)
		h.check(t, open(t, fs, 1))
	}
}

// TestAnyFlippedBit damages each byte of every header, and data and padding at
// intervals. No entry outside the last batch may be lost or wrong after Mend.
func TestAnyFlippedBit(t *testing.T) {
	clean := disk.NewMem()
	l := open(t, clean, 0)
	for range 4 {
		appendEntries(l, 1, 3)
		must(t, settle(l))
	}
	l.Mark(12)
	l.Trim(5, 0, 0)
	l.Append(entryAt(1, 13))
	must(t, settle(l))
	want, mended := positions(t, l), 0
	for _, name := range clean.Files() {
		for at := int64(0); at < 6*disk.Align; at++ {
			if at%disk.Align > dataOffset && at%499 != 0 {
				continue
			}
			fs := clean.Clone()
			if fs.FlipBit(name, at*8+at%8) != nil {
				continue
			}
			l := open(t, fs, 1)
			_, _ = l.Read(l.Base().Index, math.MaxUint64, math.MaxInt64)
			if p, ok := l.Damaged(); ok {
				if l.Mend(p, []byte("not it")) || !l.Mend(p, entryAt(p.Term, p.Index).Data) {
					t.Fatalf("%s byte %d: Mend took the wrong data or refused the right", name, at)
				}
				must(t, settle(l))
				fs.Crash(nil)
				l, mended = open(t, fs, 2), mended+1
			}
			if got := positions(t, l); !slices.Equal(got, want) && !slices.Equal(got, want[:len(want)-1]) {
				t.Fatalf("%s byte %d: got %v, want %v", name, at, got, want)
			}
		}
	}
	if mended == 0 || l.Base().Index == 0 {
		t.Fatal("the test hit no data, or never trimmed")
	}
}

// The lost blocks held the record that replaced a stale tail, and the next, which names it. The
// records in later segments must not be joined on to that tail.
func TestALostBlockLeavesAnOldLogNeverAMixedOne(t *testing.T) {
	fs := disk.NewMem()
	l := open(t, fs, 0)
	appendEntries(l, 1, 15)
	l.Append(entryAt(2, 7))
	for range 13 {
		must(t, settle(l))
		appendEntries(l, 2, 1)
	}
	must(t, settle(l))
	whole, first, second := positions(t, l), l.record(7), l.record(8)
	zeroHeader(t, fs, first)
	l = open(t, fs.Clone(), 1)
	if _, err := l.Read(6, 7, 0); !errors.Is(err, disk.ErrCorrupt) || !l.Mend(first.Position, entryAt(2, 7).Data) || !slices.Equal(positions(t, l), whole) {
		t.Fatalf("with one block lost, the log ends at %v, and the entry gave %v", l.Last(), err)
	}
	zeroHeader(t, fs, second)
	l = open(t, fs, 1)
	if l.Last() != (proof.Position{Term: 1, Index: 15}) {
		t.Fatalf("the log ends at %v", l.Last())
	}
	appendEntries(l, 3, 3)
	must(t, settle(l))
	want := positions(t, l)
	if got := positions(t, open(t, fs, 2)); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestASteadyLogReusesItsFilesAndBoundsItsMemory(t *testing.T) {
	fs := disk.NewMem()
	l := open(t, fs, 0)
	created := 0
	for i := range 600 {
		if i == 100 {
			fs.SetHook(func(op disk.Op, _ string) error {
				if op == disk.OpCreate {
					created++
				}
				return nil
			})
		}
		appendEntries(l, 1, 1)
		l.Mark(l.Last().Index)
		l.Trim(l.Last().Index, 20*disk.Align, 1000)
		must(t, settle(l))
	}
	cached := 0
	for _, r := range l.records {
		cached += len(r.data)
	}
	segments := len(slices.DeleteFunc(fs.Files(), func(name string) bool { return !strings.HasSuffix(name, ".seg") }))
	if created > 2 || segments > 9 || cached > 2*disk.Align {
		t.Fatalf("made %d files, has %d, caches %d bytes", created, segments, cached)
	}
	if _, err := l.Read(0, 1, 0); !errors.Is(err, ErrCompacted) {
		t.Fatalf("reading a trimmed entry: %v", err)
	}
}

func TestAGrowingLogWritesNothingButItsRecords(t *testing.T) {
	const entries = 100
	fs, writes := disk.NewMem(), 0
	l := open(t, fs, 0)
	fs.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpWrite && strings.HasSuffix(name, ".seg") {
			writes++
		}
		return nil
	})
	for range entries {
		appendEntries(l, 1, 1)
		must(t, settle(l))
	}
	size, err := l.spare.file.Size()
	must(t, err)
	if writes != entries || len(l.segments) < 10 || size != l.options.SegmentBytes {
		t.Fatalf("%d entries took %d writes to %d segments, and the next has %d bytes", entries, writes, len(l.segments), size)
	}
}

// TestReadsBesideWrites is for the race detector, on real files.
func TestReadsBesideWrites(t *testing.T) {
	l := open(t, disk.OS(t.TempDir()), 0)
	defer l.Close()
	stop, failed := make(chan struct{}), make(chan error)
	go func() {
		for {
			entries, err := l.Read(l.Base().Index, math.MaxUint64, 1<<16)
			for _, e := range entries {
				if !bytes.Equal(e.Data, entryAt(1, e.Index).Data) {
					err = fmt.Errorf("entry %d is wrong", e.Index)
				}
			}
			if err != nil && !errors.Is(err, ErrCompacted) {
				failed <- err
				return
			}
			select {
			case <-stop:
				close(failed)
				return
			default:
			}
		}
	}()
	for range 100 {
		appendEntries(l, 1, 2)
		l.Mark(l.Last().Index)
		l.Trim(l.Last().Index, 8*disk.Align, 1000)
		must(t, settle(l))
	}
	close(stop)
	must(t, <-failed)
}

func FuzzHeader(f *testing.F) {
	h := header{Position: proof.Position{Term: 2, Index: 9}, previousTerm: 1, marked: 3, opensBatch: true}
	block := make([]byte, h.stored())
	h.put(block, 7, nil)
	f.Add(block[disk.RecordHeader:][:headerSize])
	f.Fuzz(func(t *testing.T, fields []byte) {
		parseHeader(fields, 7)
		h, ok := parseHeader(append(disk.AppendRecord(nil, fields), make([]byte, dataOffset)...), 7)
		if !ok {
			return
		}
		block := make([]byte, h.stored())
		h.put(block, 7, nil)
		if again, ok := parseHeader(block, 7); !ok || again != h {
			t.Fatalf("%+v came back as %+v", h, again)
		}
	})
}

// FuzzOpen overwrites part of any file. What Open recovers must be a log that once was.
func FuzzOpen(f *testing.F) {
	clean, h := disk.NewMem(), newHistory(1)
	must(f, h.live(open(f, clean, 0), 20))
	f.Add(uint8(0), uint16(0), make([]byte, 200))
	f.Add(uint8(1), uint16(disk.Align+dataOffset), []byte("x"))
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, junk []byte) {
		fs := clean.Clone()
		target, err := fs.Open(fs.Files()[int(file)%len(fs.Files())])
		must(t, err)
		_, err = target.WriteAt(junk, int64(offset))
		must(t, err)
		l := open(t, fs, 1)
		for previous := l.Base(); previous != l.Last(); {
			p, _ := l.At(previous.Index + 1)
			entries, err := l.Read(previous.Index, p.Index, 0)
			if h.parent[p] != previous || err == nil && !bytes.Equal(entries[0].Data, entryAt(p.Term, p.Index).Data) {
				t.Fatalf("entry %v after %v was never written", p, previous)
			}
			previous = p
		}
	})
}
