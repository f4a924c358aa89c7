package load

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Scenario is a story with targets.
type Scenario struct {
	Name string
	// Open marks one whose targets the product does not yet meet. Tests leave it out unless asked.
	Open bool

	layout Layout
	play   func(*run)
}

const (
	ms, second = time.Millisecond, time.Second
	peak       = 150_000
)

// oneMachine is that of docs/performance.md, less the cores that bench takes, and those that its host does.
var oneMachine = Layout{SharedCores: 22, Impatient: 0.2}

// Scenarios lists them all.
var Scenarios = []Scenario{
	{Name: "bursts", layout: oneMachine, play: bursts},
	{Name: "old-states", layout: oneMachine, play: oldStates},
	{Name: "hostile-tenth", layout: oneMachine, play: hostileTenth},
	{Name: "slow-committee", layout: Layout{SharedCores: 22, CertifyDelay: 1500 * ms, Spare: 730 << 20, Impatient: 0.2}, play: slowCommittee},

	{Name: "leader-killed", layout: oneMachine, play: leaderFails(kill)},
	{Name: "leader-starved", Open: true, layout: oneMachine, play: leaderFails(starve)},
	{Name: "leader-silent-mid-round", layout: Layout{}, play: midRound(silence, 1200*ms)},
	{Name: "leader-starved-mid-round", layout: Layout{}, play: midRound(starve, 1400*ms)},
	{Name: "leader-on-old-disk", layout: oneMachine, play: leaderFails(restore)},

	{Name: "surge-2x", Open: true, layout: oneMachine, play: surge(100_000, 2)},
	{Name: "surge-4x", Open: true, layout: oneMachine, play: surge(100_000, 4)},
	{Name: "shard-surge-2x", layout: Layout{ReplicaCores: 1, Impatient: 0.2}, play: surge(18_000, 2)},
	{Name: "shard-surge-4x", layout: Layout{ReplicaCores: 1, Impatient: 0.2}, play: surge(18_000, 4)},
	{Name: "gateway-surge-2x", layout: Layout{Gateways: 1, GatewayCores: 1, Impatient: 0.2}, play: surge(18_000, 2)},
	{Name: "gateway-surge-4x", Open: true, layout: Layout{Gateways: 1, GatewayCores: 1, Impatient: 0.2}, play: surge(18_000, 4)},
	{Name: "gateway-link-surge", layout: Layout{Gateways: 1, GatewayMbit: 300, Impatient: 0.2}, play: surge(15_000, 2)},

	{Name: "sick-disk", layout: Layout{}, play: sickLeader(func(m *machine) { m.syncTime = 400 * ms })},
	{Name: "sick-distance", layout: Layout{}, play: sickLeader(func(m *machine) { m.away = 200 * ms })},
	{Name: "sick-link", layout: Layout{}, play: sickLeader(func(m *machine) { m.setLink(200) })},
	{Name: "sick-processor", layout: Layout{}, play: sickLeader(func(m *machine) { m.setCores(0.4) })},
	{Name: "sick-in-turn", layout: Layout{}, play: sickInTurn},
	{Name: "weak-favourite", layout: Layout{}, play: weakFavourite},
	{Name: "short-rounds", layout: Layout{Shards: 2, Round: 100 * ms}, play: shortRounds},
	{Name: "slow-disks", layout: Layout{Shards: 2}, play: slowDisks},
	{Name: "very-slow-disks", layout: Layout{Shards: 2}, play: verySlowDisks},
	{Name: "far-shard", layout: Layout{Shards: 3}, play: farShard},
	{Name: "far-committee", layout: Layout{Shards: 2}, play: farCommittee},
	{Name: "narrow-links", layout: Layout{Shards: 2}, play: narrowLinks},
	{Name: "stalls", layout: Layout{Shards: 2}, play: stalls},
	{Name: "shard-surge-10x", layout: Layout{ReplicaCores: 1}, play: flood},
	{Name: "forgeries", layout: Layout{ReplicaCores: 1}, play: forgeries},
	{Name: "hung-disks", layout: Layout{Shards: 2}, play: hungDisks},
	{Name: "weak-certifiers", layout: Layout{Shards: 2}, play: weakCertifiers},
	{Name: "silent-certifiers", layout: Layout{Shards: 2}, play: silentCertifiers},
	{Name: "lookup-flood", Open: true, layout: Layout{ReplicaCores: 1}, play: lookupFlood},
}

// warmUp offers some traffic until the shard has settled.
func (r *run) warmUp(offered traffic) {
	r.offered = offered
	r.Run(3 * second)
}

// bursts doubles the peak for moments, beside reads of old states.
func bursts(r *run) {
	r.warmUp(traffic{spends: peak, oldStates: 20_000})
	r.phase("bursts", func() {
		for range 3 {
			r.offered.spends = 2 * peak
			r.Run(r.between(250*ms, 500*ms))
			r.offered.spends = peak
			r.Run(r.between(3*second, 6*second))
		}
	}).p99(1300 * ms).allCertified().moves(0)
}

