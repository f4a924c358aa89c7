package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// These faults are for the mode with two liars and a restored certifier. They part the other four
// seats into two that sign with those three, and two that miss it.

// honestSeats returns the four that neither lie nor are restored, in any order.
func (r *run) honestSeats() []*machine {
	return r.some(proof.CommitteeSize, r.machinesWhere(func(m *machine) bool {
		return m.certifies() && !r.plan.suspects.Has(m.id.Index) && m.id.Index != r.plan.restored
	}))
}

func (r *run) lies(n *simloop.Node) bool {
	id, _ := roster.ParseName(n.Name)
	return id.Role == roster.Certifier && r.plan.suspects.Has(id.Index)
}

// partFrom cuts some nodes off from the others for d. The liars are on both sides.
func (r *run) partFrom(d time.Duration, apart map[string]bool) {
	r.disrupt(d, func(p *simloop.Packet) {
		p.Drop = apart[p.From.Name] != apart[p.To.Name] && !r.lies(p.From) && !r.lies(p.To)
	})
}

// forgetRounds cuts off the gateway, two seats and a follower of each shard, while rounds go on. The
// restored seat then comes back on their side, having forgotten those rounds. Clients look states up.
func (r *run) forgetRounds() {
	restored, behind := r.certifiers()[r.plan.restored], map[string]bool{r.gateway.node.Name: true}
	for _, m := range r.honestSeats()[:2] {
		behind[m.Name] = true
	}
	for _, span := range r.rounds.latest().Cut {
		followers := slices.DeleteFunc(r.replicas(span.Shard), func(m *machine) bool { return m == r.leader(span.Shard) })
		for _, m := range r.some(1, followers) {
			behind[m.Name] = true
		}
	}
	missing, d := r.plan.certifyDelay+r.plan.roundLength+r.between(0, time.Second), r.between(2*time.Second, 4*time.Second)
	r.partFrom(missing+d, behind)
	r.later(missing, func() {
		r.injected("rounds-forgotten", restored, d)
		behind[restored.Name] = true
		r.loseDisk(restored, 0)
		r.lookUpFor(d, r.gateway.randomHash)
	})
}

// forgetEntries lets two seats and a follower miss some of a shard's entries. The other two seats and the leader are then cut off in
// their place, and the restored seat and the other follower lose their disks. Beside the liars, nobody in reach has those entries.
func (r *run) forgetEntries() {
	shard, seats := r.anyShard(), r.honestSeats()
	replicas := r.some(r.plan.replicas, r.replicas(shard))
	if r.leader(shard) == nil || r.leader(shard) == replicas[0] {
		return
	}
	missing := r.between(500*time.Millisecond, 3*time.Second)
	r.partFrom(missing, map[string]bool{seats[0].Name: true, seats[1].Name: true, replicas[0].Name: true})
	r.later(missing, func() {
		holder, other := replicas[1], replicas[2]
		if r.leader(shard) == other {
			holder, other = other, holder
		}
		if d := r.between(3*time.Second, 6*time.Second); r.mayLose(other) {
			r.injected("entries-forgotten", other, d)
			r.cutOff(d, seats[2], seats[3], holder)
			r.loseDisk(r.certifiers()[r.plan.restored], 0)
			r.loseDisk(other, 0)
		}
	})
}
