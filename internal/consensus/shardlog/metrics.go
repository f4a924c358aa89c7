package shardlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	markSeconds = histogram("mark_seconds", "Time from proposing a log entry to its mark.")
	syncSeconds = histogram("sync_seconds", "Time to write and sync one batch of log entries.")

	claims          = counter("claims_total", "Terms that this replica has tried to claim.")
	rollbacks       = counter("follower_rollbacks_total", "Times that a follower denied an entry it had acknowledged.")
	damagedEntries  = counter("damaged_entries_total", "Log entries that failed their checksum.")
	repairedEntries = counter("repaired_entries_total", "Damaged log entries replaced with a peer's copy.")

	termGauge   = gauge("term", "The replica's term.")
	markedGauge = gauge("marked_index", "The last index that is marked and held.")
	bytesGauge  = gauge("bytes", "Size of the log's entries on disk.")
	lostGauge   = gauge("lost", "1 while every copy of a marked entry is lost.")
	shortGauge  = gauge("disk_short", "1 while the disk is full or nearly so.")
)

const metricPrefix = "keelstone_log_"

func histogram(name, help string) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15)})
}

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func (l *Log) exportMetrics() {
	flag := map[bool]float64{true: 1}
	termGauge.Set(float64(l.wal.Term()))
	markedGauge.Set(float64(l.Marked().Index))
	bytesGauge.Set(float64(l.wal.BytesAfter(0)))
	lostGauge.Set(flag[l.repair.lost])
	shortGauge.Set(flag[l.disk.full || l.disk.space == scarce])
}