func oldStates(r *run) {
	r.warmUp(traffic{spends: 100_000, oldStates: 60_000})
	r.wait("reads", 5*second).p99(1300 * ms).allCertified().lookupsP99(100 * ms).moves(0)
}

func hostileTenth(r *run) {
	r.warmUp(traffic{spends: 0.9 * peak, forgeries: 0.05 * peak, crafted: 0.05 * peak})
	r.wait("attack", 8*second).p99(1300 * ms).allCertified().moves(0)
}

// slowCommittee has one spell in which certification takes 3 s, and one in which it fails.
// Its Spare gives the room that 330M leaves leave of 2 GiB.
func slowCommittee(r *run) {
	r.warmUp(traffic{spends: 135_000})
	r.wait("before", 2*second).allCertified()
	usual := r.Hook
	r.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.PrepareVote, *ballot.CommitVote:
			p.Delay = 1500 * ms
		}
	}
	r.wait("slow spell", r.between(6*second, 12*second)).certifies(99).nothingLost().moves(0)
	r.Hook = usual
	r.wait("between", 5*second).allCertified().moves(0)
	r.failing = true
	r.wait("failing spell", r.between(2*second, 3*second)).certifies(99).nothingLost()
	r.failing = false
	r.wait("after", 5*second).allCertified().moves(0)
}

// leaderFails runs a fault, which takes a few seconds and is given a copy of the leader's disk from some time before.
func leaderFails(fault func(m *machine, old *disk.Mem)) func(*run) {
	return func(r *run) {
		m := r.leaders[0].machine
		old := m.Disk.Clone()
		r.warmUp(traffic{spends: peak})
		r.phase("20 s", func() {
			r.Run(r.between(2*second, 3*second))
			end := r.Elapsed() + 17500*ms
			fault(m, old)
			r.Run(end - r.Elapsed())
		}).p99(1500 * ms).allCertified().moves(1)
	}
}

// midRound runs a fault from about half a round after a close. The change of leader must then cost little.
func midRound(fault func(*machine, *disk.Mem), longest time.Duration) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: 40_000})
		r.phase("fault", func() {
			r.Run(600 * ms)
			fault(r.leaders[0].machine, nil)
		}).certifiedWithin(longest).allCertified().moves(1)
	}
}

func silence(m *machine, _ *disk.Mem) {
	m.freeze(true)
	m.run.Run(4 * second)
	m.freeze(false)
}

func kill(m *machine, _ *disk.Mem) {
	m.Kill()
	m.run.Run(m.run.between(0, 3*second))
	m.Restart()
}

func restore(m *machine, old *disk.Mem) {
	m.Kill()
	m.Disk = old
	kill(m, nil)
}

// starve lets it run for a quarter of the time.
func starve(m *machine, _ *disk.Mem) {
	for range 60 {
		m.freeze(true)
		m.run.Run(75 * ms)
		m.freeze(false)
		m.run.Run(25 * ms)
	}
}

// surge offers a multiple of the capacity, between spells of the usual rate.
func surge(usual, times float64) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: usual})
		capacity := r.capacity()
		r.Run(r.between(0, second))
		r.offered.spends = times * capacity
		r.wait("surge", 10*second).
			goodput(90, capacity).certifiedWithin(5 * second).refusalsP99(200 * ms).nothingLost().moves(1)
		r.offered.spends = usual
		r.wait("3 s later", 6*second).after(3 * second).p99(1300 * ms).allCertified()
	}
}

// capacity is the rate at which the busiest processor or link would be full, going by its use in the next few seconds.
func (r *run) capacity() float64 {
	const period = 3 * second
	use := func() (shares []float64) {
		for _, m := range r.machines {
			shares = append(shares, m.cpu.used/m.cpu.capacity, m.link.used/m.link.capacity)
		}
		return shares
	}
	before := use()
	r.Run(period)
	shares := use()
	for i := range shares {
		shares[i] -= before[i]
	}
	return r.offered.spends * period.Seconds() / slices.Max(shares)
}

// sickLeader impairs a leader whose followers are well.
func sickLeader(impair func(*machine)) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: 20_000})
		r.Run(r.between(0, second))
		impair(r.leaders[0].machine)
		sick := r.wait("sick", 12*second).allCertified().moves(1)
		sick.name = "3 s later"
		sick.after(3 * second).p99(1200 * ms)
	}
}

// sickInTurn slows each leader's disk until it has gone. So the third must yield to one that rests.
func sickInTurn(r *run) {
	r.warmUp(traffic{spends: 10_000})
	for range 3 {
		m := r.leaders[0].machine
		well := m.syncTime
		m.syncTime = 600 * ms
		r.wait("sick", 5*second).allCertified().after(2 * second).p99(1200 * ms)
		m.syncTime = well
		r.Run(2 * second)
	}
}

