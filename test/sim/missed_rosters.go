package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// planMissedRosters is the theme MissedRosters. Splits are called off, and two seats and most replicas never hear of it.
// A third seat is then restored from before. With the liars they make five, who would certify a shard that is dropped.
func (p *plan) planMissedRosters() {
	p.mode, p.replicas, p.certifyDelay = third, 3, min(p.certifyDelay, 300*time.Millisecond)
	p.stormTime = 24*time.Second + 16*p.roundLength
	p.story = func(r *run) { r.later(r.between(2*time.Second, 3*time.Second), r.stallSplits) }
}

// stallSplits queues splits whose parents do not hear that the new replicas are ready.
func (r *run) stallSplits() {
	r.queueSplits()
	r.raise(r.plan.stormTime, &r.storm.widespread)
	release := r.meddle(r.plan.stormTime, func(p *simloop.Packet) { _, p.Drop = unwrap(p.Message).(*wire.SplitProgress) })
	if r.Chance(0.25) { // one races the calling off
		r.later(r.between(2*time.Second, 5*time.Second), release)
	}
	r.later(r.between(3*time.Second, 4*time.Second), func() { r.callOffUnheard(release) })
}

func (r *run) callOffUnheard(releaseSplits func()) {
	old, seats, restored := r.Roster, r.honestSeats(), r.certifiers()[r.plan.restored]
	queue, backup := old.SplitQueue(r.rounds.chain[r.rounds.issued].Cut), restored.Disk.Clone()
	if len(queue) == 0 {
		return
	}
	c := r.cancelSome(queue)
	told := r.some(oneOf(r.Rand(), 1, 1, 2), r.candidates())
	c.runOn = r.machinesWhere(func(m *machine) bool { return !m.certifies() && !slices.Contains(told, m) })
	r.keepOn(old, slices.Concat(c.runOn, seats[2:])...)
	admit := r.barFromSequencing(r.plan.stormTime, c.runOn)
	impatient := r.Elapsed() + either(r.Chance(0.3), r.between(0, 12*r.plan.roundLength), r.plan.stormTime)
	r.once(func() bool { return c.settled || r.Elapsed() > impatient }, func() {
		r.injected("calling-off-forgotten", restored, c.settled)
		r.swapDisk(restored, backup, r.spell()/4)
		r.keepOn(old, restored)
		r.cutOff(r.between(5*time.Second, 25*time.Second), seats[:r.Rand().IntN(3)]...)
		r.barFromSequencing(r.between(0, 25*time.Second), told)
		admit()
		releaseSplits()
		r.keepChangingSequencers()
	})
}

// keepOn gives machines an old roster for the rest of the storm.
func (r *run) keepOn(old *roster.Roster, group ...*machine) {
	r.injected("rosters-missed", group)
	for _, m := range group {
		m.Roster = old
		r.lasting(r.plan.stormTime, func() { m.Roster = nil })
	}
}

// barFromSequencing loses a group's ballots and renewals.
func (r *run) barFromSequencing(d time.Duration, group []*machine) (end func()) {
	return r.meddle(d, func(p *simloop.Packet) {
		switch m := unwrap(p.Message).(type) {
		case *ballot.Open:
			p.Drop = slices.ContainsFunc(group, func(owner *machine) bool { return owner.Name == m.Owner })
		case *ballot.Renew, *ballot.Prepare:
			p.Drop = has(group, p.From)
		}
	})
}

func (r *run) keepChangingSequencers() {
	if m := r.sequencer(); m != nil && r.Chance(0.6) {
		r.injected("sequencer-stopped", m)
		r.stop(m, r.Chance(0.5), r.spell()/2)
	} else {
		oneOf(r.Rand(), r.freezeSequencer, r.provokeDuel)()
	}
	r.later(r.between(3*time.Second, 8*time.Second), r.keepChangingSequencers)
}
