package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// Refusals begin once requests are admitted linkBurst ahead of the link's rate.
	linkBurst = 100 * time.Millisecond
	// minTrips are judged together. The quickest of fewer says too little.
	minTrips = 8
	// The link has a queue if even the quickest trip takes minQueue longer than is usual.
	minQueue = 15 * time.Millisecond
	// usualRounds is how far back the usual trip is looked for.
	usualRounds = 30

	// A link is first found full only if phones repeat lossyShare of all requests, and at least
	// minRepeats in a round, which is all that three ordinary tokens may send.
	lossyShare, minRepeats = 0.15, 300
	// That share, times the rounds for which the queue has stood, must also reach provenFull.
	provenFull = 0.6
	// It is found full sooner if its queue grows at floodSigns in a row, to floodQueue. A round's proofs
	// make one grow for less long. As many phones must then show trips as would have to repeat.
	floodSigns, floodQueue = samples / 2, 100 * time.Millisecond
	// On a link that is nearly full, they can make one grow for that long. So it must also be
	// floodFactor times as deep as any that has lately cleared with nobody refused.
	floodFactor = 2
	// A short queue cannot grow. Standing for as long shows a flood if it came as the phones doubled, from
	// a steady calmTrips a round or more, and surgeLoss of them repeat.
	calmTrips, surgeLoss = 80, 1.0 / 16
	// Once the link has a rate, deepQueue shows it full at once. Within a round, phones would turn to HTTPS.
	deepQueue = 200 * time.Millisecond

	// While the link is full, its rate falls by fallInRound in each round. It stops at firstFall of
	// the rate that first filled it, which may be several times too high, and later at laterFall,
	// or at deepFall if a deep queue showed it full.
	fallInRound, firstFall, laterFall, deepFall = 0.6, 0.3, 0.85, 0.7
	// The rate goes when it has not been reached for unusedRounds. Clients hold back for less long.
	unusedRounds = 4
	// Until the queue has gone, each round also leaves only drainShare of that, down to minLinkRate.
	drainShare, minLinkRate = 0.02, 64
	// If trips are still late after drainRounds of that, and phones no longer repeat, they are only
	// further away. Refusing everyone would not end that, so such trips become the usual ones.
	drainRounds = 4
	// riseInRound is the most by which the rate rises, on an empty link with few refused.
	// It is scaled by the share that is served, to the power crowdPower.
	riseInRound, crowdPower = 0.75, 1.3
)

// link finds whether the gateway's network link is full. Its queue is beyond the
// socket, so it shows only in phones' trips: the time from a Key to its Request.
//
// A round's proofs fill the queue for part of each round on any link, and a far phone's trip
// is always long. So the link is full only when every trip is late for a whole round, or ever
// later for half of one. All are late too when the near phones leave, so a steady queue first counts
// only if phones are repeating their requests. journal/full-link.md has the measurements.
type link struct {
	bucket
	// steady is the rate once its queue has gone. It is infinite unless the link is known to have been full.
	steady    float64
	known     bool
	unusedFor int // signs since requests last came as fast as the rate
	// While it is full, the rate may fall by the share fall, to lowest.
	fall, lowest float64

	senders senders
	jam     jam

	signs  int
	now    moment
	recent [samples]moment // newest first
	trips  []time.Duration // that have yet to be judged
	// phones has the trips of the round that ended at each sign, newest first.
	phones [2 * samples]float64
	// usual holds the least lower quartile of the trips in each round, or zero.
	usual [usualRounds]time.Duration
	queue time.Duration // by which the quickest of the trips last judged was late
	// deepest is that of the present queue, and cleared has the deepest that went by itself in each round.
	deepest time.Duration
	cleared [usualRounds]time.Duration

	// Counts of signs: since trips were judged, with a queue, with a growing one, and with a full link.
	unjudged, queuedFor, grownFor, fullFor int
}

func newLink() link {
	return link{bucket: bucket{rate: math.Inf(1)}, steady: math.Inf(1), senders: newSenders(sayAfter(0)), jam: jam{witnesses: newSenders(1)}}
}

// moment is what happened between two signs.
type moment struct{ admitted, refused, trips, repeats, queued, greeted, through float64 }

// NoteTrip takes the time from a Key's sending to the arrival of its Request, if that was admitted.
func (c *Controller) NoteTrip(trip time.Duration) {
	c.link.trips = append(c.link.trips, trip)
	c.link.now.trips++
}

// NoteRepeat counts an admitted request that its phone has sent again, once for each request.
func (c *Controller) NoteRepeat() { c.link.now.repeats++ }

// observe ends a moment, and sets the rate.
func (l *link) observe(now, window time.Duration) {
	round := l.judge()
	if l.signs%(samples/sayParts) == 0 {
		l.senders = newSenders(sayAfter(round.admitted))
	}
	l.unusedFor = countWhile(l.fullness(now) <= 0.5, l.unusedFor)
	switch {
	case l.fullFor > 0:
		l.steady = l.cut(l.steady, round.admitted/window.Seconds())
	case l.unusedFor >= unusedRounds*samples:
		l.steady, l.known = math.Inf(1), false
	default:
		l.steady *= 1 + l.room(round)/samples
	}
	l.setRate(now, max(l.steady*l.drain(), minLinkRate), min(l.lead(now), time.Minute))
}

