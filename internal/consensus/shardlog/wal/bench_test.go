package wal

import (
	"fmt"
	"math"
	"strconv"
	"sync"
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
		l.Append(Entry{Position: proof.Position{Term: 1, Index: i + 1}, Data: data, Sum: disk.Checksum(0, data)})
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

// BenchmarkBatch is the wait for one entry to be durable on real files, with a batch's jobs run at once, as a replica runs them.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{1 << 10, 128 << 10, MaxEntry} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			l, err := Open(disk.OS(b.TempDir()), Options{SegmentBytes: 16 << 20})
			must(b, err)
			data := make([]byte, size)
			for b.Loop() {
				l.Append(Entry{Position: proof.Position{Term: 1, Index: l.Last().Index + 1}, Data: data})
				for l.Synced() < l.Changes() {
					var jobs []*Job
					var running sync.WaitGroup
					for _, next := range []func() *Job{l.Tidy, l.Flush} {
						for job := next(); job != nil; job = next() {
							jobs = append(jobs, job)
							running.Go(job.Run)
						}
					}
					running.Wait()
					for _, job := range jobs {
						must(b, job.Done())
					}
				}
				l.Mark(l.Last().Index)
				l.Trim(l.Last().Index, 0, 0)
			}
			must(b, l.Close())
		})
	}
}

// BenchmarkLink hashes entries of one spend, of a busy shard's usual batch, and of the largest size.
func BenchmarkLink(b *testing.B) {
	for _, size := range []int{160, 64 << 10, MaxEntry} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			e := Entry{Data: make([]byte, size)}
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				e = e.LinkedTo(e.Link)
			}
		})
	}
}
