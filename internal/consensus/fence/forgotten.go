package fence

import (
	"math/bits"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A seat may grant or note, lose its disk, and catch up from peers that have yet to do the same. Its old answer
// must not make a quorum with their later ones. Two rules see to that, with no clock, signature or stored state:
//
//  1. A seat that may have lost data answers no replica until five intact peers have told it what they hold.
//  2. Each answer carries its seat's crash Vector. Two seats' answers count together only if each was
//     asked for after the asker had seen the other's entry for that seat.
//
// Let a quorum count an answer that seat D has since lost. Three of its other four seats are among D's five
// peers, so one of those, H, is honest. The asker saw H's entry for D before it asked D, so before the loss. That
// entry changes when H briefs D, so H gave its answer first, and then passed it on to D. (If H lost its own disk in
// between, it caught up earlier than D did, and the same argument gave it the answer back.)
//
// A liar can change only its own vector, and the others' entries for its own seat. So it spoils no quorum that it is not in.
// The journal's entry is forgotten-answers.md.

// Vector is a crash vector, by seat. An entry changes when its sender starts, and when that seat begins to catch up from it.
type Vector [roster.Seats]uint64

// Briefing must precede each Export to a peer. The nonce differs each time that the peer begins to catch up.
func (r *Registry) Briefing(seat int, nonce uint64) {
	if nonce != r.briefed[seat] {
		r.briefed[seat] = nonce
		r.vector[seat]++
	}
}

// Vector goes with each answer that a quorum may count.
func (r *Registry) Vector() Vector { return r.vector }

// Vectors is what one process has seen of the seats' crash vectors. Times are by its own clock, and only their order matters.
type Vectors struct {
	newest [roster.Seats]Vector
	since  [roster.Seats][roster.Seats]time.Duration
}

// Stamp says which other answers one can be counted with.
type Stamp struct {
	asked time.Duration               // when its request was sent
	since [roster.Seats]time.Duration // when each entry of its vector was seen
}

// See takes the vector in a seat's answer to a request that was sent at a time.
func (vs *Vectors) See(seat int, v Vector, asked, now time.Duration) Stamp {
	for other, entry := range v {
		if entry != vs.newest[seat][other] {
			vs.since[seat][other] = now
		}
	}
	vs.newest[seat] = v
	return Stamp{asked, vs.since[seat]}
}

// Stamps has those of one answer of each seat.
type Stamps [roster.Seats]Stamp

// Quorum returns five seats, in order, of which counts holds and whose answers count together. It returns nil if there are none.
func (s *Stamps) Quorum(counts func(seat int) bool) (seats []int) {
	var eligible uint
	for seat := range s {
		if counts(seat) {
			eligible |= 1 << seat
		}
	}
	for five := range eligible + 1 {
		if five&^eligible != 0 || bits.OnesCount(five) != proof.Quorum || !s.together(five) {
			continue
		}
		for ; five != 0; five &= five - 1 {
			seats = append(seats, bits.TrailingZeros(five))
		}
		break
	}
	return seats
}

func (s *Stamps) together(seats uint) bool {
	for seat := range s {
		if seats&(1<<seat) != 0 && s.early(seat, seats) {
			return false
		}
	}
	return true
}

// early reports whether a seat was asked too soon to be counted with some others.
func (s *Stamps) early(seat int, others uint) bool {
	for other := range s {
		if other != seat && others&(1<<other) != 0 && s[seat].asked < s[other].since[seat] {
			return true
		}
	}
	return false
}

// outdated reports whether a new answer of a seat would count with more of the others.
func (s *Stamps) outdated(seat int) bool { return s.early(seat, 1<<roster.Seats-1) }
