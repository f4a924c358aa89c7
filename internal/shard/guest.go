package shard

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Guest runs beside the leader of shard 0 for one term, and keeps its records in
// that shard's log. The node makes the sequencer one, so that the sequencer needs
// no election and no replicated log of its own.
type Guest interface {
	// Handle takes a message, and reports whether it was one for the guest.
	Handle(from roster.Node, m any) bool
	// Failing reports whether its last attempt at a round failed.
	Failing() bool
	// Stop says that the term has ended.
	Stop()
}

// GuestLog is what a leader lends its guest. It implements sequencer.Log.
type GuestLog struct {
	loop   loop.Loop
	claim  fence.Claim
	ledger *ledger.Ledger
	rounds *rounds.Keeper

	waiting []guestRecord // that the log has not taken yet
	closed  bool
}

type guestRecord struct {
	entry  *ledger.Entry
	marked func()
}

// Claim proves that this replica owns its term.
func (g *GuestLog) Claim() fence.Claim { return g.claim }

// Latest returns the newest applied round.
func (g *GuestLog) Latest() chain.Round { return g.ledger.Applied() }

// Handovers returns the last round of each finished epoch.
func (g *GuestLog) Handovers() []proof.Handover { return g.rounds.Handovers() }

// Round reads a certified round.
func (g *GuestLog) Round(number uint64) (chain.Round, error) {
	round, err := g.rounds.Get(number)
	if err != nil {
		return round, err
	}
	return round, round.Check() // the guest has no use for a thin one
}

// Learn hands the replica a round that the guest has had certified.
func (g *GuestLog) Learn(round chain.Round) { g.rounds.Learn(round) }

// Records returns the records in the marked log after the cut of Latest, in order.
func (g *GuestLog) Records() (records [][]byte) {
	for _, e := range g.ledger.Tail() {
		if e.Record != nil {
			records = append(records, e.Record)
		}
	}
	return records
}

// Append logs a record. Records are logged in order, and none is skipped while
// the term lasts. marked is called on the loop, once this one is.
func (g *GuestLog) Append(record []byte, marked func()) {
	g.waiting = append(g.waiting, guestRecord{ledger.NewRecord(record), marked})
	g.propose()
}

func (g *GuestLog) propose() {
	for len(g.waiting) > 0 {
		record := g.waiting[0]
		taken := g.ledger.Propose(record.entry, func() { g.later(record.marked) })
		if !taken {
			return
		}
		g.waiting = g.waiting[1:]
	}
}

// later keeps the guest from being called in the middle of the ledger's work.
func (g *GuestLog) later(f func()) {
	g.loop.After(0, func() {
		if !g.closed {
			f()
		}
	})
}
