package aggregator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	maxLookups = 100_000 // in progress
	maxParked  = time.Second
)

// parkedLookup waits for a round that the gateway has seen and we have not applied.
type parkedLookup struct {
	from  roster.Node
	m     *wire.Lookup
	since time.Duration
}

func (r *Replica) lookup(from roster.Node, m *wire.Lookup) {
	l := r.ledger
	p, n := &l.prover, len(m.Tags)
	switch {
	case n > wire.MaxEntrySpends || len(m.Data) != n*len(proof.Hash{}):
		r.refuseAll(from, m.Tags, wire.Invalid)
	case !r.upToDate() || !l.loaded():
		r.answerAll(from, m.Tags, wire.Again, nil)
	case p.lookups+n > maxLookups || r.leader != nil && r.leader.shedsLookups(n):
		r.refuseAll(from, m.Tags, wire.Overloaded)
	case m.MinRound > l.round() || l.round()+maxLag < r.rounds.heardOf:
		p.lookups += n
		p.parked = append(p.parked, parkedLookup{from, m, r.env.Elapsed()})
	default:
		asks := make([]ask, n)
		for i, tag := range m.Tags {
			asks[i] = ask{origin: originOf(from, tag), id: proof.Hash(m.Data[i*len(proof.Hash{}):]), unspent: wire.Proof}
		}
		p.lookups += n
		r.prove(asks, func() { p.lookups -= n })
	}
}

// releaseLookups answers those that waited for the round just applied.
func (r *Replica) releaseLookups() {
	l := r.ledger
	if l.round()+maxLag >= r.rounds.heardOf {
		r.unpark(func(p parkedLookup) bool { return p.m.MinRound <= l.round() }, r.lookup)
	}
}

func (r *Replica) expireLookups() {
	r.unpark(func(p parkedLookup) bool { return r.env.Elapsed()-p.since > maxParked },
		func(from roster.Node, m *wire.Lookup) { r.answerAll(from, m.Tags, wire.Again, nil) })
}

func (r *Replica) unpark(due func(parkedLookup) bool, then func(roster.Node, *wire.Lookup)) {
	q := &r.ledger.prover
	parked := q.parked
	q.parked = slices.DeleteFunc(slices.Clone(parked), due)
	for _, p := range parked {
		if due(p) {
			q.lookups -= len(p.m.Tags)
			then(p.from, p.m)
		}
	}
}
