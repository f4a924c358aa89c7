package sim

import (
	"slices"
	"time"
)

// hindrances are the faults of the whole network that cut nobody off. Each is injected with its length last.
var hindrances = []string{"loss", "reordering", "slow-jobs", "attempts-fail", "one-step-lost-or-late", "ballots-lose-one-step"}

func (c *spends) noteFault(fault string, on []any) {
	if slices.Contains(hindrances, fault) {
		c.hinderedUntil = append(c.hinderedUntil, c.run.Elapsed()+on[len(on)-1].(time.Duration)) //nolint:forcetypeassert // see hindrances
	}
}

// noteOutages follows noteHealth, but takes a shard that is only hindered to be up.
func (c *spends) noteOutages() {
	r := c.run
	c.hinderedUntil = slices.DeleteFunc(c.hinderedUntil, func(end time.Duration) bool { return end <= r.Elapsed() || r.storm.over })
	for _, shard := range r.Roster.Shards() {
		replicas := r.replicas(shard)
		unfit := slices.DeleteFunc(slices.Clone(replicas), func(m *machine) bool { return m.Up() && m.troubles == 0 && m.loss == nil })
		if r.storm.widespread > len(c.hinderedUntil) || 2*len(unfit) >= len(replicas) {
			c.outAt[shard] = r.Elapsed()
		}
	}
}

// checkWasDown judges an expiry that faults may explain. Only an outage of its shard does, and no hindrance.
func (c *spends) checkWasDown(a acceptance) {
	if a.deadline < roundsToSpare {
		return
	}
	if closed := c.run.rounds.chain[a.deadline-roundsToSpare+1].closed; closed > max(c.accepted[a], c.outAt[a.shard]+settleTime) {
		c.run.failf("expired-while-up", "entry %d of shard %d expired at round %d, and the shard was up for its last rounds", a.index, a.shard, a.deadline)
	}
}
