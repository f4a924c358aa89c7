// Package meters lists the metrics of a shard's replica.
package meters

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The metrics. Each one's help says what it is.
var (
	Admitted  = counter("admitted_total", "Spends that this replica logged as leader.")
	Requeued  = counter("requeued_total", "Leaves in speculative rounds that were dropped, to be built again.")
	Repairs   = counter("repairs_total", "Damaged subtrees and rounds that had to be fetched again.")
	Answers   = counters("answers_total", "Answers sent to gateways.", "kind")
	LeadMoves = counters("lead_moves_total", "Times that this replica set out to give up the lead, or to take it.", "reason")
	Shed      = counters("shed_total", "Spends refused as overloaded, by what was behind.", "bottleneck")

	Round       = gauge("round", "The newest certified round applied.")
	Leaves      = gauge("leaves", "Leaves in the whole tree at that round.")
	Leader      = gauge("leader", "1 while this replica leads its shard.")
	Refusing    = gauge("refusing", "Why the leader takes no spends: 0 it does, 3 full, 4 no quorum.")
	Backlog     = gauge("backlog", "Marked spends that no applied round has passed.")
	AdmitLimit  = gauge("admit_limit", "The most ordinary spends a second that the leader would admit. It is a ceiling, and may be far above what is served.")
	MemoryBytes = gauge("memory_bytes", "Memory that the tree and the leaf store hold.")
	FreeBytes   = gauge("disk_free_bytes", "Free space on the data disk.")
	MemoryDays  = unknown(gauge("memory_days_left", "Days until the tree fills the replica's memory, at the pace of the last weeks. At most 36,500."))
	DiskDays    = unknown(gauge("disk_days_left", "Days until leaves and rounds fill the replica's disk, at the pace of the last weeks. At most 36,500."))

	ArchiveBytes    = counter("archive_written_bytes_total", "Bytes that this replica wrote to the archive.")
	ArchiveErrors   = counter("archive_errors_total", "Failed attempts to read or write the archive.")
	ArchiveGaps     = counter("archive_gaps_total", "Runs of rounds whose signed spends were lost to the archive.")
	ArchiveHoles    = counter("archive_holes_total", "Objects that this replica found missing or damaged in the archive.")
	ArchiveDamaged  = gauge("archive_damaged", "1 while this replica knows of a hole in the archive that it has not finished mending.")
	ArchiveFewFiles = gauge("archive_few_files", "1 if the archive's file system is running out of inodes.")
	ArchiveLag      = gauge("archive_lag_seconds", "How far the archive is behind this replica, as far as it knows. A follower's is a few seconds too high.")
	ArchiveBaseless = gauge("archive_baseless_subtrees", "Subtrees that the archive cannot restore until their base is written.")
	ArchiveUnpruned = unknown(gauge("archive_unpruned_seconds", "How long the rounds have run since a prune of the archive last finished, or since round 1 if none has."))
	ArchiveMissing  = gauge("archive_missing", "1 if the network is on many machines and has no archive.")

	BuildSeconds    = histogram("build_seconds", "Time to build a round's overlay, or one step of it.")
	StepSeconds     = histogram("step_seconds", "Time from starting a step of a slice until five seats have attested it.")
	LastStepSeconds = histogram("last_step_seconds", "Time from starting a slice's last step until it is attested and marked. Rounds wait for this.")
	MarkSeconds     = histogram("mark_seconds", "Time from proposing spends to their mark.")
)

const prefix = "keelstone_aggregator_"

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
}

func counters(name, help, label string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
}

// unknown starts a gauge as NaN, for one of which zero would be an alarm.
func unknown(g prometheus.Gauge) prometheus.Gauge {
	g.Set(math.NaN())
	return g
}

func histogram(name, help string) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)})
}
