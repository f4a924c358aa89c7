package sim

import (
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// planPartedSeats is the theme PartedSeats. For longer than a certifier's lease, two seats are down and
// links between the other five are cut. Rounds need none of those links, so no spend may suffer.
func (p *plan) planPartedSeats() {
	p.mode, p.replicas, p.maxRate, p.stormTime = sickly, 3, 0, tenure.Lease+20*time.Second
	p.shards, p.certifyDelay = min(p.shards, 2), min(p.certifyDelay, 300*time.Millisecond)
	p.story = func(r *run) { r.later(r.between(4*time.Second, 6*time.Second), r.partSeats) }
}

func (r *run) partSeats() {
	seats, d := r.some(len(r.certifiers()), r.certifiers()), r.plan.stormTime
	down, up := seats[:2], seats[2:]
	share := oneOf(r.Rand(), 0, 0.3, 1)
	cut := map[[2]*simloop.Node]bool{}
	for _, from := range up {
		for _, to := range up {
			cut[[2]*simloop.Node{from.Node, to.Node}] = from == up[0] && to == up[1] || r.Chance(share)
		}
	}
	r.injected("seats-parted", down, share)
	r.storm.sickened = true
	for _, m := range down {
		r.stop(m, r.Chance(0.5), d)
	}
	r.meddle(d, func(p *simloop.Packet) { p.Drop = cut[[2]*simloop.Node{p.From, p.To}] })
}
