package load

import (
	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/test/sim"
)

// A rejoin with six sound peers must cost the clients nothing. The other scenario is the control: the same seats only restart.
func init() {
	Scenarios = append(Scenarios,
		Scenario{Name: "seats-rejoin", layout: fourSites, play: seatsReturn(true)},
		Scenario{Name: "seats-restart", layout: fourSites, play: seatsReturn(false)},
	)
}

// seatsReturn takes each seat in turn, at the peak and at any moment of a round.
func seatsReturn(wiped bool) func(*run) {
	return func(r *run) {
		r.Roster = sim.InFourSites(r.Roster)
		r.watchSite("")
		r.warmUp(traffic{spends: peak})
		r.wait("before", 3*second).allCertified().p99(1500 * ms)
		away := 0.0
		returning := r.phase("returning", func() {
			r.each(r.Roster.Certifiers(), func(m *machine) {
				data := new(shardtest.SeatData)
				m.Boot = func(env loop.Env) (loop.Handler, error) {
					return m.boot(env, func(env loop.Env) (loop.Handler, error) {
						return certifier.Start(env, certifier.Config{Standing: data, Check: check.Config{Workers: 4}})
					})
				}
				began := r.Elapsed()
				if wiped {
					data.Restore(m.Node, nil)
				} else {
					m.Restart()
				}
				r.RunUntil(10*second, data.Intact)
				away = max(away, (r.Elapsed() - began).Seconds())
				r.Run(2*second + r.between(0, second))
			})
		})
		returning.allCertified().moves(0).p99(1290*ms).certifiedWithin(1500*ms).atMost("slowest rejoin, s", 3, func() float64 { return away })
	}
}
