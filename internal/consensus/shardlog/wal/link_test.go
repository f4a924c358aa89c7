package wal

import (
	"encoding/binary"
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The first entries and the state are as an earlier release wrote them.
func TestLinksStartAfterAnEarlierReleasesEntriesAndOutlastTrims(t *testing.T) {
	fs := disk.NewMem()
	l := open(t, fs, 0)
	for index := range uint64(3) {
		l.Append(entryAt(1, index+1))
	}
	must(t, settle(l))
	must(t, l.state.Store(append(binary.BigEndian.AppendUint64([]byte{version}, 7), make([]byte, 16)...)))
	if l = open(t, fs, 1); l.Term() != 7 || len(positions(t, l)) != 4 || !l.Link(3).IsZero() {
		t.Fatalf("it opens in term %d, with %v", l.Term(), positions(t, l))
	}
	appendEntries(l, 7, 2)
	want := entryAt(7, 5).LinkedTo(entryAt(7, 4).LinkedTo(proof.Hash{}).Link).Link
	for _, change := range []func(){func() {}, func() { l.Rebase(l.Last()) }} {
		change()
		must(t, settle(l))
		fs.Crash(nil)
		if l = open(t, fs, 2); l.Last().Index != 5 || l.Link(5) != want {
			t.Fatalf("after %v, entry %v has the link %v", l.Base(), l.Last(), l.Link(5))
		}
	}
}

// With the header, the checksum is lost. The next record has the link.
func TestAnEntryWhoseHeaderIsLostIsMendedOnlyWithItsOwnData(t *testing.T) {
	fs := disk.NewMem()
	l := open(t, fs, 0)
	for range 5 {
		appendEntries(l, 1, 1)
		must(t, settle(l))
	}
	lost := l.record(3)
	zeroHeader(t, fs, lost)
	l = open(t, fs, 1)
	if _, err := l.Read(2, 3, 0); !errors.Is(err, disk.ErrCorrupt) || l.Mend(lost.Position, []byte("forged")) || !l.Mend(lost.Position, entryAt(1, 3).Data) {
		t.Fatalf("the read gave %v, and then Mend took the wrong data or refused the right", err)
	}
	must(t, settle(l))
	if r := open(t, fs, 2).record(3); r.link != lost.link || r.previous != lost.previous {
		t.Fatal("it is stored again with other links")
	}
}
