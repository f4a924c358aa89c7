package shard

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/shard/prove"
	"keelstone.example/keelstone/internal/shard/split"
	"keelstone.example/keelstone/proof"
)

// loading is the parts that live as long as one ledger, and are replaced with it.
type loading struct {
	ledger   *ledger.Ledger
	prover   *prove.Prover
	fetcher  *fetch.Fetcher
	splitter *split.Splitter
}

// loadHost is the replica as its ledger and its loader see it. They hold it as a
// ledger.Host and a load.Host, and so can reach no other part.
type loadHost struct{ r *Replica }

func (h loadHost) NewTarget() load.Target {
	r := h.r
	r.ledger = ledger.New(r.env, ledger.Config{
		Shard: r.shard, Log: r.log, Rounds: r.rounds, MemoryCap: r.cfg.MemoryCap, MinOutline: r.cfg.MinOutline, Early: r.cfg.Early,
		Host: h, Repairer: r.loader,
	})
	r.ledger.Subscribe(h.applied) // first, since spends' proofs go before lookups'
	r.prover = prove.New(r.env, prove.Config{Ledger: r.ledger, Outlet: r.outlet, Round: r.rounds.Get, Announce: r.announce, Distance: r.gauges.Distance})
	r.ledger.Subscribe(func(a ledger.Applied) { r.accepted.GrantAll(a.Leaves) })
	r.archiver.Follow(r.ledger)
	r.fetcher = fetch.New(r.env, r.shard, r.ledger, r.fetcher)
	r.splitter = split.New(r.env, split.Config{
		Shard: r.shard, Genesis: r.cfg.Genesis, Rounds: r.rounds, Ledger: r.ledger, Fetcher: r.fetcher, Children: r.children, Due: h.splitDue,
		SkipTo: r.loader.SkipTo, Unarchived: r.archiver.Lacks, Full: r.full,
	})
	return load.Target{Ledger: r.ledger, Peers: r.fetcher, Ceded: r.splitter.WantCeded}
}

func (h loadHost) Unloading() {
	r := h.r
	r.log.SetEligible(false)
	if r.elected != 0 {
		r.log.Yield(r.lead.Successors(r.env.Elapsed())...)
	}
	r.endTerm()
}

func (h loadHost) Unloaded() { h.r.announce() }

func (h loadHost) Loaded() {
	r := h.r
	r.ledger.MeasureRoom()
	r.log.SetEligible(r.eligible())
	r.splitter.KeepCeded()
	r.advance()
}

func (h loadHost) Urgency() ledger.Urgency {
	switch {
	case h.r.term != nil:
		return ledger.Critical
	case h.r.elected != 0:
		return ledger.Awaited
	}
	return ledger.Relaxed
}

func (h loadHost) Idle() {
	r := h.r
	r.prover.ReleaseLookups() // the tail may have grown
	// A replica that reloaded its tree within a term may have proposals on their
	// way, and waits for them too: it would otherwise log their states again.
	if r.elected != 0 && r.term == nil && r.ledger.HasWholeLog() && !r.ledger.CheckUpTo(r.ledger.End()) {
		// Gateways have kept the spends that came while nobody led, and now send them all at once.
		r.gauges.NoteOutage(r.log.TakeVacancy(), r.env.Network.RoundLength, r.env.Elapsed())
		r.beginTerm()
	}
	if r.term != nil {
		r.term.proposer.Speculate()
	}
}

func (h loadHost) Inherit(next chain.Round, done func([][]proof.Leaf)) {
	h.r.splitter.Inherit(next, done)
}

func (h loadHost) applied(round ledger.Applied) {
	r := h.r
	if r.ledger.Loaded() {
		r.log.SetEligible(r.eligible()) // this round may be the shard's birth
	}
	weight := len(round.Leaves) // only the leader that logged them knows which were costly
	if r.term != nil {
		weight = max(weight, r.term.admitter.Applied())
	}
	r.gauges.NoteRound(weight, r.env.Network.RoundLength, r.env.Elapsed())
	r.gauges.NoteOthers(round.Round.Block, len(round.Leaves))
}

// splitDue waits for the sequencer to know of the split. Until the split is certified
// nothing can be built past it, and a sequencer leaves out one that its roster lacks.
func (h loadHost) splitDue(s wire.Split) {
	if t := h.r.term; t != nil && slices.Contains(t.sequencerKnows, s.Shard) {
		t.admitter.Split(s)
	}
}
