package backfill

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// mending is the search for stored rounds that are damaged, and that no peer has supplied.
type mending struct {
	reading bool
	nextTry time.Duration // zero while nothing is damaged
}

// mend asks the certifiers and the archive for some damaged rounds, once peers have had their chance.
func (r *Reader) mend() {
	known, m, now := r.cfg.Rounds, &r.mending, r.env.Elapsed()
	from, count := known.AnyDamaged()
	switch {
	case count == 0:
		m.nextTry = 0
		return
	case m.nextTry == 0:
		m.nextTry = now + peersFirst
	}
	if m.reading || now < m.nextTry {
		return
	}
	m.nextTry = now + peersFirst
	r.askCertifiers(from, count)
	place, handovers := r.env.Roster().Archive, known.Handovers()
	if place == "" {
		return
	}
	var batch []chain.Round
	var tie *proof.Consistency
	m.reading = true
	r.env.Go(func() {
		ctx := context.Background() // the bucket bounds each call
		// After an error the rounds stay damaged, which has been reported, and are tried again.
		parent, err := known.Get(from - 1)
		if err != nil {
			return
		}
		if reader, err := r.roundsAfter(ctx, place, parent, handovers); err == nil {
			batch, _ = readBatch(ctx, reader, count)
		}
		if len(batch) > 0 {
			tie = r.tie(ctx, place, batch[len(batch)-1])
		}
	}, func() {
		m.reading = false
		known.Handle(roster.Node{}, &wire.Rounds{Rounds: batch, Tie: tie})
	})
}