// weakFavourite gives the preferred replica a link that is enough to follow with, and not to lead.
func weakFavourite(r *run) {
	r.warmUp(traffic{spends: 2000})
	r.leaders[0].setLink(10)
	r.wait("two minutes", 120*second).nothingLost().moves(3)
}

// shortRounds has one shard's witnesses lost where four rounds are less than a new leader needs to start.
func shortRounds(r *run) {
	r.warmUp(traffic{spends: 5000})
	r.loseWitnesses()
	r.wait("lost", 4*second).moves(4)
}

// slowDisks makes every sync of one shard slow. No leader can mend that, so it must refuse what it cannot certify in time.
func slowDisks(r *run) {
	r.warmUp(traffic{spends: 20_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 500 * ms })
	r.wait("slow", 25*second).nothingLost().certifies(99)
}

func (r *run) each(nodes []roster.Node, f func(*machine)) {
	for _, n := range nodes {
		f(r.machineOf(r.Node(n.Name)))
	}
}

// farShard puts all of one shard's replicas far from everyone else.
func farShard(r *run) {
	r.warmUp(traffic{spends: 45_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.away = 150 * ms })
	r.wait("far", 14*second).nothingLost().after(6 * second).moves(0).p99(2100 * ms)
}

func farCommittee(r *run) {
	r.warmUp(traffic{spends: 60_000})
	r.each(r.Roster.Certifiers(), func(m *machine) { m.away = 250 * ms })
	r.wait("far", 12*second).allCertified().moves(0).after(3 * second).p99(3 * second)
}

// narrowLinks leaves one shard's replicas with links that carry about half of its load.
func narrowLinks(r *run) {
	r.warmUp(traffic{spends: 60_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.setLink(600) })
	r.wait("narrow", 15*second).certifies(65).certifiedWithin(5 * second).nothingLost()
	r.each(r.Roster.Replicas(1), func(m *machine) { m.setLink(25_000) })
	r.wait("3 s later", 6*second).after(3 * second).p99(1300 * ms).allCertified()
}

// stalls freezes the committee for a moment, and then for longer than rounds can wait.
func stalls(r *run) {
	r.warmUp(traffic{spends: 60_000})
	stall := func(d time.Duration) {
		r.Run(r.between(0, second))
		r.each(r.Roster.Certifiers(), func(m *machine) { m.freeze(true) })
		r.Run(d)
		r.each(r.Roster.Certifiers(), func(m *machine) { m.freeze(false) })
	}
	r.phase("short stall", func() { stall(second); r.Run(second) }).allCertified().certifiedWithin(2500 * ms).moves(0)
	r.Run(2 * second)
	r.phase("long stall", func() { stall(5 * second) }).nothingLost().moves(0)
	r.wait("3 s later", 6*second).moves(0).after(3 * second).p99(1300 * ms).allCertified()
}

// flood offers ten times the capacity, which a leader has no time even to refuse.
func flood(r *run) {
	r.warmUp(traffic{spends: 18_000})
	capacity := r.capacity()
	r.offered.spends = 10 * capacity
	r.wait("flood", 8*second).goodput(80, capacity).certifiedWithin(5 * second).nothingLost().moves(1)
}

// forgeries offers a shard more signatures than it can check.
func forgeries(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.forgeries = 500_000
	r.wait("flood", 8*second).nothingLost().certifiedWithin(6 * second).refusalsP99(200 * ms).certifies(40)
	r.offered.forgeries = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}

// hungDisks stops every disk of one shard for longer than a spend's deadline, while rounds go on.
func hungDisks(r *run) {
	r.warmUp(traffic{spends: 30_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 12 * second })
	r.wait("hung", 12*second).after(5 * second).nothingLost()
}

// weakCertifiers leaves the committee cores for about half of the load.
func weakCertifiers(r *run) {
	r.warmUp(traffic{spends: 60_000})
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(0.2) })
	r.wait("weak", 15*second).certifies(60).certifiedWithin(5500 * ms).nothingLost()
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(8) })
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}

func (r *run) loseWitnesses() {
	r.Hook = func(p *simloop.Packet) {
		_, witness := p.Message.(*wire.SlicePart)
		p.Drop = witness && r.machineOf(p.From).id.Shard == 1
	}
}

// silentCertifiers loses one shard's witnesses for longer than a spend's deadline, while rounds go on.
func silentCertifiers(r *run) {
	r.warmUp(traffic{spends: 30_000})
	usual := r.Hook
	r.loseWitnesses()
	lost := r.wait("lost", 14*second).moves(3)
	lost.atMost("% expired or unknown", 8.5, lost.percent(newSpend, expired, unknown))
	r.Hook = usual
	r.wait("5 s later", 8*second).after(5 * second).allCertified()
}

// lookupFlood has old states read faster than a shard can, beside spends that it could serve.
func lookupFlood(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.oldStates = 150_000
	r.wait("flood", 8*second).nothingLost().certifiedWithin(5 * second).certifies(50)
	r.offered.oldStates = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}
