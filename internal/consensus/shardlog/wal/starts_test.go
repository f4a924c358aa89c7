package wal

import (
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Nothing is written to a segment after a start, and none is trimmed while the archive is away.
func TestEachStartSetsLittleAside(t *testing.T) {
	const starts = 8
	files := disk.NewMem()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(job *Job) {
		if job != nil {
			job.Run()
			must(job.Done())
		}
	}
	var size int64
	for range starts {
		l, err := Open(files, Options{SegmentBytes: 64 << 20, CacheBytes: 1 << 20})
		must(err)
		run(l.Tidy())
		l.Append(Entry{Position: proof.Position{Term: 1, Index: l.Last().Index + 1}, Data: []byte("a spend")})
		run(l.Flush())
		run(l.Tidy())
		size = 0
		for _, s := range l.files() {
			size += s.size
		}
		must(l.Close())
	}
	if size > (starts+1)*2*firstSegment {
		t.Errorf("%d entries take %d MiB", starts, size>>20)
	}
}
