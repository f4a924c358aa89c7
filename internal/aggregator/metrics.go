package aggregator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/wire"
)

var (
	admitted = counter("admitted_total", "Spends that this replica logged as leader.")
	requeued = counter("requeued_total", "Leaves in speculative rounds that were dropped, to be built again.")
	repairs  = counter("repairs_total", "Damaged subtrees and rounds that had to be fetched again.")

	appliedRound = gauge("round", "The newest certified round applied.")
	treeLeaves   = gauge("leaves", "Leaves in the whole tree at that round.")
	leading      = gauge("leader", "1 while this replica leads its shard.")
	refusing     = gauge("refusing", "Why the leader takes no spends: 0 it does, 3 full, 4 no quorum.")
	backlog      = gauge("backlog", "Marked spends that no applied round has passed.")
	admitRate    = gauge("admit_rate", "The most that the leader expects to certify a second, in ordinary spends.")
	memoryBytes  = gauge("memory_bytes", "Memory that the tree and the leaf store hold.")
	freeBytes    = gauge("disk_free_bytes", "Free space on the data disk.")

	buildSeconds = histogram("build_seconds", "Time to build a round's overlay, or one step of it.")
	stepSeconds  = histogram("step_seconds", "Time from starting a step of a slice until five certifiers have checked it.")
	markSeconds  = histogram("mark_seconds", "Time from proposing spends to their mark.")

	answers = answerCounters()
	shed    = shedCounters()
)

const metricPrefix = "keelstone_aggregator_"

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func histogram(name, help string) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)})
}

func answerCounters() (byKind [wire.Unknown + 1]prometheus.Counter) {
	vec := promauto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "answers_total", Help: "Answers sent to gateways."}, []string{"kind"})
	for kind, name := range map[wire.Kind]string{
		wire.Accepted: "accepted", wire.Bound: "certified", wire.Conflict: "conflict", wire.Expired: "expired",
		wire.Proof: "lookup", wire.Refused: "refused", wire.Again: "again", wire.Unknown: "unknown",
	} {
		byKind[kind] = vec.WithLabelValues(name)
	}
	return byKind
}

func shedCounters() map[bottleneck]prometheus.Counter {
	vec := promauto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "shed_total", Help: "Spends refused as overloaded, by what was behind."}, []string{"bottleneck"})
	counters := map[bottleneck]prometheus.Counter{}
	for _, b := range bottlenecks {
		counters[b] = vec.WithLabelValues(string(b))
	}
	return counters
}

func (r *Replica) export(s wire.Status) {
	appliedRound.Set(float64(s.Round))
	treeLeaves.Set(float64(r.ledger.applied.Header.Leaves))
	refusing.Set(float64(s.Refusing))
	backlog.Set(float64(r.ledger.tail.spends))
	leading.Set(0)
	if s.Leader {
		leading.Set(1)
		admitRate.Set(min(r.leader.window.rate(r.env.Elapsed()), float64(r.cfg.MaxRate)))
	}
}
