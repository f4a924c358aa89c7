package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
)

// These stories leave five seats and a majority of each shard sound, so rounds must go on while the faults last.

// planSound has a story begin once the network has settled.
func (p *plan) planSound(length time.Duration, story func(*run)) {
	const settled = 6 * time.Second
	p.mode, p.replicas, p.maxRate, p.certifyDelay, p.stormTime = rolling, max(p.replicas, 3), 0, 0, settled+length
	p.story = func(r *run) { r.later(settled-r.between(0, time.Second), func() { story(r) }) }
}

// requireRounds fails the run if any stretch of this length, from now to the end of the storm, has no round.
func (r *run) requireRounds(limit time.Duration) {
	r.later(pollEvery, func() { r.requireRounds(limit) })
	r.requireARound(limit)
}

func (r *run) requireARound(limit time.Duration) {
	before := r.rounds.issued
	r.later(limit, func() {
		if r.rounds.issued == before {
			r.failf("stopped-though-sound", "no round after %d for %v, with five seats and a majority of each shard", before, limit)
		}
	})
}

// stopForGood keeps machines down until the storm ends.
func (r *run) stopForGood(group ...*machine) {
	for _, m := range group {
		r.stop(m, r.Chance(0.5), r.plan.stormTime)
	}
}

// minorities picks as many replicas as each shard can spare: its first, or any.
func (r *run) minorities() (lost []*machine) {
	first := r.Chance(0.5)
	for _, span := range r.rounds.latest().Cut {
		replicas := r.replicas(span.Shard)
		lost = append(lost, either(first, replicas[:len(replicas)/2], r.some(len(replicas)/2, replicas))...)
	}
	return lost
}

// loseMinorities is the theme LostMinorities.
func (r *run) loseMinorities() {
	lost := append(r.minorities(), r.some(2, r.certifiers())...)
	r.injected("minorities-lost", lost)
	r.stopForGood(lost...)
	r.requireRounds(5 * time.Second)
}

// loseMinoritiesInASplit is the theme UnstartedSplits. The new shard's replicas start late, or only after the storm.
func (r *run) loseMinoritiesInASplit() {
	span := oneOf(r.Rand(), r.rounds.latest().Cut...)
	late := oneOf(r.Rand(), r.plan.stormTime, r.plan.stormTime, r.between(0, 5*time.Second))
	r.injected("split-unstarted", span.Shard, late)
	for _, id := range r.Split(span.Shard, span.Last) {
		r.holdDown(r.addMachine(id), late)
	}
	r.later(r.between(0, 4*time.Second), r.loseMinorities)
}

// wipeSeatBesideTheDead is the theme WipedBesideDead. The wiped seat is needed, and serves all shards but the one that has a dead replica.
func (r *run) wipeSeatBesideTheDead() {
	seats, dead := r.some(3, r.certifiers()), oneOf(r.Rand(), r.candidates()...)
	r.injected("seat-wiped-beside-the-dead", seats, dead)
	r.stopForGood(seats[1], seats[2], dead)
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.later(oneOf(r.Rand(), 0, r.between(0, 2*time.Second)), func() {
		r.swapDisk(seats[0], disk.NewMem(), 0)
		seats[0].doubt = new(doubt)
		r.requireARound(7 * time.Second)
		// The shard that it does not serve holds the last round of its spends for 20 s. Leases from before the wipe have ended by then too.
		r.later(32*time.Second, func() { r.requireRounds(5 * time.Second) })
	})
}

// slowThreeSeats is the theme SlowCommittees. A round then takes longer than the timeout, and less than twice that.
func (r *run) slowThreeSeats() {
	r.slowSyncs(r.plan.certifyTimeout*55/100, r.some(3, r.certifiers()))
	r.requireRounds(12 * r.plan.certifyTimeout)
}

// hangSuccessors is the theme HungCandidates. A follower's disk hangs in each shard, and much later the sequencer stops.
func (r *run) hangSuccessors() {
	s := r.sequencer()
	var hung []*machine
	for _, shard := range r.Roster.Shards() {
		followers := slices.DeleteFunc(r.replicas(shard), func(m *machine) bool { return m == r.leader(shard) })
		if shard != s.id.Shard {
			hung = append(hung, followers[0])
		}
	}
	r.slowSyncs(r.plan.stormTime-r.Elapsed(), hung)
	r.later(7*time.Second, func() {
		r.stopForGood(s)
		r.requireRounds(3 * time.Second)
	})
}

func (r *run) slowSyncs(sync time.Duration, group []*machine) {
	r.injected("syncs-slow", group, sync)
	s := &sickness{active: true, sync: sync}
	for _, m := range group {
		s.nodes = append(s.nodes, m.Node)
	}
	r.storm.sickness = s
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.lasting(r.plan.stormTime, func() { s.nodes = nil })
}

// recoverBesideTheDead is the theme RecoveriesBesideDead. One shard of three is destroyed, and a minority of the others.
func (r *run) recoverBesideTheDead() {
	o := r.operator
	o.shards, o.crashes = []uint16{r.anyShard()}, maxOperatorCrashes
	r.injected("shard-and-minorities-lost", o.shards)
	r.stopForGood(r.minorities()...)
	r.strike(o.shards, destroyed)
	o.begin(destroyed)
	r.later(r.plan.stormTime-r.Elapsed()-time.Second, func() {
		if o.stage != idle {
			r.failf("never-restarted", "the recovery of shard %v waits for a minority of another", o.shards)
		}
	})
}
