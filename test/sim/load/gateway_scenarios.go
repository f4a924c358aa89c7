package load

// gatewayScenarios are those in which the gateway is what runs short, or thinks so.
var gatewayScenarios = []Scenario{
	{Name: "gateway-after-outage", layout: Layout{Gateways: 1, GatewayCores: 1, CertifyDelay: 1500 * ms, Impatient: 0.2}, play: gatewayAfterOutage},
	{Name: "gateway-slow-shard", layout: Layout{Gateways: 1, GatewayCores: 2}, play: gatewaySlowShard},
	{Name: "gateway-surge-10x", layout: Layout{Gateways: 1, GatewayCores: 1}, play: gatewayFlood},
	{Name: "gateway-heavy-caller", layout: Layout{Gateways: 1, GatewayCores: 1}, play: heavyCaller},
	{Name: "shard-heavy-caller", layout: Layout{ReplicaCores: 1}, play: heavyCaller},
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

// heavyCaller has a few callers send true spends at twice the capacity, beside many who use half of it.
func heavyCaller(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.heavy = 2 * r.capacity()
	r.wait("flood", 10*second).allCertified()
}

// anotherCallersLookups is lookupFlood from callers who do nothing else.
func anotherCallersLookups(r *run) {
	r.warmUp(traffic{spends: 15_000})
	r.offered.trawls = 150_000
	r.wait("flood", 10*second).allCertified().certifiedWithin(5 * second)
	r.offered.trawls = 0
	r.wait("3 s later", 5*second).after(3 * second).p99(1300 * ms).allCertified()
}
