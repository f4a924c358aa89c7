package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Bounds on what one seat is sent again, so that a liar cannot drain the
// shard. An honest one asks less often.
const (
	resendEntriesEvery = 50 * time.Millisecond
	resendPartsEvery   = 250 * time.Millisecond
	maxResent          = 1024 // entries at a time
	// resendSameEvery is for one entry or part. A liar then costs about as much as two honest seats.
	resendSameEvery = time.Second
)

// resent paces the answers to one seat.
type resent struct {
	nextEntries, nextParts time.Duration
	reading                bool // a job is sending entries

	sent  map[any]bool // the log indexes and the partIDs that it has had again
	until time.Duration
	// nextFresh is when another of its checkers may start with a clean sheet.
	nextFresh time.Duration
}

// startAfresh forgets what the seat's previous checker was sent. A liar that keeps
// moving its shards thereby costs one more honest seat, and no more.
func (r *resent) startAfresh(now time.Duration) {
	if now >= r.nextFresh {
		*r = resent{reading: r.reading, nextFresh: now + resendSameEvery}
	}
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

// resend gives a seat's checker the entries and parts that it lacks.
func (p *Proposer) resend(seat int, m *wire.SliceNeed) {
	p.resendEntries(seat, m.Entries)
	if s := p.find(m.From); s != nil {
		p.resendParts(seat, s.outbox.sentFrom(m.From.Step))
	}
}

// Rerouted follows a seat's giving this shard to another checker. That one is sent all that is not sealed.
func (p *Proposer) Rerouted(seat int) {
	var parts []*wire.SlicePart
	checks := p.checkingSeats().Has(seat)
	for _, s := range p.slices {
		if s.direct(); s.staff.called.Has(seat) {
			parts, checks = append(parts, s.outbox.sentFrom(0)...), true
		}
	}
	if p.cfg.Routes.seats[seat].to == "" || !checks {
		return
	}
	p.resent[seat].startAfresh(p.env.Elapsed())
	var indexes []uint64
	for index := p.sealedCut + 1; index <= p.cfg.Log.Marked().Index && len(indexes) < maxResent; index++ {
		indexes = append(indexes, index)
	}
	p.resendEntries(seat, indexes)
	p.resendParts(seat, parts)
}

func (p *Proposer) resendEntries(seat int, indexes []uint64) {
	to, pace, now := p.cfg.Routes.seats[seat].to, &p.resent[seat], p.env.Elapsed()
	if len(indexes) == 0 || now < pace.nextEntries || pace.reading {
		return
	}
	pace.nextEntries, pace.reading = now+resendEntriesEvery, true
	indexes = p.uncertified(indexes[:min(len(indexes), maxResent)])
	indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return !pace.take(index, now) })
	p.env.Go(func() { p.sendEntries(to, indexes) }, func() { pace.reading = false })
}

func (p *Proposer) resendParts(seat int, parts []*wire.SlicePart) {
	to, pace, now := p.cfg.Routes.seats[seat].to, &p.resent[seat], p.env.Elapsed()
	if now < pace.nextParts {
		return
	}
	pace.nextParts = now + resendPartsEvery
	for _, part := range parts {
		due := pace.take(partID{part.StepID, part.PartFirst}, now)
		if due {
			p.env.Send(to, part)
		}
	}
}

// uncertified returns those of indexes that a slice could still refer to, once each.
func (p *Proposer) uncertified(indexes []uint64) []uint64 {
	after, marked := p.ledger.Span().Index, p.cfg.Log.Marked().Index
	indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
	return slices.DeleteFunc(indexes, func(index uint64) bool { return index <= after || index > marked })
}
