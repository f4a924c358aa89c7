package machine

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	// A try that is still opening after this long gets another beside it.
	helloWait, handshakeWait = 125 * time.Millisecond, 400 * time.Millisecond
	// blockedAfter is how long datagrams may draw nothing at all before HTTPS is opened beside them.
	blockedAfter = 600 * time.Millisecond
	// blockedFor is how long a client then starts its requests by HTTPS.
	blockedFor = 5 * time.Minute
	// replyMargin is the least that a reply to a datagram may take beyond the round trip.
	replyMargin = 60 * time.Millisecond
	// partWait is how long after one part of an answer the rest count as lost.
	partWait = 20 * time.Millisecond
	// maxExpect bounds the wait that a notice may ask for. It keeps a NAT's mapping alive.
	maxExpect = 5 * time.Second
	// lateBy is how much longer than it must an answer may take before it is overdue.
	lateBy = 250 * time.Millisecond
	// overdueWait is how long a spend is still tried once its deadline is seen to have passed.
	overdueWait = time.Second
	// confirmWait, and a round, is how long a lookup may take to confirm an expiry.
	confirmWait = 2 * time.Second
	// retryWait is the first pause between tries that failed or were refused.
	retryWait = 100 * time.Millisecond
	// No wait doubles beyond maxBackOff, and no gateway can ask for more than maxRetryAfter.
	maxBackOff, maxRetryAfter = time.Second, 2 * time.Second
	// A pause is shorter once the shard has said "not logged", so that its word is still fresh if the caller cancels.
	maxPauseAfterWord = 700 * time.Millisecond
	// lastOpenWait is how much longer another gateway may take to open before a refusal stands.
	lastOpenWait = time.Second
	// maxKeptRoundTrip bounds the round trip that is kept with a key. The app may have been held up during that one Hello.
	maxKeptRoundTrip = 500 * time.Millisecond
	// A stream retries at its own gateway for stayFor. Unless that has no quorum, any proof begins the time again.
	stayFor = 3 * time.Second
)

// backOff returns first, doubled so many times. The first wait is exact, since most
// follow a chance loss. The later ones lose up to a quarter, so that a crowd spreads out.
func (c *Client) backOff(first time.Duration, doublings int) time.Duration {
	if doublings == 0 {
		return first
	}
	wait := min(first<<min(doublings, 8), max(maxBackOff, 2*first))
	return wait - c.jitter(wait)
}

// helloWait is how long a Hello is left alone. A pause does not shorten that for a phone that has heard
// nothing: silence most often means a full link, which it should leave to those who have been let in.
func (r *Request) helloWait(doublings int) time.Duration {
	if !r.heard && r.pauses > 0 {
		doublings += hellosBeforeHTTPS
	}
	return r.client.backOff(helloWait, doublings)
}

// jitter returns up to a quarter of wait, in whole milliseconds.
func (c *Client) jitter(wait time.Duration) time.Duration {
	return time.Duration(c.Random()*float64(wait.Milliseconds())/4) * time.Millisecond
}

// replyWait is how long the reply to a datagram may take.
func (t *try) replyWait() time.Duration { return t.roundTrip + max(t.roundTrip/2, replyMargin) }

// overdueAfter is how long after it is sent a request is worth sending to another gateway too.
func (r *Request) overdueAfter(t *try) time.Duration {
	if r.awaitsRound() {
		return lateBy + t.roundTrip + r.client.Round
	}
	return lateBy + t.roundTrip
}

// awaitsRound reports whether the answer comes with a round. A lookup's does if its gateway holds a spend of the state.
func (r *Request) awaitsRound() bool { return !r.confirming && (!r.ask.Lookup || r.unsettled) }

// lateness returns that of answers like this request's.
func (r *Request) lateness() *lateness {
	if r.awaitsRound() {
		return &r.client.lateRounds
	}
	return &r.client.lateLookups
}

// pauseFor returns the wait before a retry.
func (r *Request) pauseFor() time.Duration {
	wait := min(retryWait<<min(r.pauses-1, 8), maxBackOff)
	if !r.confirming { // which has too little time to wait as long as it is asked
		wait = max(wait, min(r.retryAfter, maxRetryAfter))
	}
	if r.hadWord && r.refusal == pb.Refusal_REFUSAL_NO_QUORUM {
		wait = min(wait, maxPauseAfterWord)
	}
	return wait + r.client.jitter(wait)
}

// isTooLate reports whether the timeout would cut off a try that began at next.
func (r *Request) isTooLate(next Time) bool { return next >= r.lastChance() }

func (r *Request) lastChance() Time { return r.giveUp - min(time.Second, r.ask.Timeout/8) }

// endsAt is early for a spend that has never left. Sent any later, it would be
// unknown. And the wallet's record must still be asked before it is called refused.
func (r *Request) endsAt() Time {
	if !r.ask.Lookup && r.refusal == 0 && !r.maybeLogged && !r.has(active) && !r.has(silent) {
		return r.lastChance()
	}
	return r.giveUp
}

// tryLimit is how long a request relies on a gateway that shows life but gives no answer.
func (r *Request) tryLimit() time.Duration {
	if r.looksUp() {
		return 4*time.Second + 2*r.client.Round
	}
	// Only its gateway knows a spend's deadline, so that gets time to report an expiry.
	return 4*time.Second + 9*r.client.Round
}
