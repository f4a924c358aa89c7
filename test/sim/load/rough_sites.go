package load

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/test/sim"
)

// These scenarios copy the run at full size in journal/where-the-time-goes.md. Its machines share their hosts, and are paused at random.

var fullSize = Layout{Shards: 8, Gateways: 8, ReplicaCores: 2, GatewayCores: 4, Archive: true}

var roughScenarios = []Scenario{
	{Name: "four-rough-sites", layout: fullSize, play: stayRough},
	{Name: "one-weak-leader-as-the-load-begins", layout: fourSites, play: weakLeaderAtTheStart},
}

// roughen gives links and seats the speed of that run's, and machines their pauses. Reserves are then called about as often as there.
func (r *run) roughen() {
	usual := r.Hook
	r.Hook = func(p *simloop.Packet) {
		if usual(p); p.Delay > 0 {
			p.Delay += 3 * ms
		}
	}
	for _, m := range r.machines {
		pause := 10 * ms
		if m.id.Role == roster.Certifier {
			m.setCores(1.1)
			pause *= 3
		}
		m.setLink(3000)
		m.pauseAtRandom(pause, 0.015*math.Pow(12, r.dice.Float64()))
	}
}

// pauseAtRandom takes a share of a machine's time. One pause in a hundred is over six times the median.
func (m *machine) pauseAtRandom(median time.Duration, share float64) {
	const spread = 0.8
	r, mean := m.run, float64(median)*math.Exp(spread*spread/2)
	r.After(time.Duration(r.dice.ExpFloat64()*mean/share), func() {
		m.freeze(true)
		r.After(time.Duration(float64(median)*math.Exp(spread*r.dice.NormFloat64())), func() {
			m.freeze(false)
			m.pauseAtRandom(median, share)
		})
	})
}

func stayRough(r *run) {
	r.Roster = sim.InFourSites(r.Roster)
	r.watchSite("")
	r.roughen()
	r.warmUp(traffic{spends: peak})
	r.Run(8 * second)
	r.wait("rough", 20*second).allCertified().p99(1600 * ms)
}

// weakLeaderAtTheStart leaves one leader too few cores for a load that no shard has carried yet.
func weakLeaderAtTheStart(r *run) {
	r.Roster = sim.InFourSites(r.Roster)
	r.watchSite("")
	r.Run(2*second + r.between(0, second))
	r.leaders[0].setCores(0.35)
	r.offered = traffic{spends: 80_000}
	load := r.wait("load", 12*second).nothingLost().moves(1)
	load.name = "7 s later"
	load.after(7 * second).allCertified().p99(1350 * ms)
}
