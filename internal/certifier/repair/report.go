package repair

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	// maxPlaces keeps a status small. The gauges count them all.
	maxPlaces = 64
	// reviewEvery is long, as finding each place's spares takes a pass over the roster for each machine.
	reviewEvery = 2 * time.Second
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_certifier_" + name, Help: help})
}

var (
	repairsGauge   = gauge("repairs", "Replicas that have been silent for --repair-after, and have no successor yet. Zero if no machine has joined.")
	blockedGauge   = gauge("repairs_blocked", "Those of them that wait for a spare, for the archive, or for the only copy of a spend.")
	learnersGauge  = gauge("learners", "Learners in the roster, for repairs and for planned changes.")
	sparelessGauge = gauge("shards_without_spare", "Shards with a replica whose place no machine could take now. Zero if no machine has joined.")
	mendingGauge   = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_certifier_shard_mending", Help: "1 if the shard has a silent replica, and nothing keeps a spare from taking its place in time.",
	}, []string{"shard"})
	repaired = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_repairs_total", Help: "Silent replicas whose places spares have taken.",
	})
)

// Report is for the seat's status.
func (s *Seat) Report() wire.Repairs { return s.report }

func (s *Seat) review() {
	now := s.env.Elapsed()
	if now < s.reviewAt && s.reviewed == s.roster {
		return
	}
	s.reviewAt, s.reviewed = now+reviewEvery, s.roster
	var report wire.Repairs
	var repairs, blocked float64
	for _, shard := range s.roster.Shards() {
		var silent, stuck bool
		for index := range s.roster.DesiredReplicas(shard) {
			holder, _ := s.roster.Node(roster.AggregatorName(shard, index))
			stage := s.stage(shard, index, holder)
			if stage != 0 && len(report.Places) < maxPlaces {
				report.Places = append(report.Places, wire.Repair{Shard: shard, Index: uint8(index), Stage: stage, Silent: s.presence.silentFor(holder)})
			}
			if s.presence.silentFor(holder) <= lately {
				continue
			}
			held := stage == wire.AwaitsSpare || stage == wire.AwaitsOnlyCopy || stage == wire.AwaitsArchive
			silent, stuck = true, stuck || held || stage == wire.AwaitsSilence && len(s.fitSpares(shard, index)) == 0
			if s.presence.silent(holder) && len(s.roster.Machines) > 0 {
				repairs, blocked = repairs+1, blocked+count(held)
			}
		}
		mendingGauge.WithLabelValues(strconv.Itoa(int(shard))).Set(count(silent && !stuck))
		if s.spareless(shard) {
			report.Spareless = append(report.Spareless, shard)
		}
	}
	s.report = report
	repairsGauge.Set(repairs)
	blockedGauge.Set(blocked)
	learnersGauge.Set(float64(len(s.roster.Learners())))
	sparelessGauge.Set(float64(len(report.Spareless)))
}

func count(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}

// stage is zero for a place that needs nothing.
func (s *Seat) stage(shard uint16, index int, holder roster.Node) wire.RepairStage {
	learner, listed := s.roster.Learner(shard, index)
	switch {
	case listed:
		return stageOf(s.awaits(learner))
	case !s.wanted(shard, index) && s.presence.silentFor(holder) > lately:
		return wire.AwaitsSilence
	case !s.wanted(shard, index):
		return 0
	case s.roster.CheckVacancy(shard, index) != nil:
		return wire.AwaitsTurn
	case len(s.fitSpares(shard, index)) == 0:
		return wire.AwaitsSpare
	case s.due[shard].do == roster.AddLearner && int(s.due[shard].index) == index:
		return wire.AwaitsSeats
	}
	return wire.AwaitsTurn
}

func stageOf(awaited error) wire.RepairStage {
	switch {
	case errors.Is(awaited, errNotWanted):
		return wire.AwaitsSilence
	case errors.Is(awaited, errCopying):
		return wire.AwaitsLearner
	case errors.Is(awaited, errOnlyCopy):
		return wire.AwaitsOnlyCopy
	case errors.Is(awaited, errNeeded), errors.Is(awaited, errUnwarned):
		return wire.AwaitsMajority
	case errors.Is(awaited, errUnarchived):
		return wire.AwaitsArchive
	}
	return wire.AwaitsSeats
}

// spareless reports whether some replica of a shard could not be replaced now. A seat that has only just started cannot tell.
func (s *Seat) spareless(shard uint16) bool {
	replicas := s.roster.Replicas(shard)
	if len(s.roster.Machines) == 0 || len(replicas) < roster.FewestToChange || s.env.Elapsed() < s.startedAt+aliveFor {
		return false
	}
	bytes := s.bytesOf(shard)
	return slices.ContainsFunc(replicas, func(n roster.Node) bool {
		_, succeeded := s.roster.Learner(shard, n.Index)
		return !succeeded && !slices.ContainsFunc(s.roster.Machines, func(m roster.Machine) bool {
			return s.spares.fit(m, bytes) && s.roster.CheckSpare(m, shard, n.Index) == nil
		})
	})
}
