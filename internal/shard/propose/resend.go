package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// Bounds on what one certifier is sent again, so that a liar cannot drain the
// shard. An honest one asks less often.
const (
	resendEntriesEvery = 50 * time.Millisecond
	resendPartsEvery   = 250 * time.Millisecond
	maxResent          = 1024 // entries at a time
	// resendSameEvery is for one entry or part. A liar then costs about as much as two honest seats.
	resendSameEvery = time.Second
)

// resent paces the answers to one certifier.
type resent struct {
	nextEntries, nextParts time.Duration
	reading                bool // a job is sending entries

	sent  map[any]bool // the log indexes and the partIDs that it has had again
	until time.Duration
}

// partID names a part of a step.
type partID struct {
	step  wire.StepID
	first uint8
}

// take reports whether an entry or a part may be sent again, and notes that it is.
func (r *resent) take(id any, now time.Duration) bool {
	if now >= r.until {
		r.sent, r.until = map[any]bool{}, now+resendSameEvery
	}
	first := !r.sent[id]
	r.sent[id] = true
	return first
}

// resend gives a certifier the entries and parts that it lacks.
func (p *Proposer) resend(to roster.Node, m *wire.SliceNeed) {
	pace, now := &p.resent[to.Index], p.env.Elapsed()
	if len(m.Entries) > 0 && now >= pace.nextEntries && !pace.reading {
		pace.nextEntries, pace.reading = now+resendEntriesEvery, true
		indexes := p.uncertified(m.Entries[:min(len(m.Entries), maxResent)])
		indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return !pace.take(index, now) })
		p.env.Go(func() { p.sendEntries(to, indexes) }, func() { pace.reading = false })
	}
	if s := p.find(m.From); s != nil && now >= pace.nextParts {
		pace.nextParts = now + resendPartsEvery
		for _, part := range s.outbox.sentFrom(m.From.Step) {
			due := pace.take(partID{part.StepID, part.PartFirst}, now)
			if due {
				p.env.Send(to.Name, part)
			}
		}
	}
}

// uncertified returns those of indexes that a slice could still refer to, once each.
func (p *Proposer) uncertified(indexes []uint64) []uint64 {
	after, marked := p.ledger.Span().Index, p.cfg.Log.Marked().Index
	indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	return slices.DeleteFunc(indexes, func(index uint64) bool { return index <= after || index > marked })
}

// SendAhead streams a marked entry to the certifiers, who check its signatures while the round is open.
func (p *Proposer) SendAhead(e *ledger.Entry) {
	loop.Broadcast(p.env, p.env.Roster().Certifiers(), p.ahead(e.At.Index, e.Spends()))
}

// ahead returns an entry's message. A seat that is too slow to get it before it is certified is spared it.
func (p *Proposer) ahead(index uint64, spends []byte) *wire.Ahead {
	stale := func() bool { return index <= p.certifiedCut.Load() }
	return &wire.Ahead{Index: index, Bulk: wire.Bulk{Data: tamperSpends(spends), Stale: stale}}
}

// sendEntries runs in a job. The certifier asks again for any that cannot be read.
func (p *Proposer) sendEntries(to roster.Node, indexes []uint64) {
	for _, index := range indexes {
		read, _ := p.cfg.Log.Read(index-1, index)
		if len(read) == 1 && ledger.SpendsOf(read[0].Data) != nil {
			p.env.Send(to.Name, p.ahead(index, ledger.SpendsOf(read[0].Data)))
		}
	}
}
