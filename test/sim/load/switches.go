package load

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/test/sim"
)

// In a switch of programs every node starts at once, and no gateway has seen the load that it is then offered.
func init() {
	Scenarios = append(Scenarios,
		Scenario{Name: "switch-on-one-machine", layout: Layout{Gateways: 2, SharedCores: 8, Impatient: 0.2}, play: switchTwice(50_000, false)},
		Scenario{Name: "switch-in-four-sites", layout: fourSites, play: switchTwice(peak, true)},
	)
}

func switchTwice(spends float64, inSites bool) func(*run) {
	return func(r *run) {
		if inSites {
			r.Roster = sim.InFourSites(r.Roster)
		}
		r.watchSite("")
		r.warmUp(traffic{spends: spends})
		r.Run(3 * second)
		for _, name := range []string{"forward", "back"} {
			r.switching = true
			r.Run(4*second - r.Elapsed()%second + r.between(50*ms, 200*ms))
			r.switching = false
			r.phase(name, func() {
				r.switchPrograms()
				r.Run(9 * second)
			}).after(-second).allCertified()
		}
	}
}

// switchPrograms restarts every node, each about as late as on real machines. The last round's proofs may still be owed.
func (r *run) switchPrograms() {
	startsAfter := map[roster.Role]time.Duration{roster.Gateway: 50 * ms, roster.Certifier: 100 * ms, roster.Aggregator: 700 * ms}
	for _, m := range r.machines {
		m.Kill()
		m.heir = true
		r.After(startsAfter[m.id.Role]+r.between(0, 100*ms), m.Restart)
	}
	r.Run(second)
}
