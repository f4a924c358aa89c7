package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
)

// planUnmarkedSteps makes the shards busy enough for their last steps to take entries that are not marked yet.
func (p *plan) planUnmarkedSteps() {
	p.mode, p.replicas, p.shards = either(p.mode == rolling, rolling, pair), max(p.replicas, 3), min(p.shards, 2)
	p.minStep, p.maxRate, p.certifyDelay, p.roundLength = 1, 0, 0, time.Second
	p.sendGap, p.faultGap, p.stormTime = 15*time.Millisecond, 4*time.Second, 16*time.Second
}

// strandLastStep keeps a leader's last entries before a close from being stored, or from
// being marked. The seats have checked a step with them by when the leader is lost.
func (r *run) strandLastStep() { r.strandLastStepOf(r.anyShard(), func() {}) }

// strandLastStepOf calls then once the leader is lost.
func (r *run) strandLastStepOf(shard uint16, then func()) {
	m := r.leader(shard)
	if m == nil {
		return
	}
	const lasting = 250 * time.Millisecond
	stored, crashes, d := r.Chance(0.3), r.Chance(0.5), time.Second+r.spell()
	strand := func() {
		r.injected("last-step-stranded", m, d)
		r.disrupt(lasting, func(p *simloop.Packet) {
			switch p.Message.(type) {
			case *shardlog.Append:
				p.Drop = p.Drop || p.From == m.Node && !stored
			case *fence.Note:
				p.Drop = p.Drop || p.From == m.Node
			}
		})
		r.later(lasting, func() {
			if crashes {
				r.stop(m, false, d)
			} else {
				r.cutOff(d, m)
			}
			then()
		})
	}
	timed := false
	r.meddle(r.plan.roundLength, func(p *simloop.Packet) {
		if agenda, ok := p.Message.(*wire.Agenda); ok && !timed && agenda.ClosesIn > lasting && agenda.ClosesIn <= r.plan.roundLength {
			timed = true
			r.later(agenda.ClosesIn-r.between(0, 120*time.Millisecond), strand)
		}
	})
}
