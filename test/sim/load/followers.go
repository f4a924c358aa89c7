package load

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/shardlog"
)

// lastFollower kills one of shard 1's followers and returns the other, whose signature every cut then needs.
func (r *run) lastFollower() *machine {
	followers := roster.Except(r.Roster.Replicas(1), r.leaders[1].id.Name)
	r.Node(followers[0].Name).Kill()
	return r.machineOf(r.Node(followers[1].Name))
}

// farFollower has too few spends for early steps, and a cosignature that takes longer than a short round.
func farFollower(r *run) {
	r.warmUp(traffic{spends: 500})
	r.lastFollower().away = 300 * ms
	r.wait("far", 15*second).allCertified().moves(0)
}

// farFollowerSplit splits a shard that has no spends, and so no early steps.
func farFollowerSplit(r *run) {
	r.lastFollower().away = 300 * ms
	for _, id := range r.Split(1, 224) {
		r.addMachine(id).Restart()
	}
	r.Run(10 * second)
	r.offered.spends = 500
	r.wait("after", 10*second).allCertified().p99(2 * second).moves(0)
}

// narrowFollower has entries pass between the last two replicas, whichever leads, at two thirds of the rate that the load needs.
func narrowFollower(r *run) {
	const spends = 20_000
	r.warmUp(traffic{spends: spends})
	r.lastFollower()
	usual, free := r.Hook, map[*simloop.Node]time.Duration{}
	r.Hook = func(p *simloop.Packet) {
		usual(p)
		if _, entry := p.Message.(*shardlog.Append); entry && r.machineOf(p.From).id.Shard == 1 {
			bytes, _ := size(p.Message)
			takes := time.Duration(bytes) * second / (spends / 3 * spendBytes)
			free[p.To] = max(free[p.To], r.Elapsed()) + max(takes, r.Latency.Max) // so that none passes another
			p.Delay = free[p.To] - r.Elapsed()
		}
	}
	r.wait("narrow", 20*second).certifies(75).certifiedWithin(5 * second).nothingLost().moves(0)
	r.Hook = usual
	r.wait("3 s later", 6*second).after(3 * second).p99(1300 * ms).allCertified()
}