// judge finds whether the link is full, and returns the sums of the last round.
func (l *link) judge() moment {
	queued := l.hasQueue()
	l.noteCleared(queued)
	round := l.endMoment(queued)
	l.queuedFor = countWhile(queued, l.queuedFor)
	rounds := float64(l.queuedFor) / samples
	lossy := round.repeats > max(minRepeats, round.admitted*max(lossyShare, provenFull/rounds))
	unusual := l.queue >= max(floodQueue, floodFactor*slices.Max(l.cleared[:]))
	flooded := !l.known && (l.grownFor >= floodSigns && unusual || l.surged()) && round.trips > max(minRepeats, round.admitted*lossyShare)
	l.judgeJam(round)
	deep := l.known && queued && l.queue > deepQueue
	l.fullFor = countWhile(queued && (flooded || deep || l.jam.on || l.fullFor > 0) || rounds >= 1 && (lossy || l.known), l.fullFor)
	if l.fullFor >= drainRounds*samples && round.repeats < lossyShare*round.trips && !l.jam.on {
		clear(l.usual[:])
	}
	l.fall = laterFall
	if deep {
		l.fall = deepFall
	}
	return round
}

// surged reports whether the present queue came with a crowd. If that were only far away, the earlier phones would still be quick.
func (l *link) surged() bool {
	if l.queuedFor < floodSigns || l.queuedFor > samples {
		return false
	}
	half, before := sum(l.recent[:samples/2]), l.phones[l.queuedFor:][:samples]
	return slices.Min(before) >= calmTrips && half.trips > slices.Max(before) && half.repeats > surgeLoss*half.trips
}

func (l *link) noteCleared(queued bool) {
	cleared := &l.cleared[l.signs/samples%usualRounds]
	if l.signs%samples == 0 {
		*cleared = 0
	}
	switch {
	case l.known:
		l.deepest = 0
	case queued:
		l.deepest = max(l.deepest, l.queue)
	default:
		*cleared, l.deepest = max(*cleared, l.deepest), 0
	}
}

// cut returns the rate that follows this one while the link is full, given the rate that was lately admitted.
func (l *link) cut(rate, admitted float64) float64 {
	switch {
	case !l.known:
		l.known, l.lowest, rate = true, firstFall*admitted, admitted
	case l.fullFor == 1:
		l.lowest = l.fall * rate
	}
	return max(rate*(1-fallInRound/samples), l.lowest, minLinkRate)
}

// drain is the share of the rate to admit until the link's queue has gone.
func (l *link) drain() float64 { return math.Pow(drainShare, float64(l.fullFor)/samples) }

// room is the most by which the rate may rise in a round. Most of a spend's bytes leave
// a round later, so it is little while the link is busy or the crowd large.
func (l *link) room(round moment) float64 {
	idle, served := 1-round.queued/samples, round.admitted/max(round.admitted+round.refused, 1)
	return riseInRound * idle * idle * math.Pow(served, crowdPower)
}

func countWhile(holds bool, count int) int {
	if holds {
		return count + 1
	}
	return 0
}

// endMoment returns the sums of the last round.
func (l *link) endMoment(queued bool) moment {
	if queued {
		l.now.queued = 1
	}
	copy(l.recent[1:], l.recent[:])
	l.recent[0], l.now = l.now, moment{}
	round := sum(l.recent[:])
	copy(l.phones[1:], l.phones[:])
	l.phones[0] = round.trips
	return round
}

func sum(moments []moment) (all moment) {
	for _, m := range moments {
		all = moment{
			all.admitted + m.admitted, all.refused + m.refused, all.trips + m.trips, all.repeats + m.repeats,
			all.queued + m.queued, all.greeted + m.greeted, all.through + m.through,
		}
	}
	return all
}

// hasQueue judges the newest trips. While they are too few, the last verdict stands for up to a round,
// or for as long as a jam does. No trip is usual in a jam, so it forgets none from before.
func (l *link) hasQueue() bool {
	l.signs++
	usual := &l.usual[l.signs/samples%usualRounds]
	if l.signs%samples == 0 && !l.jam.on {
		*usual = 0
	}
	l.unjudged = countWhile(len(l.trips) < minTrips, l.unjudged)
	if l.unjudged > 0 {
		return l.queuedFor > 0 && (l.unjudged < samples || l.jam.on)
	}
	slices.Sort(l.trips)
	quickest, quartile := l.trips[0], l.trips[len(l.trips)/4]
	l.trips = l.trips[:0]
	if *usual == 0 || quartile < *usual {
		*usual = quartile
	}
	var queue time.Duration
	for _, usual := range l.usual {
		if usual > 0 {
			queue = max(queue, quickest-usual)
		}
	}
	l.queue, l.grownFor = queue, countWhile(queue > max(l.queue, minQueue), l.grownFor)
	return queue > minQueue
}

// take charges for admitted requests. Those with passes come whatever the backlog, so each may bring it only to its bound.
// The rest of a bundle may go beyond, or a flood of bundles would pay for few of its lookups.
func (l *link) take(now time.Duration, states float64) {
	l.lead(now)
	l.ahead = min(l.ahead+1, 2*linkBurst.Seconds()*l.rate) + states - 1
}

func (l *link) fullness(now time.Duration) float64 { return float64(l.lead(now)) / float64(linkBurst) }
