package aggregator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// Bounds on what one certifier is sent again, so that a liar cannot drain the
// shard. An honest one asks less often.
const (
	resendEntriesEvery = 50 * time.Millisecond
	resendPartsEvery   = 250 * time.Millisecond
	maxResent          = 1024 // entries at a time
)

// resent paces the answers to one certifier.
type resent struct {
	nextEntries, nextParts time.Duration
	reading                bool // a job is sending entries
}

// resend gives a certifier the entries and parts that it lacks.
func (a *leader) resend(to roster.Node, m *wire.SliceNeed) {
	pace, now := &a.resent[to.Index], a.env.Elapsed()
	if len(m.Entries) > 0 && now >= pace.nextEntries && !pace.reading {
		pace.nextEntries, pace.reading = now+resendEntriesEvery, true
		indexes := a.uncertified(m.Entries[:min(len(m.Entries), maxResent)])
		a.env.Go(func() { a.sendEntries(to, indexes) }, func() { pace.reading = false })
	}
	for _, o := range a.ledger.overlays {
		if o.slice != nil && o.Round() == m.Round && now >= pace.nextParts {
			pace.nextParts = now + resendPartsEvery
			for _, part := range o.slice.sentParts() {
				a.env.Send(to.Name, part)
			}
		}
	}
}

// uncertified returns those of indexes that a slice could still refer to, once each.
func (a *leader) uncertified(indexes []uint64) []uint64 {
	after, marked := a.ledger.span.Index, a.r.log.Marked().Index
	indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	return slices.DeleteFunc(indexes, func(index uint64) bool { return index <= after || index > marked })
}

func ahead(index uint64, spends []byte) *wire.Ahead {
	return &wire.Ahead{Index: index, Bulk: wire.Bulk{Data: tamperSpends(spends)}}
}

// sendEntries runs in a job. The certifier asks again for any that cannot be read.
func (a *leader) sendEntries(to roster.Node, indexes []uint64) {
	for _, index := range indexes {
		if read, _ := a.r.log.Read(index-1, index); len(read) == 1 && spendsOf(read[0].Data) != nil {
			a.env.Send(to.Name, ahead(index, spendsOf(read[0].Data)))
		}
	}
}
