package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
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

// wipeSeatBesideTheDead is the theme WipedBesideDead. The wiped seat is needed. If the others die only once they
// have briefed it, it counts before it has seen a round through. Otherwise rounds wait for its operator's word.
func (r *run) wipeSeatBesideTheDead() {
	seats, dead := r.some(3, r.certifiers()), oneOf(r.Rand(), r.candidates()...)
	wiped := seats[0]
	r.injected("seat-wiped-beside-the-dead", seats, dead)
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.swapDisk(wiped, disk.NewMem(), 0)
	wiped.doubt = new(doubt)
	if r.result.Seed%2 == 0 {
		r.stopForGood(seats[1], seats[2], dead)
		r.later(time.Second, func() { r.requirePauseUntilResumed(wiped) })
		return
	}
	commitAgain := r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		_, commit := p.Message.(*ballot.Commit)
		p.Drop = commit && p.To == wiped.Node
	})
	r.once(wiped.Intact, func() {
		commitAgain()
		r.stopForGood(seats[1], seats[2], dead)
		r.requireRounds(7 * time.Second)
	})
}

func (r *run) requirePauseUntilResumed(wiped *machine) {
	before := r.rounds.issued
	r.later(7*time.Second, func() {
		if r.rounds.issued > before {
			r.failf("copy-goes-on", "%s votes with four intact peers", wiped)
		}
		r.resumeUntilServing(wiped)
		r.later(5*time.Second, func() { r.requireRounds(7 * time.Second) })
	})
}

// resumeUntilServing gives a seat its operator's word for each node that it names, as it names it.
func (r *run) resumeUntilServing(m *machine) {
	if seat, started := m.life.node.(*certifier.Certifier); started {
		m.word = append(m.word, seat.Awaited()...)
		r.later(time.Second, func() { r.resumeUntilServing(m) })
	}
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
