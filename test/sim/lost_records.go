package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sequencer"
)

// In these stories, rounds are committed that only two honest seats remember, and those are cut off until the
// storm ends. The liars, which go back to snapshots, the restored seat and the other two must certify nothing in their place.

// planLostHolders is the theme LostHolders. Shards that the holders cannot do without are destroyed, so the operator sequences.
func (p *plan) planLostHolders() {
	p.mode, p.replicas, p.roundLength, p.certifyDelay, p.stormTime = third, 3, 500*time.Millisecond, 0, 28*time.Second
	p.story = func(r *run) { r.afterHiddenRounds(r.loseHolders) }
}

func (r *run) loseHolders() {
	o := r.operator
	o.shards = either(r.plan.shards < 3, []uint16{0}, []uint16{0, oneOf[uint16](r.Rand(), 1, 2)})
	r.injected("holders-lost", o.shards)
	r.strike(o.shards, destroyed)
	o.begin(destroyed)
}

// planLostRecords is the theme LostRecords. Every replica starts again with its log, and without its copy of the record.
func (p *plan) planLostRecords() {
	p.mode, p.replicas, p.certifyDelay, p.stormTime = third, 3, 0, 16*time.Second
	p.story = func(r *run) { r.afterHiddenRounds(r.loseRecords) }
}

func (r *run) loseRecords() {
	r.injected("every-record-lost")
	for _, m := range r.candidates() {
		r.stop(m, false, 0)
		m.Disk = m.Disk.Clone()
		if err := m.Disk.Remove(sequencer.RecordFile); err != nil {
			panic(err)
		}
	}
}

// planKeptRecords is the theme KeptRecords. No holder loses anything, so rounds go on, and only the record keeps them on the chain.
func (p *plan) planKeptRecords() {
	p.planLostRecords()
	p.story = func(r *run) { r.afterHiddenRounds(func() { r.injected("round-only-in-the-record") }) }
}

func (r *run) afterHiddenRounds(strike func()) {
	r.later(r.between(4*time.Second, 5*time.Second), func() {
		seats, lead := r.honestSeats(), r.between(r.plan.roundLength, 3*r.plan.roundLength)
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			snapshot := liar.Disk.Clone()
			r.later(lead, func() { r.swapDisk(liar, snapshot, 0) })
		}
		r.disrupt(lead, func(p *simloop.Packet) {
			switch p.Message.(type) {
			case *ballot.Commit:
				p.Drop = has(seats[2:], p.To)
			case *ballot.CommitVote:
				p.Drop = true
			}
		})
		r.later(lead, func() {
			if s := r.sequencer(); s != nil {
				r.stop(s, false, 0)
			}
			r.cutOff(r.plan.stormTime, seats[:2]...)
			r.raise(r.plan.stormTime, &r.storm.widespread)
			r.loseDisk(r.certifiers()[r.plan.restored], 0)
			strike()
		})
	})
}
