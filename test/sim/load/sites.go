package load

import (
	"maps"
	"slices"
	"time"

	requests "keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/test/sim"
)

// These scenarios lose one of four sites at the peak. Leaders, and the gateways that are left, use about half of their cores.

var fourSites = Layout{Shards: 4, Gateways: 4, ReplicaCores: 2, GatewayCores: 3, Impatient: 0.2}

var siteScenarios = []Scenario{
	{Name: "four-calm-sites", layout: Layout{Shards: 12, Gateways: 8, ReplicaCores: 2, GatewayCores: 4}, play: stayCalm},
	{Name: "site-turns-slow", layout: fourSites, play: loseSite(turnSlow(600*ms), 3*second)},
	{Name: "site-turns-400-ms-slow", layout: fourSites, play: loseSite(turnSlow(400*ms), 3*second)},
	{Name: "site-turns-250-ms-slow", layout: fourSites, play: loseSite(turnSlow(250*ms), 3*second)},
	{Name: "site-crashes", layout: fourSites, play: loseSite((*site).crash, untilLeadsReturn)},
	{Name: "site-goes-silent", layout: fourSites, play: loseSite((*site).goSilent, 3*second)},
	{Name: "site-is-cut-off", layout: fourSites, play: loseSite((*site).cutOff, 3*second)},
	{Name: "site-freezes", layout: fourSites, play: loseSite((*site).freeze, 3*second)},
	{Name: "on-sale-in-four-sites", layout: Layout{Shards: 4, Gateways: 4, ReplicaCores: 1, GatewayCores: 1.5, Stubborn: 0.2}, play: onSaleInFourSites},
}

const (
	betweenSites     = 15 * ms // each way
	untilLeadsReturn = 28 * second
	// probeTime is how long a client takes to find that its gateway is silent.
	probeTime = 500 * ms
)

// site is the one that fails.
type site struct {
	*run
	name     string
	machines []*machine

	cut, mute bool // from the other sites, and towards its clients
	slowBy    time.Duration
	unheard   map[*client]time.Duration // since when each has waited for a mute gateway
}

// stayCalm loses no site. Its target leaves 60 ms of the aim to real machines.
func stayCalm(r *run) {
	r.Roster = sim.InFourSites(r.Roster)
	r.watchSite("")
	r.warmUp(traffic{spends: peak})
	r.Run(3 * second)
	r.wait("calm", 5*second).allCertified().moves(0).p99(1290 * ms)
}

// loseSite runs a fault, which returns its end, for longer than a spend's deadline. Seeds take the sites in turn.
func loseSite(fault func(*site) (end func()), afterwards time.Duration) func(*run) {
	return func(r *run) {
		r.Roster = sim.InFourSites(r.Roster)
		s := r.watchSite(r.Roster.Sites()[(r.genesis.Seed-1)%4])
		r.warmUp(traffic{spends: peak})
		r.wait("before", 2*second+r.between(0, second)).allCertified().p99(1500 * ms)
		r.Run(2 * second)
		lost := r.phase("lost", func() {
			end := fault(s)
			r.Run(12 * second)
			end()
		})
		for _, p := range []phase{lost.after(-2 * second), r.wait("back", afterwards)} {
			p.allCertified().atMost("p99.9, s", 3, func() float64 { return quantile(p.waits(newSpend, certified), len(p.waits(newSpend)), 0.999) })
		}
	}
}

// onSaleInFourSites loses no site, but fills the gateways, the leaders and the seats all at once.
func onSaleInFourSites(r *run) {
	const usual = 60_000
	r.Roster = sim.InFourSites(r.Roster)
	r.watchSite("")
	r.each(r.Roster.Certifiers(), func(m *machine) { m.setCores(0.7) })
	r.warmUp(traffic{spends: usual})
	r.Run(4 * second)
	capacity := r.capacity()
	r.offered.spends = 1.5 * capacity
	r.wait("surge", 25*second).goodput(70, capacity).certifiedWithin(10 * second).nothingLost()
	r.offered.spends = usual
	r.wait("10 s later", 13*second).after(10 * second).allCertified().p99(1600 * ms)
}

// watchSite puts the distance between all sites, and has links and clients obey the state of one.
func (r *run) watchSite(name string) *site {
	s, siteOf := &site{run: r, name: name, unheard: map[*client]time.Duration{}}, map[*simloop.Node]string{}
	for _, m := range r.machines {
		m.id, _ = r.Roster.Node(m.Name)
		if siteOf[m.Node] = m.id.Site; m.id.Site == name {
			s.machines = append(s.machines, m)
		}
	}
	r.Hook = func(p *simloop.Packet) {
		if from, to := siteOf[p.From], siteOf[p.To]; from != to {
			p.Delay, p.Drop = betweenSites, s.cut && (from == name || to == name)
			if from == name {
				p.Delay += s.slowBy
			}
		}
	}
	for _, c := range r.clients { // as the SDKs do, so that a lost gateway's clients do not all land on one other
		rest := c.order[1:]
		r.dice.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
	s.reviewGateways()
	return s
}

// reviewGateways does what a gateway's own timer does, and tells clients of the streams that have failed.
func (s *site) reviewGateways() {
	s.After(catchUpEvery, s.reviewGateways)
	for _, g := range s.gateways {
		g.post(func() { g.view.ReviewSite(g.m.id) })
	}
	for at := time.Duration(0); at < catchUpEvery; at += 50 * ms {
		s.After(at, s.tellClients)
	}
}

func (s *site) tellClients() {
	for _, q := range slices.Backward(s.requests) {
		if s.Elapsed()-q.born > clientTimeout {
			return
		}
		if q.ended != 0 {
			continue
		}
		for _, number := range slices.Sorted(maps.Keys(q.tries)) {
			switch t := q.tries[number]; {
			case t == nil:
			case t.gateway.over() || t.gateway.view.Isolated() && !s.mute:
				q.step(requests.Event{Kind: requests.Lost, Try: number})
			case !s.mute || t.gateway.m.id.Site != s.name:
			case s.unheard[q.client] == 0:
				s.unheard[q.client] = s.Elapsed()
			case s.Elapsed()-s.unheard[q.client] >= probeTime:
				q.step(requests.Event{Kind: requests.Silent, Try: number})
			}
		}
	}
}

func (s *site) crash() func() {
	for _, m := range s.machines {
		m.Kill()
	}
	return func() {
		for _, m := range s.machines {
			m.Restart()
		}
	}
}

// goSilent freezes the gateway too, which is how its silence looks to clients.
func (s *site) goSilent() func() {
	mend := s.cutOff()
	thaw := s.freezeOnly(func(m *machine) bool { return m.id.Role == roster.Gateway })
	return func() {
		mend()
		thaw()
	}
}

// cutOff leaves it its clients.
func (s *site) cutOff() func() {
	s.cut = true
	return func() { s.cut = false }
}

func (s *site) freeze() func() { return s.freezeOnly(func(*machine) bool { return true }) }

func (s *site) freezeOnly(chosen func(*machine) bool) func() {
	set := func(frozen bool) {
		s.mute = frozen
		for _, m := range s.machines {
			m.freeze(frozen && chosen(m))
		}
	}
	set(true)
	return func() { set(false) }
}

// turnSlow by a little is the harder case, as nobody then finds the site silent.
func turnSlow(by time.Duration) func(*site) func() {
	return func(s *site) func() {
		s.slowBy = by
		return func() { s.slowBy = 0 }
	}
}
