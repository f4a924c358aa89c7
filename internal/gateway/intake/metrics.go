package intake

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/meters"
)

var (
	admittedRate    = meters.Gauge("admitted_rate", "The requests that the gateway admits in a second. It is infinite while the gateway keeps up.")
	resentTotal     = meters.Counter("resent_total", "Requests sent to a shard again.")
	deadSpendsTotal = meters.Counter("dead_spends_total", "Spends that came after their last round. They are not in spends_total.")

	spendsTotal   = counters("spends_total", "Spends, by final outcome.", "outcome", pb.Outcome_name)
	lookupsTotal  = counters("lookups_total", "Lookups, by outcome.", "outcome", pb.Outcome_name)
	refusalsTotal = counters("refusals_total", "Spends and lookups that this gateway refused, by reason. Each try counts, and what a client held back does not.", "reason", pb.Refusal_name)

	waitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    meters.Prefix + "wait_seconds",
		Help:    "Time from a spend's arrival until the gateway has the proof that it is certified. Repeats of certified spends are left out.",
		Buckets: []float64{.1, .25, .5, .75, 1, 1.1, 1.2, 1.3, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10, 15, 20, 30, 45, 60},
	})
)

// counters returns a counter for each value of an enum, labelled with its name less the prefix.
func counters(name, help, label string, enum map[int32]string) []prometheus.Counter {
	vector := promauto.NewCounterVec(prometheus.CounterOpts{Name: meters.Prefix + name, Help: help}, []string{label})
	byValue := make([]prometheus.Counter, len(enum))
	for value := 1; value < len(enum); value++ {
		_, text, _ := strings.Cut(enum[int32(value)], "_")
		byValue[value] = vector.WithLabelValues(strings.ToLower(text))
	}
	return byValue
}

// Waits returns the histogram, in seconds, of how long certified spends waited in this process.
func Waits() prometheus.Metric { return waitSeconds }

// CountRefusal counts a request that never reached a dispatcher.
func CountRefusal(why *pb.Failure, lookup bool) { countFinal(dispatch.Refused(why), lookup, 0) }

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
		if r.Accepted.Deadline != 0 { // a repeat of a certified spend waits for no round, even while none comes
			waitSeconds.Observe(waited.Seconds())
		}
	}
}
