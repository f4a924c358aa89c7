package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// minTrips are judged together. The quickest of fewer says too little.
	minTrips = 8
	// The link has a queue if even the quickest trip takes minQueue longer than is usual.
	minQueue = 10 * time.Millisecond
	// usualRounds is how far back the usual trip is looked for.
	usualRounds = 30

	// A link is first found full only by more trips in a round than three ordinary tokens may send,
	// and by at least witnessShare of all requests.
	minWitnesses, witnessShare = 300, 0.15
	// Its queue must have stood for longQueue rounds, which several rounds' proofs at once do not
	// explain, while fewMissing of the Keys draw no Request, which radio loss does not.
	longQueue, fewMissing = 2, 0.1
	// If Keys have grown by the factor surge in one round, half a round is enough with manyMissing.
	// Any later, phones would turn to HTTPS, and their handshakes alone would keep the link full.
	surge, manyMissing = 1.5, 0.28
	// A link that has collapsed passes too few Requests in a round. It also holds up the shards' answers, which
	// no caller can fake. So with stuckRounds of requests in flight, all trips since the queue formed count.
	stuckRounds = 3

	// The rate moves towards that at which the link has a queue for busyShare of each round, by
	// gain of the difference in a round. That is slow, as most of a spend's bytes come a round later.
	busyShare, gain = 0.65, 0.3
	// A queue that stands for a whole round cuts the rate to cutShare. Until it has gone, each
	// sign also leaves drainShare of what is admitted, down to leastShare of the rate, or minLinkRate.
	cutShare, drainShare, leastShare, minLinkRate = 0.9, 0.96, 0.05, 32
	// A deepQueue has phones send each datagram again, so it leaves deepShare of the rate at once. That lasts
	// only while the queue does, since a round's proofs can make one on a link that is merely well used.
	deepQueue, deepShare = 230 * time.Millisecond, 0.6
	// restSigns is how long the link then looks idler than the rate would make it.
	restSigns = 3 * samples / 2
	// The rate goes when it has not been reached for unusedRounds. Clients hold back for less long.
	unusedRounds = 4
	// keysJudged are enough to tell few missing from many.
	keysJudged = 100
)

// link limits requests to what the gateway's network link carries. Its queue is beyond the
// socket, so it shows only in phones' trips: the time from a Key to its Request.
//
// A round's proofs make a queue for part of each round on any link, and that part grows with the
// load. So it shows how much room is left. Every trip is late too when the near phones leave, so
// there is no limit until Keys also go unanswered. journal/full-link.md has the measurements.
type link struct {
	bucket
	// steady is the rate while no queue has to be drained. It is infinite unless the link has been full.
	steady float64
	// carried is what was admitted in a round, shortly before the queue formed.
	carried float64
	// deep is whether the trips that were last judged showed a deepQueue.
	deep bool

	signs  int
	now    moment
	recent [2 * samples]moment // newest first
	trips  []time.Duration     // that have yet to be judged
	// usual holds the least lower quartile of the trips in each round, or zero.
	usual [usualRounds]time.Duration
	// These are what has happened since the queue formed, and since it should have gone.
	stood, drained moment

	// Counts of signs: since trips were judged, with a queue, with a full link,
	// since it was full, and since requests last came as fast as the rate.
	unjudged, queuedFor, fullFor, calmFor, unusedFor int
}

// moment is what happened between two signs.
type moment struct{ admitted, keys, trips, queued float64 }

func together(moments ...moment) (all moment) {
	for _, m := range moments {
		all = moment{all.admitted + m.admitted, all.keys + m.keys, all.trips + m.trips, all.queued + m.queued}
	}
	return all
}

// missing is the share of Keys whose Requests were lost, or have joined a growing queue.
func (m moment) missing() float64 { return 1 - m.trips/max(m.keys, 1) }

// NoteKey counts a Key that has been sent. Its Request is charged now, and not a
// trip later, or more phones would be greeted meanwhile than can be admitted.
func (c *Controller) NoteKey() {
	c.link.now.keys++
	c.link.paidUntil += c.link.price()
}

// NoteTrip takes the time from a Key's sending to the arrival of its Request, if that was admitted.
func (c *Controller) NoteTrip(trip time.Duration) {
	c.link.trips = append(c.link.trips, trip)
	c.link.now.trips++
	c.link.paidUntil -= c.link.price() // it has been charged twice
}

func (l *link) price() time.Duration { return time.Duration(float64(time.Second) / l.rate) }

