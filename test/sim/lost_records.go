package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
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
	r.removeRecords(r.candidates())
}

func (r *run) removeRecords(holders []*machine) {
	for _, m := range holders {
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

// planMissedRecords is the theme MissedRecords. One holder runs on,
// but has missed the record, and the others lose it.
func (p *plan) planMissedRecords() {
	p.planLostRecords()
	p.story = func(r *run) {
		holders := r.candidates()
		runsOn := holders[len(holders)-1]
		hearAgain := r.meddle(p.stormTime, func(p *simloop.Packet) {
			_, write := p.Message.(*sequencer.Write)
			p.Drop = write && p.To == runsOn.Node && r.Elapsed() > hiddenFrom
		})
		r.afterHiddenRounds(func() {
			r.injected("record-missed-or-lost", runsOn)
			hearAgain()
			r.removeRecords(slices.DeleteFunc(holders, func(m *machine) bool { return m == runsOn }))
		})
	}
}

// cutOffButForLeases lets some seats go on granting, so that the others' tenure is not what stops a fork.
func (r *run) cutOffButForLeases(d time.Duration, seats ...*machine) {
	r.disrupt(d, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *tenure.Request, *tenure.Grant:
		default:
			p.Drop = has(seats, p.From) || has(seats, p.To)
		}
	})
}

// hiddenFrom is the soonest that rounds are hidden.
const hiddenFrom = 4 * time.Second

func (r *run) afterHiddenRounds(strike func()) {
	r.later(r.between(hiddenFrom, hiddenFrom+time.Second), func() {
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
			if r.inTheme(MissedRecords) {
				r.cutOffButForLeases(r.plan.stormTime, seats[:2]...)
			} else {
				r.cutOff(r.plan.stormTime, seats[:2]...)
			}
			r.raise(r.plan.stormTime, &r.storm.widespread)
			r.loseDisk(r.certifiers()[r.plan.restored], 0)
			strike()
		})
	})
}
