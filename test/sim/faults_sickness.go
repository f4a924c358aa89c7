package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// mostUnserved is the share of spends that may be refused, or end unknown, while machines are sick.
const mostUnserved = 0.01

// sickness is what ails one node, or two certifiers, with all others well. A
// healthy quorum exists throughout, so nothing excuses an expiry.
type sickness struct {
	nodes  []*simloop.Node
	active bool // it comes and goes, if it flaps

	sync      time.Duration // of each sync
	job       time.Duration // added to each job
	away      time.Duration // added to each message, one way or the other
	bandwidth int           // bytes a second
	busyUntil map[*simloop.Node]time.Duration
}

// sickStats counts the clients' outcomes from the first sickness on.
type sickStats struct{ ended, unserved int }

// ails returns the sickness that a node has just now, or one that does nothing.
func (r *run) ails(n *simloop.Node) *sickness {
	if s := r.storm.sickness; s != nil && s.active && slices.Contains(s.nodes, n) {
		return s
	}
	return new(sickness)
}

func (r *run) sicken() {
	const ms = time.Millisecond
	if r.storm.sickness != nil || r.rounds.number() < 2 {
		return
	}
	s := &sickness{active: true, busyUntil: map[*simloop.Node]time.Duration{}}
	var role string
	switch leader := oneOf(r.Rand(), r.sequencer(), r.leader(r.anyShard())); {
	case r.Chance(0.5) && leader != nil:
		s.nodes, role = []*simloop.Node{leader.Node}, either(leader == r.sequencer(), "sequencer", "leader")
	case r.Chance(0.4):
		s.nodes, role = []*simloop.Node{oneOf(r.Rand(), r.replicas(r.anyShard())...).Node}, "replica"
	case r.Chance(0.7):
		pair := r.some(2, r.certifiers())
		s.nodes, role = []*simloop.Node{pair[0].Node, pair[1].Node}, "certifiers"
	default:
		s.nodes, role = []*simloop.Node{r.gateway.node}, "gateway"
	}
	kind := oneOf(r.Rand(), "disk", "processor", "distance", "link")
	switch {
	case kind == "distance" || role == "gateway": // there is no other gateway to turn to
		kind, s.away = "distance", r.between(50*ms, 600*ms)
	case kind == "disk":
		s.sync = r.between(100*ms, 3000*ms)
	case kind == "processor":
		s.job, s.away = r.between(50*ms, 800*ms), r.between(0, 75*ms)
	default:
		s.bandwidth = oneOf(r.Rand(), 20_000, 100_000, 400_000)
	}
	d := r.between(3*time.Second, 20*time.Second)
	if r.Chance(0.35) {
		kind = "flapping-" + kind
		r.flap(s, r.between(200*ms, 2000*ms), r.between(200*ms, 2000*ms))
	}
	r.injected("sick-"+role+"-"+kind, s.nodes[0].Name, *s, d)
	r.storm.sickness, r.storm.sickened = s, true
	r.meddle(d, r.slowPacket)
	r.lasting(d, func() { s.nodes = nil })
	r.later(d+settleTime, func() { r.storm.sickness = nil })
}

func (r *run) flap(s *sickness, sick, well time.Duration) {
	r.After(either(s.active, sick, well), func() {
		if s.nodes != nil {
			s.active = !s.active
			r.flap(s, sick, well)
		}
	})
}

func (r *run) slowPacket(p *simloop.Packet) {
	s := r.ails(p.From)
	p.Delay += s.away + r.ails(p.To).away/2
	if s.bandwidth > 0 {
		// A full link pushes back on its sender, so the queue is no longer than this.
		const longestQueue = 2 * time.Second
		head, bulk, _ := wire.Encode(p.Message)
		took := time.Duration(len(head)+len(bulk)) * time.Second / time.Duration(s.bandwidth)
		s.busyUntil[p.From] = min(max(s.busyUntil[p.From], r.Elapsed())+took, r.Elapsed()+longestQueue)
		p.Delay += s.busyUntil[p.From] - r.Elapsed()
	}
}

// goSick runs a job on a sick machine: it starts late, and ends later for each sync in it, until the storm is over.
func (l *life) goSick(s *sickness, work, done func()) {
	var syncs int
	counted := func() {
		before := l.m.syncs
		work()
		syncs = l.m.syncs - before
	}
	l.After(s.job, func() {
		l.Loop.Go(counted, func() {
			if done != nil {
				l.After(min(time.Duration(syncs)*s.sync, max(l.m.run.plan.stormTime-l.m.run.Elapsed(), 0)), done)
			}
		})
	})
}

// noteOutcome takes the end of each true spend's call.
func (r *run) noteOutcome(served bool) {
	if r.storm.sickened {
		r.storm.stats.ended++
		r.storm.stats.unserved += either(served, 0, 1)
	}
}

func (r *run) checkServed() {
	s := r.storm.stats
	r.result.Counts["seen/sick-spends"] += s.ended
	r.result.Counts["seen/sick-spends-unserved"] += s.unserved
	if float64(s.unserved) > mostUnserved*float64(s.ended) {
		r.failf("unserved", "%d of %d spends were refused or ended unknown, with a healthy quorum", s.unserved, s.ended)
	}
}
