package load

import (
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/test/sim/load/work"
)

// gatewayScenarios are those in which the gateway is what runs short, or thinks so.
var gatewayScenarios = []Scenario{
	{Name: "gateway-after-outage", layout: Layout{Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms, Impatient: 0.2}, play: gatewayAfterOutage},
	{Name: "gateway-sudden-load", layout: Layout{Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms}, play: gatewaySuddenLoad},
	{Name: "gateway-slow-shard", layout: Layout{Gateways: 1, GatewayCores: 2}, play: gatewaySlowShard},
	{Name: "gateway-surge-10x", layout: Layout{Gateways: 1, GatewayCores: 1}, play: gatewayFlood},
	{Name: "on-sale-at-a-gateway", layout: Layout{Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms, Stubborn: 0.2}, play: onSale},
	{Name: "on-sale-at-a-shard", layout: Layout{ReplicaCores: 1, CertifyDelay: 1500 * ms, Stubborn: 0.2}, play: onSale},
	{Name: "on-sale-on-one-machine", layout: Layout{Gateways: 1, SharedCores: 4, CertifyDelay: 1500 * ms, Stubborn: 0.2}, play: onSale},
	{Name: "line-at-a-gateway", layout: Layout{Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms}, play: line(18_000)},
	{Name: "line-at-a-shard", layout: Layout{ReplicaCores: 1, CertifyDelay: 1500 * ms}, play: line(18_000)},
	{Name: "line-on-one-machine", layout: Layout{Gateways: 1, SharedCores: 4, CertifyDelay: 1500 * ms}, play: line(18_000)},
	{Name: "line-beside-a-dead-shard", layout: Layout{Shards: 4, Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms}, play: lineBesideADeadShard},
	{Name: "gateway-heavy-caller", layout: Layout{Gateways: 1, GatewayCores: 1}, play: heavyCaller},
	{Name: "shard-heavy-caller", layout: Layout{ReplicaCores: 1}, play: heavyCaller},
	{Name: "gateway-two-large-callers", layout: Layout{Gateways: 1, GatewayCores: 1}, play: twoLargeCallers},
	{Name: "shard-two-large-callers", layout: Layout{ReplicaCores: 1}, play: twoLargeCallers},
	{Name: "two-large-callers-after-an-outage", layout: Layout{Gateways: 1, ReplicaCores: 1, Impatient: 0.2}, play: floodAfterAnOutage},
	{Name: "another-callers-lookups", layout: Layout{ReplicaCores: 1}, play: anotherCallersLookups},
}

// gatewayAfterOutage leaves a gateway that is four fifths used with several rounds' proofs at once, and their clients' polls.
func gatewayAfterOutage(r *run) {
	r.warmUp(traffic{spends: 18_000})
	r.Run(2 * second)
	r.offered.spends = 0.8 * r.capacity()
	r.wait("before", 5*second+r.between(0, second)).allCertified()
	r.failing = true
	r.Run(10 * second)
	r.failing = false
	r.wait("5 s later", 20*second).after(5 * second).certifies(99)
}

// gatewaySuddenLoad doubles the load, to four fifths of what a gateway carries. Its answers then queue for most of each round.
func gatewaySuddenLoad(r *run) {
	r.warmUp(traffic{spends: 14_000})
	r.Run(2 * second)
	capacity := r.capacity()
	r.Run(r.between(0, second))
	r.offered.spends = 0.8 * capacity
	r.wait("after", 10*second).allCertified()
}

// gatewaySlowShard has the only shard answer lookups late. The gateway has all the room that it had.
func gatewaySlowShard(r *run) {
	r.warmUp(traffic{spends: 20_000, unspent: 20_000})
	r.each(r.Roster.Replicas(0), func(m *machine) { m.toGateways = 800 * ms })
	r.wait("slow", 10*second).allCertified()
}

// gatewayFlood offers ten times the capacity, which a gateway has no time even to read.
func gatewayFlood(r *run) {
	r.warmUp(traffic{spends: 18_000})
	capacity := r.capacity()
	r.offered.spends = 10 * capacity
	r.wait("flood", 15*second).goodput(90, capacity).nothingLost()
	r.offered.spends = 18_000
	r.wait("5 s later", 8*second).after(5 * second).p99(1300 * ms).allCertified()
}

