package prove

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

const (
	// Bounds on the lookups in progress. Those that are owed have room of their own.
	maxLookups, maxWithOwed = 100_000, 150_000

	maxParked = time.Second
)

// parkedLookup waits for a round that the gateway has seen and we have not applied, or for an entry that seats have marked.
type parkedLookup struct {
	from  roster.Node
	m     *wire.Lookup
	since time.Duration
}

// Lookup answers a gateway's lookups.
func (p *Prover) Lookup(from roster.Node, m *wire.Lookup) {
	n := len(m.Tags)
	if n > wire.MaxEntrySpends || len(m.Data) != n*proof.HashSize {
		p.cfg.Outlet.RefuseAll(from, m.Tags, wire.Invalid)
		return
	}
	onlySpent := p.ledger.Loaded() && p.provesOnlySpent(m)
	if !p.ledger.Loaded() || p.ledger.Standing() != ledger.CaughtUp && !onlySpent {
		p.cfg.Outlet.AgainAll(from, m.Tags)
		return
	}
	taken := p.takeLookups(n, m.Owed)
	if !taken {
		p.cfg.Outlet.RefuseAll(from, m.Tags, wire.Overloaded)
		return
	}
	p.lookups += n
	p.inDemand = true
	if !p.canAnswer(m) && !onlySpent {
		p.parked = append(p.parked, parkedLookup{from, m, p.env.Elapsed()})
		return
	}
	p.pending.follow(p.ledger.Tail())
	view, end, asks := p.ledger.View(), p.ledger.End(), make([]answer.Ask, n)
	for i, tag := range m.Tags {
		id := proof.Hash(m.Data[i*proof.HashSize:])
		asks[i] = answer.Ask{Origin: answer.OriginOf(from, tag), ID: id, Purpose: answer.Lookup, Owed: m.Owed, OnlySpent: onlySpent, Pending: p.pending.has(id, view), LogEnd: end}
	}
	p.prove(asks, func() { p.lookups -= n })
}

// provesOnlySpent reports that the replica has the round that is asked for, but may be far behind the network, and stay so.
// It cannot say unspent then. A spent state stays spent.
func (p *Prover) provesOnlySpent(m *wire.Lookup) bool {
	return m.Stranded && m.MinRound <= p.ledger.Round() && p.ledger.Born() && (p.ledger.Standing() == ledger.Behind || p.ledger.Lagging() && !m.Outcomes)
}

func (p *Prover) canAnswer(m *wire.Lookup) bool {
	// Until a split is certified, the new shard's states are spent in the old one's log.
	return m.MinRound <= p.ledger.Round() && (m.Outcomes || !p.ledger.Lagging() && p.ledger.Born()) && !p.lacksLog(m)
}

// lacksLog is false once there is a later round, which may have decided the entries that this replica will never get.
func (p *Prover) lacksLog(m *wire.Lookup) bool {
	return m.MinIndex > p.ledger.End() && m.MinRound >= p.ledger.Round()
}

func (p *Prover) takeLookups(n int, owed bool) bool {
	if owed {
		return p.lookups+n <= maxWithOwed
	}
	return p.lookups+n <= maxLookups
}

// applied follows each round. Gateways send lookups to the replicas that have the
// newest, so one that is in demand does not wait for its next status to say so.
func (p *Prover) applied() {
	p.pending.trim(p.ledger.View())
	if p.inDemand {
		p.cfg.Announce()
	}
	p.inDemand = false
	p.ReleaseLookups()
}

// ReleaseLookups answers those that waited for a round or an entry which the ledger now has.
func (p *Prover) ReleaseLookups() {
	for _, l := range p.unpark(func(l parkedLookup) bool { return p.canAnswer(l.m) }) {
		p.Lookup(l.from, l.m)
	}
}

// Tick sends back the lookups that have waited too long.
func (p *Prover) Tick() {
	for _, l := range p.unpark(func(l parkedLookup) bool { return p.env.Elapsed()-l.since > maxParked }) {
		if p.lacksLog(l.m) {
			p.cfg.Outlet.RefuseAll(l.from, l.m.Tags, wire.Unsure)
		} else {
			p.cfg.Outlet.AgainAll(l.from, l.m.Tags)
		}
	}
}

// unpark removes and returns the parked lookups that are due.
func (p *Prover) unpark(due func(parkedLookup) bool) (taken []parkedLookup) {
	for _, l := range p.parked {
		if due(l) {
			taken = append(taken, l)
			p.lookups -= len(l.m.Tags)
		}
	}
	p.parked = slices.DeleteFunc(p.parked, due)
	return taken
}
