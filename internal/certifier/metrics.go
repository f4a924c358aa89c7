package certifier

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	latestRound = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_certifier_round", Help: "The newest certified round that the certifier knows.",
	})
	refusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_refusals_total", Help: "Prepares and Commits refused as wrong.",
	})
	confirmations = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_confirmations_total", Help: "Gateways' polls for lookups that were answered with a signature.",
	})
	lostState = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_lost_state_total", Help: "Stored files found damaged at the start.",
	})
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "keelstone_certifier_sync_seconds", Help: "Time to sync the ballot state.",
		Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	})
)
