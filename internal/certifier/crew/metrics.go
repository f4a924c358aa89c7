package crew

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	checkers = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_certifier_checkers", Help: "The seat's checkers, by state.",
	}, []string{"state"})
	staffed = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_certifier_staffed", Help: "1 if the certifier checks for itself, or hears from an approved checker.",
	})
	slowVerdicts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_certifier_slow_checkers_total", Help: "Times that a shard has shunned a checker which its leader kept waiting for.",
	}, []string{"checker"})
	shardMoves = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_shard_moves_total", Help: "Shards given to another of the seat's checkers.",
	})
)

func (c *Crew) measure(now time.Duration) {
	var counts [len(healthNames)]float64
	for _, m := range c.members {
		counts[m.health(now)]++
	}
	for h, name := range healthNames {
		checkers.WithLabelValues(name).Set(counts[h])
	}
	if len(c.members) == 0 || len(fittest(c.members, now)) > 0 {
		staffed.Set(1)
	} else {
		staffed.Set(0)
	}
	checkers.WithLabelValues("unapproved").Set(float64(len(c.listed) - len(c.members)))
}
