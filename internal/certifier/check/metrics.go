package check

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func opts(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: named(name), Help: help}
}

// The work has the same names whether a certifier or a checker does it.
var names = map[string]bool{}

func named(name string) string {
	name = "keelstone_certifier_" + name
	names[name] = true
	return name
}

// Measures reports whether a certifier's metric is about checking, and so is a checker's too.
func Measures(name string) bool {
	return names[name] || strings.HasPrefix(name, "keelstone_certifier_kept_")
}

var (
	spendsChecked = promauto.NewCounter(opts("spends_checked_total", "Owner signatures checked."))
	badSlices     = promauto.NewCounter(opts("bad_slices_total", "Slices that failed their check."))
	staleSlices   = promauto.NewCounter(opts("stale_slices_total", "Slices dropped unfinished because their round was prepared without this certifier."))
	turnedAway    = promauto.NewCounterVec(opts("turned_away_total", "Messages dropped because their shard was at its memory bound."), []string{"kind"})
	asks          = promauto.NewCounterVec(opts("asks_total", "Requests to a shard to send entries or parts again."), []string{"kind"})
	shardsGiven   = promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_checker_shards", Help: "Shards that the checker is licensed for."})
	sliceSeconds  = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: named("slice_seconds"), Help: "Time from the first part of a step until all of it is checked.",
		Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	})
)

// Seats no longer answer for anything that is not synced. Dashboards and alerts may still read this.
var _ = promauto.NewCounter(opts("unsaved_evidence_bytes_total", "Evidence against a shard's death that was answered for, and kept only in memory. It is always zero."))
