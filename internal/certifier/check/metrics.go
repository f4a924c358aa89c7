package check

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func opts(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: "keelstone_certifier_" + name, Help: help}
}

var (
	spendsChecked = promauto.NewCounter(opts("spends_checked_total", "Owner signatures checked."))
	badSlices     = promauto.NewCounter(opts("bad_slices_total", "Slices that failed their check."))
	staleSlices   = promauto.NewCounter(opts("stale_slices_total", "Slices dropped unfinished because their round was prepared without this certifier."))
	turnedAway    = promauto.NewCounterVec(opts("turned_away_total", "Messages dropped because their shard was at its memory bound."), []string{"kind"})
	asks          = promauto.NewCounterVec(opts("asks_total", "Requests to a shard to send entries or parts again."), []string{"kind"})
	sliceSeconds  = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "keelstone_certifier_slice_seconds", Help: "Time from the first part of a step until all of it is checked.",
		Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	})
)
