package machine

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"keelstone.example/keelstone/proof"
)

// Sent is what a client knows across requests: which states have a spend that
// may have been logged. A gateway's refusal speaks only for one request, so without
// this a spend could be Accepted, and then Refused when it is sent again.
//
// Its size is bounded, apart from entries for each request under way.
// Past the bound it errs towards Unknown. It is safe for concurrent use.
type Sent struct {
	// ForgetsCertified keeps only the latest certified spends. It is for a caller that knows of the others itself.
	ForgetsCertified bool
	parts            [sentParts]sentPart
}

const (
	// The states are spread over parts, so that many streams do not wait for one lock.
	sentParts = 64
	// A part keeps this many unsettled states, and this many of the latest certified spends.
	keptInPart = 256
	// spilledBits is the size of a part's filter.
	spilledBits = 1 << 14
)

type sentPart struct {
	mu sync.Mutex
	// underWay counts the requests for each state, by shortID, for each spend, by fingerprint,
	// and for each of its last rounds, by signature.
	underWay map[uint64]int32
	// queues has those of them, and the lookups, that wait to be sent, by shortID.
	queues map[uint64]queue
	// unsettled has the states that were left Accepted or Unknown.
	unsettled map[proof.Hash]unsettledState
	// spilled has a bit set for each unsettled state that did not fit. States share bits, so none is ever cleared.
	spilled *[spilledBits / 8]byte
	// certified is a ring of fingerprints, whose oldest is at next.
	certified []uint64
	next      int
	// overstayed has those that left the ring while a request for them was under way, until the last has ended.
	overstayed map[uint64]bool
	// older has all that left the ring.
	older filter
}

type unsettledState struct {
	deadline uint64 // the latest that was promised, or zero
	spend    uint64 // the fingerprint of the first spend that was left so
	several  bool   // a rival of it was too
	// strayUntil is the latest round that may certify a try which is unaccounted for, or zero if there is none.
	strayUntil uint64
}

func (s *Sent) lock(id proof.Hash) *sentPart {
	part := &s.parts[id[len(id)-1]%sentParts]
	part.mu.Lock()
	return part
}

// begin notes a new request. It reports whether a spend of the state was left accepted
// or unknown, and the deadline that it was promised.
func (s *Sent) begin(ask *Ask) (deadline uint64, unsettled bool) {
	part := s.lock(ask.ID)
	defer part.mu.Unlock()
	state, unsettled := part.unsettled[ask.ID]
	if !ask.Lookup {
		deadline = state.deadline
	}
	unsettled = unsettled || part.underWay[shortID(ask.ID)] > 0
	if ask.Lookup {
		return deadline, unsettled
	}
	if part.underWay == nil {
		part.underWay, part.unsettled, part.overstayed = map[uint64]int32{}, map[proof.Hash]unsettledState{}, map[uint64]bool{}
	}
	part.count(ask, 1)
	if ask.LastRound != 0 {
		deadline = min(deadline, ask.LastRound) // a later one is a lie, or was promised to another signature
	}
	return deadline, unsettled
}

// legacy is what a request leaves behind. An expiry clears nothing: another request
// may have been accepted since its round.
type legacy struct {
	boundTo     *proof.Hash // if the state was proved spent
	maybeLogged bool
	deadline    uint64
	refused     bool
	expired     bool
	stray       bool
}

// end notes that a request has ended. For one that was refused, it reports whether another may have been logged,
// and for one that expired, whether another may still be.
func (s *Sent) end(ask *Ask, left legacy) (others bool) {
	if ask.Lookup && left.boundTo == nil {
		return false
	}
	part := s.lock(ask.ID)
	defer part.mu.Unlock()
	if ask.Lookup {
		if _, unsettled := part.unsettled[ask.ID]; unsettled {
			part.settle(ask.ID, *left.boundTo, s.ForgetsCertified)
		}
		return false
	}
	part.count(ask, -1)
	if !left.refused {
		part.excuseQueued(shortID(ask.ID))
	}
	switch {
	case left.boundTo != nil:
		part.settle(ask.ID, *left.boundTo, s.ForgetsCertified)
	case left.maybeLogged:
		part.keepUnsettled(ask, left)
	}
	others = left.refused && part.mayBeLogged(ask) || left.expired && part.mayOutlive(ask, left.deadline)
	if spend := fingerprint(ask.ID, ask.Payload); part.overstayed[spend] && part.underWay[spend] == 0 {
		delete(part.overstayed, spend)
	}
	return others
}

