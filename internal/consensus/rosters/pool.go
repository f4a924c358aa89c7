package rosters

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	// maxRivals bounds the requests other than admissions that a seat backs. It backs
	// several, or two copies of the operator's folder could split the seats between them.
	maxRivals = 4
	// maxBacked adds an admission and an urged step for each seat.
	maxBacked = 2*roster.Seats + maxRivals
	// urgeTime is how long a seat urges one of its own steps, before it turns to the next.
	urgeTime = 2 * time.Second
	// askingLasts is how long a newcomer's last report shows that it asks to be admitted. It repeats that four times a second.
	askingLasts = 3 * time.Second
)

// pooled is one request that could follow the present entry.
type pooled struct {
	roster.Request
	id    proof.Hash
	alone *candidate
	// own says that it came from the operator or from this seat, and not from a peer.
	own bool
	// refusal is the seat's last judgement.
	refusal error
	passes  [roster.Seats]loop.Repeats
}

// pool has the requests at one height: the seat's own, and those that a peer now backs. So no peer can fill it.
type pool struct {
	requests []*pooled // in order of preference
	// backs and holds are by seat, as each last said, and heardAt is when.
	backs, holds [roster.Seats][]proof.Hash
	heardAt      [roster.Seats]time.Duration
}

func (p *pool) find(id proof.Hash) *pooled {
	if i := slices.IndexFunc(p.requests, func(r *pooled) bool { return r.id == id }); i >= 0 {
		return p.requests[i]
	}
	return nil
}

// add returns an error if the request cannot follow the entry.
func (p *pool) add(e election, r roster.Request, own bool, judge func(*candidate) error) (*pooled, error) {
	id := r.ID()
	held := p.find(id)
	if held == nil {
		alone, err := e.candidate(r)
		if err != nil {
			return nil, err
		}
		held = &pooled{Request: r, id: id, alone: alone, refusal: judge(alone)}
		p.requests = append(p.requests, held)
	}
	if own {
		for _, other := range p.requests {
			other.own = other.own && rank(other.Request) != rank(r)
		}
		held.own = true
	}
	return held, nil
}

// rank orders the kinds of request: admissions by seat, and then a rotation, so that a thief's rosters cannot keep it waiting.
// Steps come last, so that they cannot keep the operator waiting. Each shard's are a kind of their own.
func rank(r roster.Request) int {
	switch {
	case r.Admission != nil:
		return int(r.Admission.Seat)
	case r.Rotation != nil:
		return roster.Seats
	case r.Step != nil:
		return roster.Seats + 2 + int(r.Step.Shard)
	}
	return roster.Seats + 1
}

// hear takes what a peer backs and holds.
func (p *pool) hear(seat uint8, m *Report, now time.Duration) {
	p.heardAt[seat] = now
	p.backs[seat], p.holds[seat] = m.Backs[:min(len(m.Backs), maxBacked)], m.Holds[:min(len(m.Holds), roster.Seats*maxBacked)]
}

// lapsed reports whether a request is an admission that nobody asks for now. Its signature lasts, but its process may be
// gone, and the seat back on its own disk. To grant it then would shut out a sound seat.
func (p *pool) lapsed(r roster.Request, now time.Duration) bool {
	if r.Admission == nil {
		return false
	}
	id, seat := r.ID(), r.Admission.Seat
	if held := p.find(id); held != nil && held.own {
		return false
	}
	return !slices.Contains(p.backs[seat], id) || now-p.heardAt[seat] >= askingLasts
}

func (p *pool) backers(r *pooled) (n int) {
	for _, ids := range p.backs {
		if slices.Contains(ids, r.id) {
			n++
		}
	}
	return n
}

// review drops what nobody wants any more, and decides what the seat backs. One that has no vote asks only for its own admission.
func (p *pool) review(self uint8, votes bool, now time.Duration) {
	p.backs[self], p.holds[self] = nil, nil
	p.requests = slices.DeleteFunc(p.requests, func(r *pooled) bool {
		// A seat that was resumed asks no more, and would refuse every entry that had its admission.
		switch a := r.Admission; {
		case a != nil && a.Seat == self:
			return votes || !r.own
		case a != nil:
			return p.lapsed(r.Request, now)
		}
		return !r.own && p.backers(r) == 0
	})
	// All seats agree on the order, but for what each was asked itself.
	standing := func(r *pooled) int {
		if r.own {
			return 0
		}
		return 1
	}
	slices.SortFunc(p.requests, func(a, b *pooled) int {
		return cmp.Or(rank(a.Request)-rank(b.Request), cmp.Compare(b.alone.next.Entry().Version, a.alone.next.Entry().Version),
			standing(a)-standing(b), a.id.Compare(b.id))
	})
	last, rivals := -1, 0
	for _, r := range p.requests {
		p.holds[self] = append(p.holds[self], r.id)
		switch {
		case !votes && (!r.own || r.Admission == nil), votes && r.refusal != nil:
			continue
		case r.Admission == nil && rivals < maxRivals:
			rivals++
		case r.Admission == nil || rank(r.Request) == last:
			continue
		}
		last, p.backs[self] = rank(r.Request), append(p.backs[self], r.id)
	}
	if votes {
		p.backUrged(self, now)
	}
}

// backUrged keeps steps that only a few seats agree to from filling those seats' places for good. Each seat
// urges its own steps in turn, by naming one last among those that it backs, and every seat that agrees backs that one too.
func (p *pool) backUrged(self uint8, now time.Duration) {
	var own []proof.Hash
	for _, r := range p.requests {
		if r.Step == nil || r.refusal != nil {
			continue
		}
		if r.own {
			own = append(own, r.id)
		}
		urges := func(ids []proof.Hash) bool { return len(ids) > 0 && ids[len(ids)-1] == r.id }
		if !slices.Contains(p.backs[self], r.id) && slices.ContainsFunc(p.backs[:], urges) {
			p.backs[self] = append(p.backs[self], r.id)
		}
	}
	if len(own) > 0 {
		urged := own[now/urgeTime%time.Duration(len(own))]
		p.backs[self] = append(slices.DeleteFunc(p.backs[self], func(id proof.Hash) bool { return id == urged }), urged)
	}
}

// wanted returns the requests for the next entry: of those that the seat and four others back, every admission and one more.
func (p *pool) wanted(self uint8) (requests []roster.Request) {
	for _, r := range p.requests {
		if slices.Contains(p.backs[self], r.id) && p.backers(r) >= proof.Quorum {
			if requests = append(requests, r.Request); r.Admission == nil {
				break
			}
		}
	}
	return requests
}

// asksToJoin reports whether a seat is known to be waiting for its admission.
func (p *pool) asksToJoin(seat uint8) bool {
	return slices.ContainsFunc(p.requests, func(r *pooled) bool { return r.Admission != nil && r.Admission.Seat == seat })
}

// own lists the requests that outlast a height.
func (p *pool) own() (requests []roster.Request) {
	for _, r := range p.requests {
		if r.own {
			requests = append(requests, r.Request)
		}
	}
	return requests
}
