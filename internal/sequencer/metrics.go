package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/roster"
)

var (
	phaseSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelstone_sequencer_phase_seconds",
		Help: "Time in each phase of a round. build (a shard's offer), gather (the header) and total " +
			"(the certificate) count from the close; open, prepare, mark (the record) and commit from their own start.",
		Buckets: prometheus.ExponentialBucketsRange(0.0005, 10, 30),
	}, []string{"phase"})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_sequencer_failed_attempts_total", Help: "Ballots given up, by reason.",
	}, []string{"reason"})
	leftOut = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_sequencer_shards_left_out_total", Help: "Rounds sealed without a shard's slice.",
	}, []string{"shard"})
	sequencing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_sequencer_active", Help: "1 on the replica that is the sequencer.",
	})
	heldRounds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_sequencer_held_rounds_total", Help: "Times that a round waited for a shard whose spends it would have expired.",
	})
	badReplies = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_sequencer_bad_replies_total", Help: "Replies that did not verify, by sender.",
	}, []string{"sender"})
)

// A series that first appears at 1 shows no increase, so alerts would miss it.
func init() {
	for _, reason := range []string{"held", "no_base", "no_quorum", "no_record", "no_slices", "outbid", "refused", "timeout"} {
		failures.WithLabelValues(reason)
	}
	for seat := range roster.Seats {
		badReplies.WithLabelValues(roster.CertifierName(seat))
	}
	leftOut.WithLabelValues("0")
}

func (s *Sequencer) observe(phase string, since time.Duration) {
	phaseSeconds.WithLabelValues(phase).Observe((s.env.Elapsed() - since).Seconds())
}

func (s *Sequencer) endPhase(r *sealedRound, phase string) {
	s.observe(phase, r.since)
	r.since = s.env.Elapsed()
}