func (p *sentPart) count(ask *Ask, change int32) {
	keys := []uint64{shortID(ask.ID), fingerprint(ask.ID, ask.Payload), signature(ask)}
	if ask.LastRound == 0 {
		keys = keys[:2]
	}
	for _, key := range keys {
		if n := p.underWay[key] + change; n > 0 {
			p.underWay[key] = n
		} else {
			delete(p.underWay, key)
		}
	}
}

func (p *sentPart) mayBeLogged(ask *Ask) bool {
	spend := fingerprint(ask.ID, ask.Payload)
	state, unsettled := p.unsettled[ask.ID]
	unsettled = unsettled && (state.several || state.spend == spend)
	return unsettled || p.isSpilled(ask.ID) || p.underWay[spend] > 0 || p.overstayed[spend] || p.older.mayHave(spend) || slices.Contains(p.certified, spend)
}

// mayOutlive reports whether another request for the state may get a spend certified after this deadline.
func (p *sentPart) mayOutlive(ask *Ask, deadline uint64) bool {
	state := p.unsettled[ask.ID]
	return state.strayUntil != 0 || state.deadline > deadline || p.isSpilled(ask.ID) || p.underWay[fingerprint(ask.ID, ask.Payload)] > 0
}

// outlasts reports whether a request with a later last round than this one's, or with none, may get the state spent.
func (s *Sent) outlasts(ask *Ask) bool {
	part := s.lock(ask.ID)
	defer part.mu.Unlock()
	state := part.unsettled[ask.ID]
	return max(state.strayUntil, state.deadline) > ask.LastRound || part.isSpilled(ask.ID) ||
		part.underWay[fingerprint(ask.ID, ask.Payload)] > part.underWay[signature(ask)]
}

func (p *sentPart) isSpilled(id proof.Hash) bool {
	index, bit := spilledBit(id)
	return p.spilled != nil && p.spilled[index]&bit != 0
}

func (p *sentPart) keepUnsettled(ask *Ask, left legacy) {
	spend := fingerprint(ask.ID, ask.Payload)
	state, known := p.unsettled[ask.ID]
	if !known && len(p.unsettled) == keptInPart {
		if p.spilled == nil {
			p.spilled = new([spilledBits / 8]byte)
		}
		for old := range p.unsettled {
			index, bit := spilledBit(old)
			p.spilled[index] |= bit
		}
		clear(p.unsettled)
	}
	if !known {
		state = unsettledState{spend: spend}
	}
	state.deadline = max(state.deadline, left.deadline)
	if left.stray {
		state.strayUntil = max(state.strayUntil, cmp.Or(ask.LastRound, math.MaxUint64))
	}
	state.several = state.several || state.spend != spend
	p.unsettled[ask.ID] = state
}

// settle notes the payload that a state is bound to. After a Conflict, that may be an earlier request's.
func (p *sentPart) settle(id, payload proof.Hash, forgets bool) {
	delete(p.unsettled, id)
	spend := fingerprint(id, payload)
	if len(p.certified) < keptInPart {
		p.certified = append(p.certified, spend)
		return
	}
	if oldest := p.certified[p.next]; !forgets {
		p.older.add(oldest)
	} else if p.underWay[oldest] > 0 {
		p.overstayed[oldest] = true
	}
	p.certified[p.next] = spend
	p.next = (p.next + 1) % keptInPart
}

// shortID keeps the table of requests under way small. Two states that share one err towards Unknown.
func shortID(id proof.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[16:])
}

func spilledBit(id proof.Hash) (index uint16, bit byte) {
	place := binary.BigEndian.Uint16(id[8:]) % spilledBits
	return place / 8, 1 << (place % 8)
}

// signature tells apart the last rounds that one spend was signed with.
func signature(ask *Ask) uint64 { return fingerprint(ask.ID, ask.Payload) + ask.LastRound }

// fingerprint tells a spend from its rivals, which a refusal does speak for.
func fingerprint(id, payload proof.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(payload[:])
}
