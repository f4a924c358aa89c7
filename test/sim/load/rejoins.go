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

// seatsReturn takes seats in turn, at the peak and at any moment of a round. A seat's death may cost its shards
// a call of their reserves, whether or not it returns. So that has a phase of its own.
func seatsReturn(wiped bool) func(*run) {
	return func(r *run) {
		r.Roster = sim.InFourSites(r.Roster)
		r.watchSite("")
		r.warmUp(traffic{spends: peak})
		r.wait("before", 3*second).allCertified().p99(1290 * ms)
		r.each(r.Roster.Certifiers()[:4], func(m *machine) {
			data := new(shardtest.SeatData)
			m.Boot = func(env loop.Env) (loop.Handler, error) {
				return m.boot(env, func(env loop.Env) (loop.Handler, error) {
					return certifier.Start(env, certifier.Config{Standing: data, Check: check.Config{Workers: 4}})
				})
			}
			m.Kill()
			r.wait("dead", second+r.between(0, second)).allCertified()
			returning := r.phase("returning", func() {
				r.Run(1500 * ms) // these spends are in flight as it starts
				if wiped {
					data.Restore(m.Node, nil)
				} else {
					m.Restart()
				}
				r.Run(3 * second)
			})
			returning.allCertified().moves(0).p99(1290*ms).certifiedWithin(1500*ms).atLeast("intact seats", 1, intact(data))
			r.Run(1500 * ms) // so that the next death finds none of those in flight
		})
	}
}

func intact(data *shardtest.SeatData) func() float64 {
	count := 0.0
	if data.Intact() {
		count++
	}
	return func() float64 { return count }
}
