package certifier

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "keelstone_certifier_" + name, Help: help})
}

func counterByKind(name, help string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: "keelstone_certifier_" + name, Help: help}, []string{"kind"})
}

func seconds(name, help string) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "keelstone_certifier_" + name, Help: help, Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	})
}

var (
	latestRound = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_certifier_round", Help: "The newest certified round that the certifier knows.",
	})
	spendsChecked = counter("spends_checked_total", "Owner signatures checked.")
	badSlices     = counter("bad_slices_total", "Slices that failed their check.")
	staleSlices   = counter("stale_slices_total", "Slices dropped unfinished because their round was prepared without this certifier.")
	refusals      = counter("refusals_total", "Prepares and Commits refused as wrong.")
	lostState     = counter("lost_state_total", "Stored files found damaged at the start.")
	turnedAway    = counterByKind("turned_away_total", "Messages dropped because their shard was at its memory bound.")
	asks          = counterByKind("asks_total", "Requests to a shard to send entries or parts again.")
	syncSeconds   = seconds("sync_seconds", "Time to sync the ballot state.")
	sliceSeconds  = seconds("slice_seconds", "Time from the first part of a slice's last step until all of it is checked.")
)
