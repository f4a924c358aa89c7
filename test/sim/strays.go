package sim

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// strayShare is the share of requests that go round the dispatcher. They stand for
// other gateways, which have just started or are out of date, and so ask replicas
// that this one never would.
const strayShare = 0.4

// sendAstray sends one message of each kind to each replica.
func (g *gateway) sendAstray(errands []*errand) {
	r := g.run
	submits, lookups := map[string]*wire.Submit{}, map[string]*wire.Lookup{}
	for _, e := range errands {
		to, tag := g.route(e), r.spends.tag(request{spend: e.spend, id: e.id, minRound: g.round, errand: e})
		if submits[to] == nil {
			submits[to], lookups[to] = new(wire.Submit), &wire.Lookup{MinRound: g.round}
		}
		if s, l := submits[to], lookups[to]; e.spend != nil {
			s.Tags, s.Data = append(s.Tags, tag), e.spend.Append(s.Data)
		} else {
			l.Tags, l.Data = append(l.Tags, tag), append(l.Data, e.id[:]...)
		}
	}
	for _, m := range r.machines {
		if s := submits[m.Name]; s != nil && len(s.Tags) > 0 {
			g.node.Env.Send(m.Name, s)
		}
		if l := lookups[m.Name]; l != nil && len(l.Tags) > 0 {
			if r.Chance(0.3) { // as from a gateway that has just started
				l.MinRound = 0
				for _, tag := range l.Tags {
					r.spends.requests[tag].minRound = 0
				}
			}
			g.node.Env.Send(m.Name, l)
		}
		delete(submits, m.Name) // twins share a name
		delete(lookups, m.Name)
	}
}

// route picks the leader, a deposed one, a follower or the wrong shard.
func (g *gateway) route(e *errand) string {
	r, shard := g.run, g.cut.Owner(e.id[0]).Shard
	switch leader := g.leaders[shard].name; {
	case e.replica != "":
		return e.replica
	case r.Chance(0.05):
		return oneOf(r.Rand(), r.Roster.Aggregators()...).Name
	case leader == "" || r.Chance(0.4) || e.spend == nil:
		return roster.AggregatorName(shard, r.Rand().IntN(r.plan.replicas))
	default:
		return leader
	}
}

func (g *gateway) takeStrayAnswers(m *wire.Answers) {
	for data := m.Data; len(data) > 0 && !g.run.failed(); {
		var a wire.Answer
		a, data, _ = wire.NextAnswer(data)
		e := g.run.spends.requests[a.Tag].errand
		if e == nil {
			continue // the dispatcher's
		}
		e.done = e.done || a.Kind == wire.Expired && e.spend.diesBy(m.Checkpoint.Round)
		switch a.Kind {
		case wire.Accepted, wire.Marked:
		case wire.Bound, wire.Conflict, wire.Proof, wire.Pending:
			e.done = true
		default:
			if e.due != never {
				e.due = g.run.Elapsed() + afterRefusal
			}
		}
	}
}
