package load

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// These scenarios interrupt a network that has a fifth of its capacity to spare, and ask how it comes back.

// littleToSpare is the machine that they run on. A backlog there competes with new spends for the same cores.
var littleToSpare = Layout{SharedCores: 8, CertifyDelay: 1500 * ms, Impatient: 0.2}

// loadTo brings the load to a share of the capacity.
func (r *run) loadTo(share float64) {
	r.warmUp(traffic{spends: 55_000})
	r.Run(2 * second)
	r.offered.spends = share * r.capacity()
	r.wait("before", 4*second+r.between(0, second)).allCertified()
}

// shortOutage must cost nothing but time.
func shortOutage(moves int, outage func(*run)) func(*run) {
	return func(r *run) {
		r.loadTo(0.8)
		r.phase("outage and after", func() {
			outage(r)
			r.Run(14 * second)
		}).allCertified().nothingLost().moves(moves)
	}
}

// longOutage has new spends refused, as rounds pause. Its backlog must not keep others out for long.
func longOutage(share float64) func(*run) {
	return func(r *run) {
		r.loadTo(share)
		r.phase("outage", func() { failFor(10 * second)(r) }).moves(0)
		r.wait("first 5 s", 5*second).moves(0)
		r.wait("from 5 s after", 10*second).eachSecondCertifies(99).noOverload().nothingLost().moves(0)
	}
}

// nearlyFull leaves so little to spare that a backlog cannot go unless some spends are refused.
const nearlyFull = 0.95

// outageWhenNearlyFull may cost spends for a while, but the load that was carried before must be carried again.
func outageWhenNearlyFull(outage func(*run)) func(*run) {
	return func(r *run) {
		r.loadTo(nearlyFull)
		r.phase("outage and after", func() {
			outage(r)
			r.Run(10 * second)
		}).nothingLost().noOverload()
		r.wait("from 10 s after", 10*second).allCertified()
	}
}

// freezeThree stops three certifiers for a while.
func freezeThree(d time.Duration) func(*run) {
	return func(r *run) {
		three := r.Roster.Certifiers()[:3]
		r.each(three, func(m *machine) { m.freeze(true) })
		r.Run(d)
		r.each(three, func(m *machine) { m.freeze(false) })
	}
}

func failFor(d time.Duration) func(*run) {
	return func(r *run) {
		r.failing = true
		r.Run(d)
		r.failing = false
	}
}

// certifySlowly makes certification take 3 s.
func certifySlowly(r *run) {
	usual := r.Hook
	r.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.PrepareVote, *ballot.CommitVote:
			p.Delay = 1500 * ms
		}
	}
	r.Run(10 * second)
	r.Hook = usual
}

func killLeader(r *run) {
	m := r.leaders[0].machine
	m.Kill()
	r.Run(4 * second)
	m.Restart()
}

// shardLosesTheSeats holds up all that one shard sends to the certifiers for 2 s, while rounds go on without it.
func shardLosesTheSeats(r *run) {
	r.warmUp(traffic{spends: 40_000})
	r.offered.spends = 0.8 * r.capacity()
	r.wait("before", 3*second+r.between(0, second)).allCertified()
	usual, mended := r.Hook, r.Elapsed()+2*second
	r.Hook = func(p *simloop.Packet) {
		usual(p)
		if r.machineOf(p.From).id.Shard == 1 && r.machineOf(p.To).id.Role == roster.Certifier {
			p.Delay = max(mended-r.Elapsed(), 0)
		}
	}
	r.wait("outage and after", 14*second).nothingLost().noOverload().moves(0)
}

// quietOutage kills three certifiers for 10 s under a small part of the capacity. The
// clients who waited then come all at once, and are far more than the usual and no overload.
func quietOutage(spends float64) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: spends})
		r.Run(3*second + r.between(0, second))
		three := r.Roster.Certifiers()[:3]
		r.phase("outage and after", func() {
			r.each(three, func(m *machine) { m.Kill() })
			r.Run(10 * second)
			r.each(three, func(m *machine) { m.Restart() })
			r.Run(8 * second)
		}).noOverload()
	}
}

// slowSeatDisks slows the syncs of three certifiers, so that every step and mark waits for one of them.
func slowSeatDisks(spends float64) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: spends})
		r.Run(r.between(0, second))
		r.each(r.Roster.Certifiers()[:3], func(m *machine) { m.syncTime = 500 * ms })
		r.wait("slow", 20*second).allCertified().moves(0)
	}
}

// suddenLoad gives an idle network, all at once, a load that it can carry. Its
// first moments are slow, as they are for a process whose memory and caches are cold.
func suddenLoad(spends float64) func(*run) {
	return func(r *run) {
		r.Run(5*second + r.between(0, second))
		r.offered.spends = spends
		r.phase("sudden", func() {
			r.Run(r.between(50*ms, 300*ms))
			r.each(r.Roster.Replicas(0), func(m *machine) { m.cpu.change(func() { m.jobCores = 0.01 }) })
			r.Run(400 * ms)
			r.each(r.Roster.Replicas(0), func(m *machine) { m.freeze(false) })
			r.Run(10 * second)
		}).allCertified().moves(0)
	}
}

// eachSecondCertifies holds the worst second of a phase to a share.
func (p phase) eachSecondCertifies(percent float64) phase {
	return p.atLeast("% certified in the worst second", percent, func() float64 {
		worst := 100.0
		for from := p.from; from+second <= p.to; from += second {
			worst = min(worst, phase{run: p.run, from: from, to: from + second}.percent(newSpend, certified)())
		}
		return worst
	})
}
