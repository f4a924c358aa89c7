package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// MovesBesideCancels calls splits off, in time or too late, and moves a certifier beside two liars. Whole shards miss
// one of those rosters, and an approver is restored to it. Never may both instances sign.
const MovesBesideCancels = 100 * themeSeeds

func init() { addStory(MovesBesideCancels, story{plan: (*plan).planMoveBesideCancel, assents: true}) }

func (p *plan) planMoveBesideCancel(seed uint64) {
	p.mode, p.replicas, p.stormTime = third, 3, tenure.Lapse+45*time.Second
	p.shards, p.certifyDelay, p.roundLength = 2, min(p.certifyDelay, 300*time.Millisecond), time.Second
	p.sendGap = time.Second
	c := cancelAndMove{tooLate: seed%8 < 6, missesTheCancel: seed%2 == 0, shardZeroMisses: seed%4 == 1 || seed%4 == 2}
	p.story = func(r *run) {
		c.run = r
		r.later(r.between(2*time.Second, 3*time.Second), c.split)
	}
}

type cancelAndMove struct {
	*run
	tooLate bool
	// The old side misses the roster that calls the splits off, or else the one that settles that.
	missesTheCancel bool
	// It has shard 0, or else all other shards.
	shardZeroMisses bool
}

func (c cancelAndMove) split() {
	c.queueSplits()
	c.raise(c.plan.stormTime, &c.storm.widespread)
	queue := c.Roster.SplitQueue(c.rounds.latest().Cut)
	c.meddle(c.plan.stormTime, func(p *simloop.Packet) { // the first split alone may happen
		_, progress := unwrap(p.Message).(*wire.SplitProgress)
		p.Drop = p.Drop || progress && (!c.tooLate || !has(c.replicas(queue[0].Shard), p.From))
	})
	c.once(func() bool { return !c.tooLate || len(c.rounds.latest().Cut) > c.plan.shards }, func() {
		c.later(c.between(2*time.Second, 4*time.Second), func() { c.callOff(queue) })
	})
}

func (c cancelAndMove) callOff(queue []roster.Split) {
	seats, before := c.honestSeats(), c.Roster
	cancel := c.cancelSome(queue)
	if !c.missesTheCancel {
		before = c.Roster
	}
	// A replica of shard 0 is a candidate in every roster. As the sequencer, it lets the old side see rounds.
	sequencer := oneOf(c.Rand(), c.replicas(0)...)
	c.barFromSequencing(c.plan.stormTime, c.machinesWhere(func(m *machine) bool { return !m.certifies() && m != sequencer }))
	behind := c.machinesWhere(func(m *machine) bool {
		return m == sequencer || !m.certifies() && (m.id.Shard == 0) == c.shardZeroMisses
	})
	cancel.runOn = behind
	c.keepOn(before, append(slices.Clone(behind), seats[0], c.certifiers()[c.plan.restored])...)

	c.once(func() bool { return c.missesTheCancel || cancel.settled }, func() {
		s := c.moveSeatSince(before, seats)
		s.then = func() {
			s.putBackApprover()
			apart := map[*simloop.Node]bool{s.old.Node: true, s.gateway.node: true}
			for _, m := range append(behind, s.unaware, s.approvers[0]) {
				apart[m.Node] = true
			}
			s.setApart(apart)
		}
	})
}
