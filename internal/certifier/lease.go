package certifier

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rounds"
)

const (
	// operatorLease is how long each of the operator's messages keeps the replicas out. It has no
	// standing connection, so it sends no renewals.
	operatorLease = 5 * time.Second
	// barrenPauses is how many times rounds.PausedAfter a lease lasts with no new round. An honest
	// sequencer that fails yields much sooner, so this is longer than a shard may hold a round.
	barrenPauses = 6
)

// lease says which sequencer the seat heeds. It is not stored.
type lease struct {
	holder       string
	since, until time.Duration
	nextCall     time.Duration // when the candidates are next told that it is vacant
}

// lessee names the sequencer that has the lease, if one does.
func (c *Certifier) lessee() string {
	l, now := &c.lease, c.env.Elapsed()
	barren := now-max(l.since, c.learnedAt) > barrenPauses*rounds.PausedAfter(c.env.Network.RoundLength)
	finished := l.holder == roster.OperatorName && len(c.env.Roster().Awaited(c.latestRound().Cut)) == 0
	if now >= l.until || barren || finished {
		return ""
	}
	return l.holder
}

// mayOpen reports whether a node's ballots are heeded just now.
func (c *Certifier) mayOpen(from roster.Node) bool {
	switch {
	case from.Role == roster.Operator:
		return c.needsOperator()
	case c.candidatesGivenUp():
		return false
	}
	return from.Name == c.lease.holder || c.lessee() == "" && c.env.Roster().IsCandidate(from.Name)
}

// leaseTo follows each message that is heeded.
func (c *Certifier) leaseTo(name string) {
	now := c.env.Elapsed()
	if name != c.lease.holder {
		c.lease = lease{holder: name, since: now, until: now + ballot.LeaseTime}
	}
	if name == roster.OperatorName {
		c.lease.until = now + operatorLease
		c.reach.noteCounted(now)
	}
}

func (c *Certifier) onRenew(from roster.Node, m *ballot.Renew) {
	if !c.mayVote() {
		return
	}
	c.noteRenewal(m)
	now := c.env.Elapsed()
	justLapsed := c.lease.until > 0 && now >= c.lease.until && now < c.lease.until+ballot.VacantFor
	if from.Name == c.lease.holder && !justLapsed {
		c.lease.until = max(c.lease.until, now+ballot.LeaseTime)
	}
	if m.Yields {
		c.endLease(from)
	}
	lessee := c.lessee()
	marking := slices.DeleteFunc(slices.Clone(m.Unreached), func(shard uint16) bool { return !c.registry.Marking(shard) })
	c.env.Send(from.Name, &ballot.Renewed{Taken: lessee != "" && lessee != from.Name, Marking: marking, Missed: c.missedShards()})
}

// endLease ends a node's lease, if it has it. It can renew it for as long as no other has taken it.
func (c *Certifier) endLease(of roster.Node) {
	if of.Name == c.lease.holder && of.Role != roster.Operator {
		c.lease.until = 0
		c.callCandidates()
	}
}

// callCandidates says that the lease is vacant, if it is. While no shard has a leader there is nothing to sequence.
func (c *Certifier) callCandidates() {
	now, nodes := c.env.Elapsed(), c.env.Roster()
	if now < c.lease.nextCall || c.store.closed || !c.mayVote() || c.lessee() != "" {
		return
	}
	if slices.ContainsFunc(nodes.Shards(), c.registry.Marking) && !c.candidatesGivenUp() {
		c.lease.nextCall = now + ballot.RenewEvery
		loop.Broadcast(c.env, nodes.Candidates(), &ballot.Vacant{Term: c.voter.State.Promise.Term})
	}
}