// onSale offers four times the capacity. Those who were refused keep asking, and soon outnumber the new spends.
func onSale(r *run) {
	r.warmUp(traffic{spends: 14_000})
	r.Run(2 * second)
	capacity := r.capacity()
	r.offered.spends = 4 * capacity
	r.wait("surge", 16*second).after(second).goodput(90, capacity).refusalsP99(250 * ms).moves(1)
	r.offered.spends = capacity / 2
	r.wait("5 s later", 10*second).after(5 * second).certifies(99)
}

// heavyCaller has a few callers send true spends at twice the capacity, beside many who use half of it.
func heavyCaller(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.heavy = 2 * r.capacity()
	r.wait("flood", 10*second).allCertified()
}

// twoLargeCallers is heavyCaller with all the sound clients under one maker, and the flood under another. Neither is far lighter.
func twoLargeCallers(r *run) {
	r.useTwoMakers()
	heavyCaller(r)
}

// floodAfterAnOutage is twoLargeCallers while the shard still says that it is catching up.
func floodAfterAnOutage(r *run) {
	r.useTwoMakers()
	r.warmUp(traffic{spends: 15_000})
	r.Run(3 * second)
	capacity := r.capacity()
	failFor(2 * second)(r)
	r.Run(3 * second)
	r.offered.heavy = 2 * capacity
	r.wait("flood", 10*second).allCertified()
}

func (r *run) useTwoMakers() {
	for _, clients := range [][]*client{r.clients, r.attackers} {
		maker := make([]admission.Group, r.gatewayCount())
		for _, c := range clients {
			for i := range c.accounts {
				c.accounts[i].Group = &maker[i]
			}
		}
	}
}

// anotherCallersLookups is lookupFlood from callers who do nothing else.
func anotherCallersLookups(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.trawls = 150_000
	r.wait("flood", 10*second).allCertified().certifiedWithin(5 * second)
	r.offered.trawls = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}

// line has an endless line of one maker's phones called at each gateway's pace, beside terminals at a tenth of the capacity.
func line(warm float64) func(*run) {
	return func(r *run) {
		r.warmUp(traffic{spends: warm})
		r.Run(2 * second)
		capacity := r.capacity()
		r.offered.spends = capacity / 10
		r.Run(10 * second)
		sale := r.phase("sale", func() {
			for i, g := range r.gateways {
				r.callPhones(g, i, new(admission.Group), r.Elapsed()+40*second)
			}
			r.Run(40 * second)
		}).allCertified().p99(3500 * ms)
		sale.atMost("% of phones not certified", 0, sale.percent(patientSpend, refused, expired, unknown))
		steady := sale.after(15 * second)
		steady.atLeast("% of capacity certified", 85, func() float64 {
			spends := len(steady.waits(patientSpend, certified)) + len(steady.waits(newSpend, certified))
			return 100 * float64(spends*work.Scale) / (steady.to - steady.from).Seconds() / capacity
		})
	}
}

// lineBesideADeadShard freezes one shard of four in a sale. Its phones are called like any others, and then retry.
func lineBesideADeadShard(r *run) {
	const dead, shards = 3, 4
	r.warmUp(traffic{spends: 18_000})
	r.Run(2 * second)
	r.offered.spends = r.capacity() / 10
	r.callPhones(r.gateways[0], 0, new(admission.Group), r.Elapsed()+45*second)
	before := r.wait("before", 15*second).after(10 * second)
	r.each(r.Roster.Replicas(dead), func(m *machine) { m.freeze(true) })
	down := r.wait("down", 30*second).after(10 * second)
	rate := func(p phase) float64 {
		return float64(len(p.waits(patientSpend, certified))) / (p.to - p.from).Seconds()
	}
	down.atLeast("% of their share that the other shards' phones get", 75, func() float64 {
		return 100 * rate(down) / rate(before) * shards / (shards - 1)
	})
	down.atMost("terminals' p99 at those, s", 4, func() float64 {
		waits := down.waits(newSpend, certified)
		return quantile(waits, len(waits), 0.99)
	})
}

// callPhones plays a waiting room that is never empty.
func (r *run) callPhones(g *gateway, home int, maker *admission.Group, until time.Duration) {
	const every, trip = 10 * ms, 200 * ms
	g.lineUntil = until
	var owed float64
	var call func()
	call = func() {
		for owed += g.controller.Room().Pace * every.Seconds(); owed >= 1; owed-- {
			phone, o := r.newClient(home), r.fresh()
			phone.accounts[home].Group, o.Called = maker, true
			r.After(r.between(0, trip), func() { r.send(phone, patientSpend, o) })
		}
		if r.Elapsed() < until {
			r.After(every, call)
		}
	}
	call()
}
