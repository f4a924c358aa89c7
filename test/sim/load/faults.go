package load

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

// slowCommittee has one spell in which certification takes 3 s, and one in which it fails.
// A Spare of 730 MiB gives the room that 330M leaves leave of 2 GiB.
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
	r.wait("failing spell", r.between(2*second, 3*second)).certifies(99).nothingLost().refusesNoMoreThan(15)
	r.failing = false
	r.wait("after", 5*second).allCertified().moves(0)
}

// committeeStandsStill freezes three certifiers for 2 s, on a machine with little to spare. Spends may be
// refused meanwhile for want of a quorum, but not as an overload, and the load must be carried afterwards.
func committeeStandsStill(r *run) {
	r.warmUp(traffic{spends: 120_000})
	r.wait("before", 4*second+r.between(0, second)).allCertified()
	spell := r.phase("spell", func() {
		freezeThree(2 * second)(r)
		r.Run(15 * second)
	}).nothingLost().noOverload().moves(0)
	spell.name = "3 s later"
	spell.after(3 * second).allCertified()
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
	r.wait("lost", 4*second).moves(3)
}

// slowDisks makes every sync of one shard slow. No leader can mend that, so it must refuse what it cannot certify in time.
func slowDisks(r *run) {
	r.warmUp(traffic{spends: 20_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 500 * ms })
	r.wait("slow", 25*second).nothingLost().certifies(99)
}

// farShard puts all of one shard's replicas far from everyone else.
func farShard(r *run) {
	r.warmUp(traffic{spends: 45_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.away = 150 * ms })
	r.wait("far", 14*second).nothingLost().after(6 * second).moves(0).p99(2100 * ms)
}

// farQuietShard has too few spends for early steps, and a committee so slow that no close can be foreseen.
func farQuietShard(r *run) {
	r.each(r.Roster.Replicas(1), func(m *machine) { m.away = 150 * ms })
	r.warmUp(traffic{spends: 500})
	r.wait("far", 25*second).after(5 * second).allCertified().p99(7 * second)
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

// coresComeBack ends a shortage while the load that it could not carry goes on.
func coresComeBack(r *run) {
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(0.05) })
	r.warmUp(traffic{spends: 100_000})
	r.Run(5 * second)
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(8) })
	r.wait("3 s later", 5*second).after(3 * second).certifies(97)
}

// slowSplit splits a shard, which can build nothing until the slow committee has certified that.
func slowSplit(r *run) {
	r.warmUp(traffic{spends: 100_000})
	for _, id := range r.Split(1, 224) {
		r.addMachine(id).Restart()
	}
	r.wait("split", 12*second).nothingLost().moves(0)
}

// slowerSplit splits a shard under a committee that takes 3 s, at a load that it carries otherwise.
func slowerSplit(r *run) {
	r.warmUp(traffic{spends: 20_000})
	r.Run(9 * second)
	for _, id := range r.Split(1, 224) {
		r.addMachine(id).Restart()
	}
	r.wait("split", 15*second).allCertified().nothingLost().moves(0)
}

// hungDisks stops every disk of one shard for longer than a spend's deadline, while rounds go on.
func hungDisks(r *run) {
	r.warmUp(traffic{spends: 30_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 12 * second })
	hung := r.wait("hung", 12*second).nothingLost().losesNoMoreThan(15)
	hung.name = "5 s later"
	hung.after(5 * second).nothingLost().losesNoMoreThan(1)
}

// quietShardHangs hangs the disks of one of two shards, under so little traffic that no queue shows it.
func quietShardHangs(r *run) {
	r.warmUp(traffic{spends: 3000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 12 * second })
	hung := r.wait("hung", 10*second).nothingLost().losesNoMoreThan(15)
	hung.atLeast("% refused", 36, hung.percent(newSpend, refused))
}

// weakCertifiers leaves the committee cores for about half of the load.
func weakCertifiers(r *run) {
	r.warmUp(traffic{spends: 60_000})
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(0.2) })
	r.wait("weak", 15*second).certifies(60).certifiedWithin(5500 * ms).nothingLost()
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(8) })
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified().certifiedWithin(1500 * ms)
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
	r.wait("lost", 14*second).moves(3).nothingLost().losesNoMoreThan(2)
	r.Hook = usual
	r.wait("5 s later", 8*second).after(5 * second).allCertified()
}

// verySlowDisks makes one shard's syncs take longer than a round, so that marking a spend takes four
// rounds. The shard must refuse most of its spends.
func verySlowDisks(r *run) {
	r.warmUp(traffic{spends: 20_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 1500 * ms })
	r.wait("slow", 25*second).nothingLost()
}
