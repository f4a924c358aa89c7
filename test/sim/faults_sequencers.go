package sim

import (
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sequencer"
)

// takeoverLimit is how long the other shards may be without a round, from when any one shard is lost.
const takeoverLimit = 2 * time.Second

// provokeDuel has some seats lose the sequencer's renewals, while it goes on. Ballots are
// slow to arrive, so several candidates stand at once, and each gets some of the seats.
func (r *run) provokeDuel() {
	deaf, d, slow := r.some(3+r.Rand().IntN(5), r.certifiers()), r.between(time.Second, 5*time.Second), r.between(0, time.Second)
	r.injected("sequencers-duel", deaf, d)
	r.disrupt(d, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Renew:
			p.Drop = has(deaf, p.To)
		case *ballot.Open, *sequencer.Read:
			p.Delay += r.between(0, slow)
		}
	})
}

// freezeSequencer holds the sequencer still until it has been replaced.
func (r *run) freezeSequencer() {
	if m, d := r.sequencer(), r.between(500*time.Millisecond, 4*time.Second); m != nil {
		r.injected("sequencer-frozen", m, d)
		m.Pause()
		r.raise(d, &m.troubles)
		r.lasting(d, m.Resume)
	}
}

// destroyShard takes a whole shard away, mostly the sequencer's, while all else is well. The others must go on.
func (r *run) destroyShard() {
	s := r.sequencer()
	if s == nil || r.rounds.issued < 2 || slices.ContainsFunc(r.machines, func(m *machine) bool { return !m.ready() || m.troubles > 0 }) {
		return
	}
	shard, d := oneOf(r.Rand(), s.id.Shard, s.id.Shard, r.anyShard()), r.between(4*time.Second, 7*time.Second) // within a deadline
	lost, silently := r.replicas(shard), r.Chance(0.5)
	r.injected("any-shard-lost", shard, silently, d)
	for _, m := range lost {
		r.raise(d+settleTime, &m.troubles)
		if !silently {
			r.stop(m, r.Chance(0.5), d)
		}
	}
	if silently {
		r.cutOff(d, lost...)
	}
	for at := time.Duration(0); at+takeoverLimit < d; at += 250 * time.Millisecond {
		r.later(at, func() {
			before := r.rounds.issued
			r.later(takeoverLimit, func() {
				if r.rounds.issued == before {
					r.failf("stopped-by-a-shard", "no round after %d for %v, with only shard %d lost", before, takeoverLimit, shard)
				}
			})
		})
	}
}

// renameSites deals the machines out to sites afresh, which changes the candidates.
func (r *run) renameSites() {
	old := r.Roster
	r.Roster = old.Next()
	for i, n := range r.Roster.Nodes {
		if n.Address != "" {
			r.Roster.Nodes[i].Site = fmt.Sprint("site-", r.Rand().IntN(4))
		}
	}
	r.injected("candidates-changed", r.candidates())
	r.spread(old, nil)
	if m := r.sequencer(); m != nil {
		r.later(r.between(0, 3*r.plan.roundLength), func() { r.arm(m) })
	}
}

// bareQuorum picks a majority of the replicas in each of a majority of the sequencing shards.
func (r *run) bareQuorum() (holders []*machine) {
	shards := r.Roster.SequencingShards(r.rounds.latest().Cut)
	for _, i := range r.Rand().Perm(len(shards))[:len(shards)/2+1] {
		holders = append(holders, r.some(len(shards[i])/2+1, r.replicas(shards[i][0].Shard))...)
	}
	return holders
}

// forgetRecord has rounds committed that nobody hears of, with their record on a bare quorum of the candidates. The restored
// seat and one of those holders then lose their disks, and the other seats and holders that know are not heard for a while.
func (r *run) forgetRecord() {
	seats, restored := r.honestSeats(), r.certifiers()[r.plan.restored]
	holders, d := r.bareQuorum(), r.plan.certifyDelay+r.between(r.plan.roundLength, 2*r.plan.roundLength)
	r.disrupt(d, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Commit:
			p.Drop = has(seats[2:], p.To)
		case *sequencer.Write:
			p.Drop = !has(holders, p.To)
		case *ballot.CommitVote:
			p.Drop = true
		}
	})
	r.later(d, func() {
		wiped, s, unheard := r.anyThatMayLose(holders), r.sequencer(), r.between(3*time.Second, 6*time.Second)
		if wiped == nil || s == nil {
			return
		}
		r.injected("record-forgotten", wiped, unheard)
		r.cutOff(unheard, seats[:2]...)
		r.loseDisk(restored, 0)
		r.loseDisk(wiped, 0)
		r.stop(s, false, 0)
		r.disrupt(unheard, func(p *simloop.Packet) {
			_, found := p.Message.(*sequencer.Found)
			p.Drop = found && has(holders, p.From) && p.From != wiped.Node
		})
	})
}
