package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
)

const maxShards = 4

// spread lets a new roster reach some of the machines late.
func (r *run) spread(old *roster.Roster, except *machine) {
	most := r.spell() / 2
	r.raise(most, &r.storm.widespread)
	for _, m := range r.machines {
		if m == except {
			m.Roster = nil
		} else if m.Roster == nil && !m.soloist && r.Chance(0.5) {
			m.Roster = old
			r.lasting(r.between(0, most), func() { m.Roster = nil })
		}
	}
}

// splitShard starts a split, and stops machines of both shards while it goes on.
func (r *run) splitShard() {
	cut := r.rounds.chain[r.rounds.issued].Cut
	span := oneOf(r.Rand(), cut...)
	if len(cut) < len(r.Roster.Shards()) || len(cut) == maxShards || span.First == span.Last || r.plan.mode == twoFaced {
		return
	}
	first, old := span.First+1+uint8(r.Rand().IntN(int(span.Last-span.First))), r.Roster
	r.injected("shard-split", span.Shard, first)
	children := r.Split(span.Shard, first)
	r.spread(old, nil)
	for _, id := range children {
		r.holdDown(r.addMachine(id), r.spell()/2)
	}
	involved := append(r.replicas(span.Shard), r.replicas(children[0].Shard)...)
	for range r.Rand().IntN(5) {
		r.later(r.between(0, 6*time.Second), func() { r.arm(oneOf(r.Rand(), involved...)) })
	}
}

// stopChildren cuts the power of the newest shard's replicas as its split is certified,
// before they have that round on disk.
func (r *run) stopChildren() {
	if len(r.Roster.Splits) == 0 {
		return
	}
	shard := r.Roster.Splits[len(r.Roster.Splits)-1].Shard
	if _, born := r.rounds.latest().Cut.Of(shard); born {
		return
	}
	var watch func()
	watch = func() {
		if _, born := r.rounds.latest().Cut.Of(shard); !born {
			r.later(superviseEvery, watch)
			return
		}
		r.injected("children-down-at-their-split", shard)
		for _, m := range r.replicas(shard) {
			r.stop(m, true, r.between(3*time.Second, 15*time.Second))
		}
	}
	watch()
}

// growShard adds two replicas to a shard, whatever state it is in. The roster
// reaches some machines late, so for a while they disagree on what a majority is.
func (r *run) growShard() {
	shard, old := r.anyShard(), r.Roster
	if len(r.replicas(shard)) == roster.MaxReplicas || r.plan.mode == twoFaced {
		return
	}
	r.injected("shard-grown", shard)
	newcomers := r.Grow(shard)
	r.spread(old, nil)
	for _, id := range newcomers {
		m := r.addMachine(id)
		if r.Chance(0.5) {
			m.leaves = r.plan.genesis
		}
		r.holdDown(m, r.spell()/2)
	}
	for range r.Rand().IntN(3) {
		r.later(r.between(0, 3*time.Second), func() { r.arm(oneOf(r.Rand(), r.replicas(shard)...)) })
	}
}

// stopTwoOfShardZero cuts the power of the sequencer and of one of its followers.
func (r *run) stopTwoOfShardZero() {
	leader := r.leader(0)
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(r.replicas(0), func(m *machine) bool { return m == leader })
	follower, outage := oneOf(r.Rand(), followers...), r.between(3*time.Second, 15*time.Second)
	r.injected("two-of-shard-0-down", leader, follower)
	r.stop(leader, true, outage)
	r.stop(follower, true, outage)
}

// rekey gives a machine's name to a new machine, with a new key and an empty disk.
func (r *run) rekey(m *machine) {
	old := r.Roster
	r.loot.retired = append(r.loot.retired, retiredKey{m.id, m.Key})
	r.swapDisk(m, disk.NewMem(), r.spell())
	m.Key, m.backups = r.Rekey(m.Name), nil
	r.spread(old, m)
	if r.Chance(0.5) {
		r.arm(m)
	}
}

func (r *run) moveReplica() {
	if m := r.anyThatMayLose(r.replicas(r.anyShard())); m != nil && r.plan.mode != twoFaced {
		r.injected("replica-moved", m)
		r.rekey(m)
		if r.Chance(0.5) {
			m.leaves = nil // as with an imported genesis
		}
	}
}

// replaceCertifier counts the seat as faulty until the newcomer is in office.
func (r *run) replaceCertifier() {
	m := r.anyThatMayLose(r.certifiers())
	if m == nil || m.lie != honest && m.lie != replays || r.plan.mode == third || r.plan.mode == twoFaced {
		return
	}
	r.replaceSeat(m)
	for range r.Rand().IntN(3) {
		r.later(r.between(0, 4*time.Second), func() {
			if leader := r.sequencer(); leader != nil {
				r.arm(leader)
			}
		})
	}
}

func (r *run) replaceSeat(m *machine) {
	r.injected("certifier-replaced", m)
	r.rekey(m)
	committee := r.Roster.Committee()
	r.storm.committees[committee.Hash()] = committee
}

// inOffice reports whether the committee that the operator wants has certified a round.
func (r *run) inOffice() bool {
	committee, _ := r.rounds.verifier.Committee(r.rounds.chain[r.rounds.issued].Header.Epoch)
	return committee == r.Roster.Committee()
}
