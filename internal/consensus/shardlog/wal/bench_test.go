package wal

import (
	"math"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// BenchmarkRestart opens, and reads back, a log of 8,192 entries of 128 KiB on real files.
func BenchmarkRestart(b *testing.B) {
	const entries, size = 8192, 128 << 10
	fs, options := disk.OS(b.TempDir()), Options{SegmentBytes: 64 << 20}
	l, err := Open(fs, options)
	must(b, err)
	data := make([]byte, size)
	for i := range uint64(entries) {
		l.Append(Entry{proof.Position{Term: 1, Index: i + 1}, data, disk.Checksum(0, data)})
		if i%16 == 15 {
			must(b, settle(l))
		}
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			must(b, l.Close())
			l, err = Open(fs, options)
			must(b, err)
		}
	})
	b.Run("Read", func(b *testing.B) {
		b.SetBytes(entries * size)
		for b.Loop() {
			for after := uint64(0); after < entries; {
				read, err := l.Read(after, math.MaxUint64, 8<<20)
				must(b, err)
				after += uint64(len(read))
			}
		}
	})
	must(b, l.Close())
}
