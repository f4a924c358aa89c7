package admission

import (
	"math"
	"time"
)

const (
	// While packets are lost, a link is found full once the Hellos since its queue began exceed the work done by a round's worth,
	// or once the queue has stood for longestQueue. On a link with room, a slow committee's proofs bring them to under half of either.
	longestQueue = 4 * samples
	// The first limit is firstCut of the work that was being done, and each later drain leaves laterCut of it.
	firstCut, laterCut = 0.15, 0.7
	// scoutRate newcomers a second are let in while the queue drains. They show when it has gone.
	scoutRate = 64
	// The limit moves towards the one at which the link has no queue for idleAim of each round.
	idleAim = 0.4
	// It moves by up to slowly in a round, or rises by up to quickly more once most are let in.
	slowly, quickly = 0.3, 24
	// The limit goes when it has refused nobody for unusedSigns.
	unusedSigns = 4 * samples
	// A newcomer may be let in greetBurst ahead of the limit. One that is called, or a request, may be further.
	greetBurst = 50 * time.Millisecond
)

// link limits newcomers while the gateway's network link is full (trips.go). Left alone, such a link stays full
// even at half of its capacity: a phone that is let in and not answered sends twenty packets, and one that is turned away sends one.
//
// Enough senders can fake the signs. So open connections are limited only while the shards' replies are late too, which no client can fake.
type link struct {
	trips
	rate      float64 // infinite unless it has been full
	newcomers bucket  // Hellos and handshakes, charged before their requests follow
	called    bucket  // the Hellos of those who have waited for a turn
	requests  bucket  // as a phone with a kept key sends no Hello
	draining  bool

	offered, work average // newcomers; and Requests that have come, with answers that have left
	excess        float64 // of the first over the second, since the queue began
	unusedFor     int     // signs
}

func newLink() link {
	none := bucket{rate: math.Inf(1)}
	return link{rate: none.rate, newcomers: none, called: none, requests: none}
}

func (l *link) limited() bool { return !math.IsInf(l.rate, 1) }

func (l *link) isFull(interval time.Duration) bool {
	if l.limited() {
		return l.queuedFor >= samples && !l.distant()
	}
	flooded := l.queuedFor >= samples/2 && l.excess >= l.work.rate*samples*interval.Seconds()
	return l.lossy && (flooded || l.queuedFor >= longestQueue)
}

// observe sets the limit.
func (l *link) observe(now, interval time.Duration, s Signs) {
	l.work.count += float64(s.Finished)
	l.prompt = l.prompt || s.SocketBehind // that queue is for the cores, and makes trips late too
	l.trips.observe()
	if l.excess += l.offered.count - l.work.count; l.queuedFor == 0 {
		l.excess = 0
	}
	l.offered.observe(interval, samples/4)
	l.work.observe(interval, samples)
	l.unusedFor++
	full, limited := l.isFull(interval), l.limited()
	switch {
	case full && !limited:
		l.rate, l.unusedFor = max(firstCut*l.work.rate, scoutRate), 0
	case full && !l.draining:
		l.rate = max(laterCut*l.rate, scoutRate)
	case full, !limited:
	case l.draining && l.distant(): // there was no queue to drain
		l.rate /= laterCut
	case l.unusedFor >= unusedSigns:
		l.rate = math.Inf(1)
	default:
		gain := slowly
		if l.idle.rate > idleAim {
			gain += quickly * math.Pow(min(l.rate/l.offered.rate, 1), 3)
		}
		l.rate = max(l.rate*(1+gain*(l.idle.rate-idleAim)/samples), scoutRate)
	}
	rate := l.rate
	if l.draining = full; full {
		rate = scoutRate
	}
	l.newcomers.setRate(now, rate, burst)
	l.called.setRate(now, rate, burst)
	l.requests.setRate(now, rate, burst)
}

// admits takes one from a bucket, unless that is too far ahead.
func (l *link) admits(now time.Duration, b *bucket, most time.Duration) bool {
	if b.lead(now) > most {
		l.unusedFor = 0
		return false
	}
	b.ahead++
	return true
}
