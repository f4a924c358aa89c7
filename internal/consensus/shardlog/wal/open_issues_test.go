package wal

import (
	"flag"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

var openIssues = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func TestOpenDamageToTheLastBatchAfterAPowerCutIsNotTakenForATear(t *testing.T) {
	if !*openIssues {
		t.Skip("a known issue; -open runs it")
	}
	mem := disk.NewMem()
	l := open(t, mem, 1)
	appendEntries(l, 1, 3)
	must(t, settle(l))
	last := l.record(3)
	must(t, mem.Remove(syncedFile)) // it had not left the page cache
	must(t, mem.FlipBit(last.segment.name, (last.offset+dataOffset)*8))
	if got := open(t, mem, 2).Last(); got != last.Position {
		t.Fatalf("the log ends at %v, and was synced up to %v", got, last.Position)
	}
}
