package fence

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	// vouchers are enough seats to include an honest one.
	vouchers = roster.Seats - proof.Quorum + 1

	// leastCeiling is more terms than honest elections use up, so they never depend on a clock.
	leastCeiling = 1 << 32
	// headroom is left above a log that is already past the clock.
	headroom = 1 << 20
	// clockMargin keeps a clock that was set back from voiding a term that was fairly granted.
	clockMargin = 24 * time.Hour
	// hiddenTerms is more terms than are won in a row with no mark.
	hiddenTerms = 1 << 10
)

// Ceiling is the highest term that a node accepts from one key: its clock, in
// Unix milliseconds. settled is the term of the newest mark, entry or cut that
// the node holds, and matters only if that is already past the clock.
//
// A fixed limit could be claimed, and then no term would be left. A limit on
// each step would shut out a node with an old or empty disk. The clock needs no
// memory, and whoever claims the ceiling is outbid a millisecond later.
func Ceiling(now time.Time, settled uint64) uint64 {
	clock := uint64(max(now.UnixMilli(), leastCeiling))
	if settled <= clock {
		return clock
	}
	const last = math.MaxUint64 - 1 // Raft adds one to a term without looking
	return min(settled, last-headroom) + headroom
}

// sighting is a marked term that was past this certifier's clock, and when it first saw that.
type sighting struct {
	term uint64
	at   time.Duration
}

// ceiling is the Ceiling of a shard's claims at this certifier.
//
// It holds a mark that is past its clock if that was set back, or if the mark came
// from peers with faster clocks. Were each mark to give new headroom then, a lying
// replica could climb from one to the next, to a term that no restart can follow. So
// the room is counted from the first such mark, and grows only as fast as time passes.
func (r *Registry) ceiling(shard uint16) uint64 {
	marked, now := r.record(shard).Mark.Term, r.env.Elapsed()
	ceiling := Ceiling(r.env.Now(), marked)
	if marked <= Ceiling(r.env.Now(), 0) {
		return ceiling
	}
	first := r.pastClock[shard]
	room := hiddenTerms + uint64((now - first.at).Milliseconds())
	if marked-min(marked, first.term) > room { // it was not noted under this rule
		first, room = sighting{marked, now}, hiddenTerms
		r.pastClock[shard] = first
	}
	return first.term + min(room, ceiling-min(ceiling, first.term))
}

// Plausible reports whether elections could have led from a known term to this one.
// One certifier's word counts for no other.
//
// The ceiling is not enough for that. A roster may be out of date, so a former key
// passes for a present one. If it could lead an honest node up to that node's clock,
// the shard would then have to wait for every slower clock.
func Plausible(term, known uint64) bool {
	return term <= max(leastCeiling/2, known) || term-known <= hiddenTerms
}

// Void reports whether a stored term is so far over the ceiling that nobody
// could lead it or outbid it. Only a release with no ceiling can have stored one.
func Void(now time.Time, term, settled uint64) bool {
	return term > settled && term > Ceiling(now, settled) && term > Ceiling(now.Add(clockMargin), settled)
}

// InPlaceOfVoid is the term to keep in place of a void one. That one overwrote
// the last real term, which must not be given out again, so this is well above it.
func InPlaceOfVoid(settled uint64) uint64 {
	return min(settled, math.MaxUint64-hiddenTerms) + hiddenTerms
}

// Vouched returns the third highest of what the seats say. Two liars cannot
// raise it above what an honest certifier said, whatever keys they hold.
func Vouched[T any](bySeat [roster.Seats]T, compare func(a, b T) int) T {
	slices.SortFunc(bySeat[:], compare)
	return bySeat[roster.Seats-vouchers]
}