// observe ends a moment, and sets the rate.
func (l *link) observe(now, window time.Duration, inFlight int) {
	l.queuedFor = countWhile(l.hasQueue(), l.queuedFor)
	l.unusedFor = countWhile(l.backlog(now) <= 0.5, l.unusedFor)
	l.paidUntil = max(l.paidUntil, now)
	if l.queuedFor > 0 {
		l.now.queued, l.stood = 1, together(l.stood, l.now)
	} else {
		l.stood = moment{}
	}
	copy(l.recent[1:], l.recent[:])
	l.recent[0], l.now = l.now, moment{}
	round, before := together(l.recent[:samples]...), together(l.recent[samples:]...)
	if l.queuedFor == 0 {
		l.carried = before.admitted
	}
	surging := round.keys > surge*before.keys
	switch limited := !math.IsInf(l.steady, 1); {
	case !limited && l.overflows(round, surging, inFlight):
		// The more are missing, the further beyond the link's capacity is what was admitted.
		l.steady = max(1-2*round.missing(), 1.0/3) * round.admitted / window.Seconds()
		l.steady = max(l.steady, cutShare*l.carried/window.Seconds()) // that load will be there again afterwards
		l.rate, l.fullFor, l.calmFor, l.unusedFor = l.leastRate(), 1, 0, 0
	case !limited || l.unusedFor >= unusedRounds*samples:
		l.steady, l.rate = math.Inf(1), math.Inf(1)
	case l.queuedFor >= samples || l.queuedFor > 0 && l.fullFor > 0:
		l.drain()
	default:
		l.fullFor, l.calmFor, l.drained = 0, l.calmFor+1, moment{}
		if l.calmFor > restSigns {
			l.steady *= 1 + gain*(busyShare-round.queued/samples)/samples
		}
		l.steady = max(l.steady, minLinkRate)
		l.rate = l.steady
		if l.deep && l.queuedFor > 0 {
			l.rate *= deepShare
		}
	}
}

// overflows reports whether a link that has no limit needs one.
func (l *link) overflows(round moment, surging bool, inFlight int) bool {
	rounds := float64(l.queuedFor) / samples
	stuck := float64(inFlight) > stuckRounds*round.admitted
	if rounds >= longQueue && stuck && l.stood.lacks(manyMissing, 1) {
		return true
	}
	return rounds >= longQueue && l.stood.lacks(fewMissing, rounds) || surging && rounds >= 0.5 && round.lacks(manyMissing, 1)
}

// lacks reports whether over a share of Keys went missing in so many rounds, with enough trips to be believed.
func (m moment) lacks(share, rounds float64) bool {
	return m.trips > max(minWitnesses*rounds, witnessShare*m.admitted) && m.missing() > share
}

// drain admits ever less. If trips stay late although their Keys are answered, the phones
// are only further away. Refusing them would not end that, so such trips become the usual ones.
func (l *link) drain() {
	if l.fullFor == 0 {
		l.steady *= cutShare
	}
	l.fullFor, l.calmFor = l.fullFor+1, 0
	l.rate = max(min(l.rate, l.steady)*drainShare, l.leastRate())
	if l.fullFor > longQueue*samples {
		l.drained = together(l.drained, l.recent[0])
	}
	if l.drained.keys >= keysJudged && l.drained.missing() < fewMissing {
		clear(l.usual[:])
	}
}

// leastRate lets a busy gateway see enough trips to learn soon that refusing does not help.
func (l *link) leastRate() float64 { return max(l.steady*leastShare, minLinkRate) }

func countWhile(holds bool, count int) int {
	if holds {
		return count + 1
	}
	return 0
}

// hasQueue judges the newest trips. One quick trip shows that there is no queue, but only several late
// ones show that there is. While they are too few, the last verdict stands for up to two rounds,
// or for as long as many are lost.
func (l *link) hasQueue() bool {
	l.signs++
	usual := &l.usual[l.signs/samples%usualRounds]
	if l.signs%samples == 0 {
		*usual = 0
	}
	trips := l.trips
	slices.Sort(trips)
	l.unjudged = countWhile(len(trips) < minTrips, l.unjudged)
	if l.unjudged > 0 {
		recent := together(l.recent[:]...)
		lost := recent.trips > 0 && recent.missing() > manyMissing
		return l.queuedFor > 0 && (l.unjudged < len(l.recent) || lost) && (len(trips) == 0 || l.isLate(trips[0], minQueue))
	}
	if quartile := trips[len(trips)/4]; *usual == 0 || quartile < *usual {
		*usual = quartile
	}
	l.trips, l.deep = trips[:0], l.isLate(trips[0], deepQueue)
	return l.isLate(trips[0], minQueue)
}

func (l *link) isLate(trip, by time.Duration) bool {
	return slices.ContainsFunc(l.usual[:], func(usual time.Duration) bool { return usual > 0 && trip > usual+by })
}

// take counts admitted requests. Those with passes come whatever the backlog, so each may bring it only to its bound.
// The rest of a bundle may go beyond, or a flood of bundles would pay for few of its lookups.
func (l *link) take(now time.Duration, states float64) {
	l.now.admitted += states
	l.charge(now, 1)
	l.paidUntil = min(l.paidUntil, now+2*l.burst)
	l.charge(now, states-1)
}
