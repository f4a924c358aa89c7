package load

import (
	"slices"
	"time"
)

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

// surgeOnSlowDisks floods a shard whose log takes a round however little is logged.
func surgeOnSlowDisks(syncTime time.Duration) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: 20_000})
		r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = syncTime })
		r.Run(8 * second)
		r.offered.spends *= 6
		r.wait("surge", 4*second).nothingLost()
		r.offered.spends /= 6
		r.wait("5 s later", 20*second).nothingLost().after(5 * second).allCertified()
	}
}

// surgeWithFaults kills the leader and freezes three certifiers, at two and a half times the capacity.
func surgeWithFaults(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.spends = 2.5 * r.capacity()
	r.phase("surge", func() {
		r.Run(3*second + r.between(0, second))
		killLeader(r)
		freezeThree(r.between(2*second, 10*second))(r)
		r.Run(8 * second)
	}).losesNoMoreThan(0)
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

// gatewayStall freezes a gateway for a moment, just before its load rises to what it can well carry.
func gatewayStall(r *run) {
	r.warmUp(traffic{spends: 10_000})
	r.Run(r.between(0, second))
	m := r.gateways[0].m
	m.freeze(true)
	r.Run(300 * ms)
	m.freeze(false)
	r.Run(300 * ms)
	r.offered.spends = 40_000
	r.wait("after", 4*second).certifies(95)
}

// gatewayForgeries offers a gateway more than it can read.
func gatewayForgeries(r *run) {
	r.warmUp(traffic{spends: 10_000})
	r.offered.forgeries = 400_000
	r.wait("flood", 8*second).nothingLost().after(3 * second).certifies(60).certifiedWithin(3 * second)
}

// flood offers ten times the capacity, which a leader has no time even to refuse.
func flood(r *run) {
	r.warmUp(traffic{spends: 18_000})
	capacity := r.capacity()
	r.offered.spends = 10 * capacity
	r.wait("flood", 8*second).goodput(80, capacity).certifiedWithin(5 * second).nothingLost().moves(1)
}

// floodOnNarrowLinks floods a quiet shard whose links carry little, which no step has yet been large enough to show.
func floodOnNarrowLinks(r *run) {
	r.each(r.Roster.Replicas(1), func(m *machine) { m.setLink(50) })
	r.warmUp(traffic{spends: 500})
	r.Run(r.between(0, second))
	r.offered.spends = peak
	flood := r.wait("flood", 3*second)
	flood.atMost("% expired", 0, flood.percent(newSpend, expired)).losesNoMoreThan(0)
}

// surgeWithReads brings lookups with its spends, as real traffic does.
func surgeWithReads(r *run) {
	r.warmUp(traffic{spends: 18_000})
	capacity := r.capacity()
	r.offered = traffic{spends: 4 * capacity, oldStates: capacity}
	r.wait("surge", 10*second).goodput(50, capacity).nothingLost()
}

// forgeries offers a shard more signatures than it can check.
func forgeries(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.forgeries = 500_000
	r.wait("flood", 8*second).nothingLost().certifiedWithin(6 * second).refusalsP99(200 * ms).certifies(40).allCertified()
	r.offered.forgeries = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}

// lookupFlood has old states read faster than a shard can, beside spends that it could serve.
func lookupFlood(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.oldStates = 150_000
	r.wait("flood", 8*second).nothingLost().certifiedWithin(5 * second).certifies(50)
	r.offered.oldStates = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}
