package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/rollback"
)

// doubtEvery leaves a seat time to miss rounds, to come back, and to settle its doubt.
const doubtEvery = 12 * time.Second

// planDoubts is the theme Doubts. A seat that has missed rounds doubts its last, and asks the replicas for it.
// One of them shows a rival, which the seat must report. No committee has signed that, so rounds must go on.
func (p *plan) planDoubts(seed uint64) {
	p.planColdStart(seed)
	p.shards, p.stormTime = 4, 3*doubtEvery // so that some replicas are not candidates
	p.story = func(r *run) {
		r.later(doubtEvery, r.sowDoubt)
		r.later(2*doubtEvery, r.sowDoubt)
	}
}

func (r *run) sowDoubt() {
	const away = 4 * time.Second
	seat := oneOf(r.Rand(), r.machinesWhere(func(m *machine) bool { return m.certifies() && m.lie == honest })...)
	byCandidate := r.Chance(0.5)
	witness := oneOf(r.Rand(), r.machinesWhere(func(m *machine) bool {
		return !m.certifies() && r.Roster.IsCandidate(m.Name) == byCandidate
	})...)
	r.injected("doubt", seat, witness)
	r.cutOff(away, seat)
	r.later(away, func() { r.showRival(seat, witness, byCandidate) })
}

// showRival has the witness answer the seat with rival rounds.
func (r *run) showRival(seat, witness *machine, byCandidate bool) {
	const limit = 300 * time.Millisecond
	var asked, reported bool
	end := r.meddle(doubtEvery/2, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *rollback.Recall:
			asked = asked || p.From == seat.Node
		case *rollback.Fork:
			reported = reported || p.From == seat.Node
		case *wire.Rounds:
			if p.To == seat.Node && p.From == witness.Node {
				rival := p.Clone().(*wire.Rounds)
				for i := range rival.Rounds {
					rival.Rounds[i].Header.Time++
				}
				p.Message = rival
			}
		}
	})
	if missed := r.rounds.issued - seat.life.status.Round; missed > 2 {
		r.later(doubtEvery/2, func() {
			if !asked {
				r.failf("rival-unnoticed", "%s has missed %d rounds, and doubts none", seat, missed)
			}
		})
	}
	r.once(func() bool { return asked }, func() {
		r.later(limit, func() {
			if end(); !reported {
				r.failf("rival-unnoticed", "%s has doubted a round for %v, and not reported that %s has a rival", seat, limit, witness)
			}
			r.saw(either(byCandidate, "rivals-from-candidates", "rivals-from-other-replicas"))
		})
	})
}
