package gateway

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

var (
	newestRound            = gauge("round", "The newest certified round that the gateway knows.")
	pendingRequests        = gauge("pending_requests", "Spends and lookups without a final answer.")
	openConnections        = gauge("connections", "Open HTTP connections, not counting WebSockets.")
	certificateExpiry      = gauge("certificate_expiry_seconds", "When the TLS certificate in use expires, or 0 without one.")
	admittedRate           = gauge("admitted_rate", "The requests that the gateway admits in a second. It is infinite while the gateway keeps up.")
	resentTotal            = counter("resent_total", "Requests sent to a shard again.")
	cutOffTotal            = counter("cut_off_total", "Streams closed because their client did not read.")
	hungUpTotal            = counter("hung_up_total", "Connections and streams closed because their caller stayed far over its limits.")
	refusedHandshakesTotal = counter("refused_handshakes_total", "New TLS connections turned away for overload.")
	evictedTotal           = counter("evicted_total", "Connections without a token that were closed to make room.")
	streamWritesTotal      = counter("stream_writes_total", "Messages written to Exchange streams.")
	deadSpendsTotal        = counter("dead_spends_total", "Spends that came after their last round. They are not in spends_total.")

	spendsTotal   = counters("spends_total", "Spends, by final outcome.", "outcome", pb.Outcome_name)
	lookupsTotal  = counters("lookups_total", "Lookups, by outcome.", "outcome", pb.Outcome_name)
	refusalsTotal = counters("refusals_total", "Refused spends and lookups, by reason.", "reason", pb.Refusal_name)

	waitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "wait_seconds",
		Help:    "Time from a spend's arrival until the gateway has the proof that it is certified.",
		Buckets: []float64{.1, .25, .5, .75, 1, 1.1, 1.2, 1.3, 1.5, 2, 2.5, 3, 5, 10},
	})
)

const metricPrefix = "keelstone_gateway_"

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

// counters returns a counter for each value of an enum, labelled with its name less the prefix.
func counters(name, help, label string, enum map[int32]string) []prometheus.Counter {
	vector := promauto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
	byValue := make([]prometheus.Counter, len(enum))
	for value := 1; value < len(enum); value++ {
		_, text, _ := strings.Cut(enum[int32(value)], "_")
		byValue[value] = vector.WithLabelValues(strings.ToLower(text))
	}
	return byValue
}

func countFinal(r dispatch.Reply, lookup bool, waited time.Duration) {
	switch {
	case lookup:
		lookupsTotal[r.Outcome].Inc()
	case r.Dead:
		deadSpendsTotal.Inc()
	default:
		spendsTotal[r.Outcome].Inc()
	}
	switch r.Outcome {
	case pb.Outcome_OUTCOME_REFUSED:
		refusalsTotal[r.Failure.Refusal].Inc()
	case pb.Outcome_OUTCOME_CERTIFIED:
		waitSeconds.Observe(waited.Seconds())
	}
}

// Waits returns the histogram, in seconds, of how long certified spends waited in this process.
func Waits() prometheus.Metric { return waitSeconds }
