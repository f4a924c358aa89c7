package sim

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// doubleShards publishes one roster that splits every shard. Half the time the splits are then called off in a race with one of them.
func (r *run) doubleShards() {
	if !r.queueSplits() {
		return
	}
	racing := r.Chance(0.5)
	r.watch(func(p *simloop.Packet) {
		if offer, ok := unwrap(p.Message).(*wire.Offer); ok && offer.Split != nil && racing {
			racing = false
			r.later(r.between(0, r.plan.roundLength+r.plan.certifyDelay), r.callOffSplits)
		}
	})
}

// queueSplits reports whether it could ask every shard to split.
func (r *run) queueSplits() bool {
	cut, old := r.rounds.chain[r.rounds.issued].Cut, r.Roster
	if len(cut) < len(r.Roster.Shards()) || len(cut) >= maxShards || len(r.Roster.Cancelling()) > 0 {
		return false
	}
	r.injected("shards-doubled", len(cut))
	var children []roster.Node
	for _, span := range cut {
		if span.First < span.Last {
			children = append(children, r.Split(span.Shard, span.First+1+(span.Last-span.First)/2)...)
		}
	}
	r.spread(old, nil)
	for _, id := range children {
		r.holdDown(r.addMachine(id), r.spell()/4)
	}
	return true
}

// callOffSplits does what `split --cancel` does, for some of the splits that are not known to have happened.
func (r *run) callOffSplits() {
	queue, old := r.Roster.SplitQueue(r.rounds.chain[r.rounds.issued].Cut), r.Roster
	if len(queue) == 0 || len(old.Cancelling()) > 0 {
		return
	}
	r.cancelSome(queue)
	if r.Chance(0.5) {
		r.spread(old, nil)
	}
}

func (r *run) cancelSome(queue []roster.Split) *cancellation {
	r.Roster = r.Roster.Next()
	for _, split := range queue[:1+r.Rand().IntN(len(queue))] {
		r.Roster.Cancelled = append(r.Roster.Cancelled, split.Shard)
	}
	r.injected("splits-called-off", r.Roster.Cancelling())
	c := &cancellation{run: r, version: r.Roster.Version}
	r.watch(c.observe)
	r.every(pollEvery, c.advance)
	return c
}

// cancellation is the operator's wait between the two rosters.
type cancellation struct {
	*run
	version      uint64
	lastInFlight uint64
	commit       *ballot.Commit // of the highest round
	needed       []string       // every sequencer and holder of the record so far
	settled      bool
	runOn        []*machine // if dropped, these stop only when the storm ends
	dropped      []roster.Node
}

func (c *cancellation) observe(p *simloop.Packet) {
	m, ok := unwrap(p.Message).(*ballot.Commit)
	asksForLocks := ok && !c.lies(p.From) && m.Prepared.Holders() != nil
	if asksForLocks {
		c.needed = append(c.needed, slices.DeleteFunc(append(m.Prepared.Holders().Names(), m.Open.Owner), func(name string) bool { return slices.Contains(c.needed, name) })...)
	}
	if asksForLocks && (c.commit == nil || m.Prepared.Block.Header.Round >= c.commit.Prepared.Block.Header.Round) {
		c.commit = m
	}
}

func (c *cancellation) told(m *machine) bool { return m.Roster == nil || m.Roster.Version >= c.version }

func (c *cancellation) advance() {
	for _, n := range c.dropped {
		if _, born := c.rounds.latest().Cut.Of(n.Shard); born {
			c.failf("dropped-shard-born", "shard %d has a range, and the roster has dropped its replicas", n.Shard)
		}
		if slices.Contains(c.needed, n.Name) {
			c.failf("dropped-replica-needed", "%s has sequenced or kept the record, and the roster has dropped it", n.Name)
		}
	}
	told := c.machinesWhere(func(m *machine) bool { return m.certifies() && m.Up() && c.told(m) })
	if c.lastInFlight == 0 && len(told) >= proof.Quorum {
		c.lastInFlight = c.rounds.number() + ballot.MaxAncestors + 1
	}
	if c.settled || c.lastInFlight == 0 || c.rounds.issued <= c.lastInFlight {
		return
	}
	old := c.Roster
	c.Roster, c.settled = old.Next(), true
	c.dropped = c.Roster.SettleCancellations(c.rounds.chain[c.rounds.issued].Cut)
	c.saw(either(len(c.Roster.Cancelled) < len(old.Cancelled), "cancellations-too-late", "cancellations"))
	c.notef("dropped %d replicas", len(c.dropped))
	if err := old.CheckSuccessor(c.Roster); err != nil {
		c.failf("bad-cancellation", "%v", err)
	}
	for _, n := range c.dropped {
		for _, m := range c.replicas(n.Shard) {
			if c.storm.over || !slices.Contains(c.runOn, m) {
				c.remove(m)
			} else {
				c.lasting(c.plan.stormTime, func() { c.remove(m) })
			}
		}
	}
}

func (c *cancellation) remove(m *machine) {
	m.Kill()
	m.heldDown++
	c.machines = slices.DeleteFunc(slices.Clone(c.machines), func(other *machine) bool { return other == m })
}

// watch shows f every packet from now on, after the storm too.
func (r *run) watch(f func(*simloop.Packet)) {
	earlier := r.Hook
	r.Hook = func(p *simloop.Packet) {
		f(p)
		earlier(p)
	}
}
