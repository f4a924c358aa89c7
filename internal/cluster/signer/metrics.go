package signer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/loop"
)

var (
	signed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_signer_signatures_total", Help: "Signatures that a certifier's agents have made, other than for handshakes.",
	})
	waited = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelstone_certifier_signer_seconds", Help: "Time from asking for a signature of an agent to having it.",
		Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	}, []string{"kind"})
	dropped = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_certifier_signer_dropped_total", Help: "Requests that got no signature, as an agent failed or too many were waiting.",
	}, []string{"kind"})
	failing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_certifier_signer_failing", Help: "1 while one of a certifier's agents fails or hangs.",
	})
	stuck = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_certifier_signer_stuck", Help: "1 while none of a certifier's agents signs, so that its seat is silent.",
	})
)

func (r *request) kind() string {
	if r.asker == loop.Vote {
		return "vote"
	}
	return "other"
}

func (q *Queue) measure() {
	health, values := q.Health(), map[bool]float64{true: 1}
	failing.Set(values[health.Trouble != ""])
	stuck.Set(values[health.Stuck])
}
