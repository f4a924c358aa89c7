package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
)

// refusals are of spends that this leader has looked for in its tree and its log. A client takes
// one to mean that the spend is not logged, which is so only if no other replica leads by now.
type refusals []refusedSpend

// toleratedLiars is one and not two, as a leader must still refuse spends when three certifiers are down. It cannot tell
// that from a restart elsewhere with two liars' help: see journal/bugs/recovered-shards-old-leader-refuses-a-certified-spend.md.
const toleratedLiars = 1

type refusedSpend struct {
	answer.Origin
	why wire.Reason
}

func (r *refusals) add(s *spend, why wire.Reason) { *r = append(*r, refusedSpend{s.Origin, why}) }

// refuse sends refusals once the followers have confirmed the lead. If they do not, the next leader is asked.
func (a *Admitter) refuse(all refusals) {
	if len(all) == 0 {
		return
	}
	a.cfg.Log.Confirm(func(leads bool) {
		out, sure := a.cfg.Outlet.Replies(), a.cfg.Log.Irreplaceable(toleratedLiars)
		for _, r := range all {
			switch {
			case !leads:
				out.Add(r.Origin, wire.Again, nil)
			case sure:
				out.Refuse(r.Origin, r.why)
			default:
				out.Refuse(r.Origin, wire.Unsure)
			}
		}
		out.Send()
	})
}
