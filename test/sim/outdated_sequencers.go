package sim

import "time"

// splitLimit is how long a split may take while no node is down.
const splitLimit = 15 * time.Second

// planOutdatedSequencer is the theme OutdatedSequencers. The sequencer cannot take the roster of a split,
// so it could never name the new shard. The split must end all the same.
func (p *plan) planOutdatedSequencer() {
	p.mode, p.replicas, p.shards, p.stormTime = pair, 3, min(p.shards, 3), splitLimit+8*time.Second
	p.roundLength, p.certifyDelay = min(p.roundLength, time.Second), min(p.certifyDelay, 300*time.Millisecond)
	p.story = func(r *run) { r.later(r.between(4*time.Second, 6*time.Second), r.outdateSequencer) }
}

func (r *run) outdateSequencer() {
	m, old, span := r.sequencer(), r.Roster, oneOf(r.Rand(), r.rounds.latest().Cut...)
	if m == nil {
		return
	}
	r.injected("sequencer-outdated", m, span.Shard)
	children := r.Split(span.Shard, span.First+1+uint8(r.Rand().IntN(int(span.Last-span.First))))
	m.Roster = old
	r.raise(r.plan.stormTime, &m.outdated, &m.troubles)
	r.lasting(r.plan.stormTime, func() { m.Roster = nil })
	for _, id := range children {
		r.holdDown(r.addMachine(id), r.spell()/4)
	}
	r.later(splitLimit, func() {
		if _, born := r.rounds.latest().Cut.Of(children[0].Shard); !born {
			r.failf("split-stopped", "no round names shard %d after %v, and only %s lacks its roster", children[0].Shard, splitLimit, m)
		}
	})
}
