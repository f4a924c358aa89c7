package client

import (
	"encoding/binary"
	"slices"
	"sync"

	"keelstone.example/keelstone/proof"
)

// sentSpends is what a client knows across requests: which states have a spend that
// may have been logged. A gateway's refusal speaks only for one request, so without
// this a spend could be Accepted, and then Refused when it is sent again.
//
// Its size is bounded, apart from one entry for each state with a request under way.
// Past the bound it errs towards Unknown. It is safe for concurrent use.
type sentSpends [sentParts]sentPart

const (
	// The states are spread over parts, so that many streams do not wait for one lock.
	sentParts = 64
	// A part keeps this many unsettled states, and this many of the latest certified spends.
	keptInPart = 256
	// spilledBits is the size of a part's filter.
	spilledBits = 1 << 14
)

type sentPart struct {
	mu       sync.Mutex
	underWay map[proof.Hash]int // counts the requests for each state
	// unsettled has the states that were left Accepted or Unknown, each with its deadline if that is known.
	unsettled map[proof.Hash]uint64
	// spilled has a bit set for each unsettled state that did not fit. States share bits, so none is ever cleared.
	spilled *[spilledBits / 8]byte
	// certified is a ring of fingerprints, whose oldest is at next.
	certified []uint64
	next      int
}

func (s *sentSpends) lock(id proof.Hash) *sentPart {
	part := &s[id[len(id)-1]%sentParts]
	part.mu.Lock()
	return part
}

// begin notes a new request, and gives it the deadline that an earlier one was promised.
func (s *sentSpends) begin(r *request) {
	if r.lookup {
		return
	}
	part := s.lock(r.id)
	defer part.mu.Unlock()
	if part.underWay == nil {
		part.underWay, part.unsettled = map[proof.Hash]int{}, map[proof.Hash]uint64{}
	}
	part.underWay[r.id]++
	deadline := part.unsettled[r.id]
	if last := r.spend.LastRound; last != 0 {
		deadline = min(deadline, last) // a later one is a lie, or was promised to another signature
	}
	r.minRound = max(r.minRound, deadline)
}

// end notes a request's result. It turns Refused into Unknown if another request may have been logged.
func (s *sentSpends) end(r *request, result *Result) {
	if r.lookup && result.Outcome != Spent {
		return
	}
	part := s.lock(r.id)
	defer part.mu.Unlock()
	if r.lookup {
		if _, unsettled := part.unsettled[r.id]; unsettled {
			part.settle(r.id, result.Payload)
		}
		return
	}
	if part.underWay[r.id] > 1 {
		part.underWay[r.id]--
	} else {
		delete(part.underWay, r.id)
	}
	switch result.Outcome {
	case Refused:
		if result.Refusal != Invalid && part.mayBeLogged(r) { // no shard logs a forged spend
			result.Outcome, result.Refusal = Unknown, 0
			result.Reason = "an earlier request may have got through, and this one was refused: " + result.Reason
		}
	case Certified, Conflict:
		part.settle(r.id, result.Payload)
	case Expired: // it settles nothing, as another request may have been accepted since its round
	default:
		if r.maybeLogged {
			part.keepUnsettled(r.id, r.deadline)
		}
	}
}

// isUnsettled reports whether a spend of the state was left Accepted or Unknown.
// A gateway answers for such a state even when it is busy.
func (s *sentSpends) isUnsettled(id proof.Hash) bool {
	part := s.lock(id)
	defer part.mu.Unlock()
	_, found := part.unsettled[id]
	return found
}

func (p *sentPart) mayBeLogged(r *request) bool {
	_, unsettled := p.unsettled[r.id]
	index, bit := spilledBit(r.id)
	spilled := p.spilled != nil && p.spilled[index]&bit != 0
	return unsettled || spilled || p.underWay[r.id] > 0 || slices.Contains(p.certified, fingerprint(r.id, r.spend.Payload))
}

func (p *sentPart) keepUnsettled(id proof.Hash, deadline uint64) {
	earlier, known := p.unsettled[id]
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
	p.unsettled[id] = max(earlier, deadline)
}

// settle notes the payload that a state is bound to. After a Conflict, that may be an earlier request's.
func (p *sentPart) settle(id, payload proof.Hash) {
	delete(p.unsettled, id)
	spend := fingerprint(id, payload)
	if len(p.certified) < keptInPart {
		p.certified = append(p.certified, spend)
		return
	}
	p.certified[p.next] = spend
	p.next = (p.next + 1) % keptInPart
}

func spilledBit(id proof.Hash) (index uint16, bit byte) {
	place := binary.BigEndian.Uint16(id[8:]) % spilledBits
	return place / 8, 1 << (place % 8)
}

// fingerprint tells a spend from its rivals, which a refusal does speak for.
func fingerprint(id, payload proof.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(payload[:])
}
