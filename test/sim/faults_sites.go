package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/ops/setup"
)

// InFourSites returns the roster after r, with its nodes placed as init would place them.
func InFourSites(r *roster.Roster) *roster.Roster {
	placed, err := setup.Place(r.Servers(), nil, setup.LocalHosts([]string{"a", "b", "c", "d"}))
	if err != nil {
		panic(err)
	}
	next := r.Next()
	for i := range next.Nodes {
		next.Nodes[i].Site = placed[next.Nodes[i].Name].Site
	}
	return next
}

// spreadOverSites puts a distance between four sites for as long as the storm lasts.
func (r *run) spreadOverSites() {
	r.Roster = InFourSites(r.Roster)
	apart := time.Duration(oneOf(r.Rand(), 0, 5, 15, 15, 40)) * time.Millisecond
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		if r.siteOf(p.From) != r.siteOf(p.To) {
			p.Delay += apart
		}
	})
}

func (r *run) siteOf(n *simloop.Node) string {
	listed, _ := r.Roster.Node(n.Name)
	return listed.Site
}

// loseSite takes away all of a site but the one gateway. With no liars, the next is lost only once the
// last has settled, and so no spend may suffer. Beside liars rounds may stop anyway, and losses overlap.
func (r *run) loseSite() {
	site, d := oneOf(r.Rand(), r.Roster.Sites()...), oneOf(r.Rand(), r.spell(), r.between(3*time.Second, 15*time.Second))
	if r.plan.mode == sickly {
		if r.storm.sickness != nil || r.rounds.number() < 2 {
			return
		}
		r.storm.sickness, r.storm.sickened = new(sickness), true
		r.later(d+settleTime, func() { r.storm.sickness = nil })
	}
	group := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return r.siteOf(m.Node) != site })
	how := oneOf(r.Rand(), "crashes", "loses-power", "goes-silent", "freezes", "turns-slow")
	r.injected("site-"+how, group, d)
	switch how {
	case "goes-silent":
		r.cutOff(d, group...)
	case "freezes":
		for _, m := range group {
			m.Pause()
			r.raise(d, &m.troubles)
			r.lasting(d, m.Resume)
		}
	case "turns-slow":
		by := r.between(100*time.Millisecond, 600*time.Millisecond)
		r.disrupt(d, func(p *simloop.Packet) {
			if has(group, p.From) != has(group, p.To) {
				p.Delay += by
			}
		})
	default:
		for _, m := range group {
			r.stop(m, how == "loses-power", d)
		}
	}
}
