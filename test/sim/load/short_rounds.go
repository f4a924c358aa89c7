package load

import "time"

// These scenarios have the rounds of a turnstile.

const shortRound = 250 * ms

var shortRoundScenarios = []Scenario{
	{Name: "short-rounds-calm", layout: Layout{Round: shortRound, Archive: true}, play: calmInShortRounds},
	{Name: "short-rounds-dead-shard", layout: Layout{Shards: 4, Round: shortRound}, play: loseShard(3, (*machine).kill)},
	{Name: "short-rounds-frozen-shard", layout: Layout{Shards: 4, Round: shortRound}, play: loseShard(3, func(m *machine) { m.freeze(true) })},
	{Name: "short-rounds-dead-majority", layout: Layout{Shards: 4, Round: shortRound}, play: loseShard(2, (*machine).kill)},
	{Name: "short-rounds-slow-syncs", layout: Layout{Shards: 2, Round: shortRound}, play: syncsTake(500*ms, 3000)},
	{Name: "short-rounds-slow-seat-disks", layout: Layout{Shards: 2, Round: shortRound, Archive: true}, play: slowSeatDisks(3000)},
	{Name: "shorter-rounds-slow-syncs", layout: Layout{Shards: 2, Round: 100 * ms}, play: syncsTake(200*ms, 3000)},
}

func calmInShortRounds(r *run) {
	r.warmUp(traffic{spends: 90_000})
	r.wait("calm", 5*second).allCertified().moves(0).p99(350 * ms)
}

func (m *machine) kill() { m.Kill() }

// loseShard stops some replicas of one shard for good. Seeds take the shards in turn, and the first has the sequencer.
func loseShard(replicas int, stop func(*machine)) func(*run) {
	return func(r *run) {
		lost := uint16((r.genesis.Seed - 1) % 4)
		r.warmUp(traffic{spends: 20_000})
		r.Run(r.between(0, second))
		r.each(r.Roster.Replicas(lost)[3-replicas:], stop)
		r.wait("others", 8*second).without(lost).allCertified().p99(second)
	}
}

// syncsTake slows every sync of one shard to more than a round. It carries the load all the same.
func syncsTake(d time.Duration, spends float64) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: spends})
		r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = d })
		r.wait("slow", 20*second).allCertified()
		r.wait("sound shard", 5*second).without(1).p99(second)
	}
}

// without leaves out the requests for one shard.
func (p phase) without(shard uint16) phase {
	p.but = func(q *request) bool { return p.run.Genesis.Cut.Owner(q.order.ID[0]).Shard == shard }
	return p
}
