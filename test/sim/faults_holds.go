package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// starveShard keeps a shard that is up out of the rounds, mostly for longer than a spend's deadline.
// It happens once in a run, and ends within the shard's allowance, so nothing excuses an expiry.
func (r *run) starveShard() {
	if r.storm.starved || r.rounds.number() < 2 {
		return
	}
	r.storm.starved = true
	shard, d := r.anyShard(), r.between(8*time.Second, 18*time.Second)
	inShard := func(n *simloop.Node) bool {
		return slices.ContainsFunc(r.replicas(shard), func(m *machine) bool { return m.Node == n })
	}
	seats := r.some(3, r.certifiers())
	inSeats := func(n *simloop.Node) bool {
		listed, _ := r.Roster.Node(n.Name)
		return listed.Role != roster.Aggregator && slices.ContainsFunc(seats, func(m *machine) bool { return m.id.Index == listed.Seat() })
	}
	how := oneOf(r.Rand(), "witnesses-lost", "witnesses-late", "three-seats-attest-nothing")
	r.injected("starved-shard-"+how, shard, d)
	r.meddle(d, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.SlicePart:
			p.Drop = how == "witnesses-lost" && inShard(p.From)
			p.Delay += either(how == "witnesses-late" && inShard(p.From), 4*time.Second, 0)
		case *wire.Attestation:
			p.Drop = how == "three-seats-attest-nothing" && inSeats(p.From)
		}
	})
}

// splitStarved puts a split in the way of the spends that wait.
func (r *run) splitStarved() {
	if r.storm.starved {
		r.splitShard()
	}
}
