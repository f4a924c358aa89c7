package propose

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

const (
	allSeats = ballot.Seats(1<<proof.CommitteeSize - 1)

	// A choice of five is worth this much waiting. Together they bound how late a liar can be and stay chosen.
	stayWorth   = 4 * time.Millisecond // for each seat that it keeps, as a change sends some entries twice
	spreadWorth = 6 * time.Millisecond // for each that it rests of this shard's own two, so that all seats get equal work
	siteWorth   = 8 * time.Millisecond // for each far site that it sends nothing to

	// Each slice makes up one part in latenessSlices of a seat's lateness.
	latenessSlices = 8
	// missCost is added to a seat's lateness, after doubling that, when a reserve had to do its work.
	missCost, maxLateness = 250 * time.Millisecond, 10 * time.Second
	// callCost is added when a reserve was called for it, though in vain.
	callCost = 20 * time.Millisecond
	// pardonAfter is the half-life of lateness. A seat that rests can show nothing better.
	pardonAfter = 30 * time.Second
	// A seat that is later than forwardedLateness is sent its own copy, which shows whose fault that is.
	forwardedLateness = 12 * time.Millisecond
	// forwardingBar is how long two seats get their own copies after a call. It doubles each time, up to maxDoublings.
	forwardingBar = 30 * time.Second
	// absent stands for the round trip to a seat that cannot attest.
	absent = time.Hour
)

// prospect is what is known of a seat without giving it work.
type prospect struct {
	trip time.Duration // or absent
	site string        // empty if it is the leader's own
}

type prospects [proof.CommitteeSize]prospect

// rota chooses the five seats that check a shard's slices. It is pure.
//
// A seat is expected to take its round trip, and as much longer than the others as it has lately. That is an
// average, since the p99 rises by about the average delay of the rounds, however a liar deals that out.
type rota struct {
	shard    uint16
	five     ballot.Seats // the latest choice
	lateness [proof.CommitteeSize]time.Duration
	asOf     time.Duration
	bars     [proof.CommitteeSize]bar
}

// bar keeps a seat from forwarding, and from being forwarded to.
type bar struct {
	until time.Duration
	count int
}

func (r *rota) pardon(now time.Duration) {
	left := math.Exp2(float64(r.asOf-now) / float64(pardonAfter))
	for seat, late := range r.lateness {
		r.lateness[seat] = time.Duration(float64(late) * left)
	}
	r.asOf = now
}

// noteLateness takes how long after its time a seat attested a slice.
func (r *rota) noteLateness(seat int, late, now time.Duration) {
	r.pardon(now)
	r.lateness[seat] += (min(max(late, 0), maxLateness) - r.lateness[seat]) / latenessSlices
}

// noteMiss takes a seat that a step had to do without.
func (r *rota) noteMiss(seat int, now time.Duration) {
	r.pardon(now)
	r.lateness[seat] = min(2*r.lateness[seat]+missCost, maxLateness)
}

// noteCall takes a seat that attested after a reserve had been called for it, but before that one did.
func (r *rota) noteCall(seat int, now time.Duration) {
	r.pardon(now)
	r.lateness[seat] = min(r.lateness[seat]+callCost, maxLateness)
}

func (r *rota) mayForward(from, to int, now time.Duration) bool {
	return r.lateness[to] < forwardedLateness && now >= r.bars[from].until && now >= r.bars[to].until
}

func (r *rota) barForwarding(from, to int, now time.Duration) {
	for _, seat := range []int{from, to} {
		b := &r.bars[seat]
		b.until, b.count = now+forwardingBar<<min(b.count, maxDoublings), b.count+1
	}
}

// choose returns the five that are expected to cost least, or all if five are not to be had.
func (r *rota) choose(seats prospects, now time.Duration) ballot.Seats {
	r.pardon(now)
	best, least := allSeats, absent
	for five := range allSeats {
		if five.Len() != proof.Quorum {
			continue
		}
		if cost := r.cost(five, seats); cost < least {
			best, least = five, cost
		}
	}
	r.five = best
	return best
}

func (r *rota) cost(five ballot.Seats, seats prospects) (sum time.Duration) {
	const reserves = proof.CommitteeSize - proof.Quorum
	sites := map[string]bool{"": true}
	for seat, p := range seats {
		if !five.Has(seat) {
			continue
		}
		sum += p.trip + r.lateness[seat]
		if !r.five.Has(seat) {
			sum += stayWorth
		}
		if (seat+reserves*int(r.shard)+reserves)%proof.CommitteeSize < reserves {
			sum += spreadWorth
		}
		if !sites[p.site] {
			sum, sites[p.site] = sum+siteWorth, true
		}
	}
	return sum
}

// reserve returns the best of the seats that are not called. There must be one.
func (r *rota) reserve(called ballot.Seats, seats prospects) int {
	best := -1
	for seat, p := range seats {
		if !called.Has(seat) && (best < 0 || p.trip+r.lateness[seat] < seats[best].trip+r.lateness[best]) {
			best = seat
		}
	}
	return best
}
