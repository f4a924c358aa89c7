package shard

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// forgeryEvery bounds the checks that a lying seat can cause. An honest one refuses a slice about once a second.
const forgeryEvery = 250 * time.Millisecond

// forgeries has, for each seat, when its next word of a forgery will be checked.
type forgeries [roster.Seats]time.Duration

// checkForgery ends the term of a leader that has logged a spend which the seats refuse. It would offer that for ever,
// whereas a new leader checks what it inherits. Only the replica's own log convicts it, so one seat's word is enough.
func (r *Replica) checkForgery(from roster.Node, m *wire.Forgery) {
	seat, now := from.Seat(), r.env.Elapsed()
	pending := r.ledger.Span().Index < m.Index && m.Index <= r.log.Marked().Index
	if seat < 0 || now < r.forgeries[seat] || !pending {
		return
	}
	r.forgeries[seat] = now + forgeryEvery
	var term uint64
	r.env.Go(func() {
		if read, _ := r.log.Read(m.Index-1, m.Index); len(read) == 1 && ledger.ForgedAt(r.env.Network.ID, read[0].Data, int(m.Slot)) {
			term = read[0].Term
		}
	}, func() {
		if term != 0 {
			r.env.Log.Error("the log has a spend that its owner did not sign: a leader has lied, or its memory is bad", "term", term, "index", m.Index)
			r.log.Depose(term)
		}
	})
}
