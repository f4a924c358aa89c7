package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// planLostHolders is the theme LostHolders. Two shards of three are destroyed just after rounds have been committed that only
// two honest seats remember. Those are cut off, so the operator's sequencer can learn of the rounds only from the third shard.
func (p *plan) planLostHolders() {
	p.mode, p.shards, p.replicas, p.roundLength, p.certifyDelay = third, 3, 3, 500*time.Millisecond, 0
	p.stormTime = 35 * time.Second
	p.story = func(r *run) { r.later(r.between(3*time.Second, 5*time.Second), r.loseHolders) }
}

func (r *run) loseHolders() {
	seats, o, lead := r.honestSeats(), r.operator, r.between(r.plan.roundLength, 3*r.plan.roundLength)
	o.stage, o.shards = struck, []uint16{0, oneOf[uint16](r.Rand(), 1, 2)}
	r.disrupt(lead+5*time.Second, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Commit:
			p.Drop = has(seats[2:], p.To)
		case *ballot.CommitVote:
			p.Drop = true
		}
	})
	r.later(lead, func() {
		r.injected("most-holders-lost", o.shards)
		if s := r.sequencer(); s != nil {
			r.stop(s, false, 0)
		}
		r.strike(o.shards, destroyed)
		r.cutOff(r.plan.stormTime, seats[:2]...)
		r.loseDisk(r.certifiers()[r.plan.restored], 0)
		o.begin(destroyed)
		r.later(r.silence(), func() { r.cutOff(r.between(0, r.silence()), r.some(r.Rand().IntN(4), r.replicas(3-o.shards[1]))...) })
	})
}
