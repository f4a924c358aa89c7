package shardlog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Only the note of the last sync then says what the entry is, and where its data starts.
func TestALoneReplicaOutlastsWrongBytesInBothHeadersOfItsLastEntry(t *testing.T) {
	for _, data := range []string{"", "spends"} {
		s := newShard(t, 1, 1)
		a := s.awaitLeader()
		if data != "" {
			a.log.Propose([]byte(data))
		}
		s.Run(100 * time.Millisecond)
		last := a.log.wal.Last()
		link := a.log.wal.Link(last.Index)
		a.Kill()
		files := a.Disk.Files()
		segment := files[slices.IndexFunc(files, func(name string) bool { return strings.Contains(name, "0001-") })]
		for _, at := range []int64{20, 128 + 20} {
			s.must(a.Disk.FlipBit(segment, 8*(int64(last.Index-1)*disk.Align+at)))
		}
		a.Restart()
		s.commit(1)
		if got := a.log.wal.Link(last.Index); got != link {
			t.Errorf("its link is %v, and was %v", got, link)
		}
	}
}
