package leafstore

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var heapBytes atomic.Int64

// HeapBytes returns how much of Go's heap the process's stores held at their last
// commits. It has few pointers, so it costs the collector little.
func HeapBytes() int64 { return heapBytes.Load() }

func (s *Store) reportMemory(bytes int64) {
	memoryBytes.Set(float64(heapBytes.Add(bytes - s.reported)))
	s.reported = bytes
}

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "keelstone_leafstore_" + name, Help: help})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_leafstore_" + name, Help: help})
}

var (
	leavesInserted   = counter("inserted_total", "Leaves added by rounds.")
	roundsMaintained = counter("rounds_total", "Rounds whose flushing and merging is done.")
	bytesWritten     = counter("written_bytes_total", "Bytes written to runs, the journal and the manifest.")
	bucketReads      = counter("bucket_reads_total", "Buckets read.")
	diskReads        = counter("disk_reads_total", "Disk reads, for buckets, scans and merges.")
	damageFound      = counter("damage_total", "Times that damaged data was found.")
	memoryBytes      = gauge("memory_bytes", "Memory held by memtables and page directories.")
	diskBytes        = gauge("disk_bytes", "Size of the data file.")
	maintainTime     = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "keelstone_leafstore_maintain_seconds",
		Help:    "Time taken by each round's flushes and merges.",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
	})
)
