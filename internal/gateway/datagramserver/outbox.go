package datagramserver

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

// paceStep is how much of the pace goes out at one time.
const paceStep = 2 * time.Millisecond

// noticeAfter is how long a request may go unanswered before its phone is told that it has arrived.
// The phone would soon send it again, which costs the link six times what the notice does.
const noticeAfter = 40 * time.Millisecond

// mostOfARound is the longest that the pace may hold a proof, so that a round's are gone before the next's.
const mostOfARound = 0.6

// outbox holds the exchanges that have news. Each is added at most three times, so the table's bound is its bound.
//
// A round's proofs come from the shards all at once. Sent as they came, they would queue in the
// link, and every other reply would wait behind them until its phone asked again. So they
// wait here, where other replies can pass them, and leave at the pace that the link carries.
// The oldest go first: the rest have that much of a round in hand.
type outbox struct {
	ready       chan struct{}
	timer       *time.Timer // wakes a writer when the next proofs are due
	longestHold time.Duration

	mu     sync.Mutex
	prompt []*Exchange
	// young holds new exchanges in order, until it is time to send a notice to those that have heard nothing.
	young  []*Exchange
	proofs oldestFirst
	// sentUntil is when the proofs taken so far will have gone, at the pace.
	sentUntil time.Time
	heldAt    time.Time // when the writers last had sent all that the pace allowed
	judgedAt  time.Time // when the pace was last set
	pace      pace
	forecast  forecast
}

type oldestFirst []queuedProof

// queuedProof has its own copy of the time, so that ordering it reads no exchange.
type queuedProof struct {
	born time.Duration // since the forecast's origin
	x    *Exchange
}

func (h oldestFirst) Len() int           { return len(h) }
func (h oldestFirst) Less(i, j int) bool { return h[i].born < h[j].born }
func (h oldestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *oldestFirst) Push(x any)        { *h = append(*h, x.(queuedProof)) }

func (h *oldestFirst) Pop() any {
	last := len(*h) - 1
	x := (*h)[last].x
	*h = slices.Delete(*h, last, last+1)
	return x
}

func (o *outbox) open(round time.Duration) {
	o.longestHold = time.Duration(mostOfARound * float64(round))
	o.pace.proofs, o.forecast.origin, o.forecast.round = firstPace, time.Now(), round
	o.ready = make(chan struct{}, 1)
	o.timer = time.AfterFunc(0, o.wake)
}

// addPrompt takes any reply but the proof of an accepted spend.
func (o *outbox) addPrompt(x *Exchange) {
	o.mu.Lock()
	o.prompt = append(o.prompt, x)
	first := len(o.prompt) == 1
	o.mu.Unlock()
	if first {
		o.wake()
	}
}

// addYoung takes requests that have just been opened.
func (o *outbox) addYoung(requests []Request) {
	o.mu.Lock()
	first := len(o.young) == 0
	for _, r := range requests {
		o.young = append(o.young, r.To)
	}
	o.mu.Unlock()
	if first && len(requests) > 0 {
		o.wake()
	}
}

func (o *outbox) addProof(x *Exchange) {
	o.mu.Lock()
	// A second ends as a round's proofs begin, when the phones have asked for what they missed of the last.
	if x.finalAt.Sub(o.judgedAt) > 900*time.Millisecond {
		o.judgedAt = x.finalAt
		o.pace.nextSecond()
		paceGauge.Set(o.pace.proofs)
	}
	o.proofs = append(o.proofs, queuedProof{x.born.Sub(o.forecast.origin), x})
	heap.Fix(&o.proofs, len(o.proofs)-1) // Push would allocate
	first := len(o.proofs) == 1
	o.mu.Unlock()
	if first {
		o.wake()
	}
}

// Unsent returns how long the oldest proof has waited for a writer, and how many wait.
// A wait for the pace does not count: admission would take it for a shortage of cores.
func (s *Server) Unsent() (waited time.Duration, proofs int) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.proofs) == 0 {
		return 0, 0
	}
	return min(time.Since(o.proofs[0].x.finalAt), time.Since(o.heldAt)), len(o.proofs)
}

// expectedWait returns how long after born a spend's proof should have been sent.
func (o *outbox) expectedWait(born time.Time) (wait time.Duration, known bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.forecast.wait(born)
}

// expectedAfterKey returns how long from now it is until a spend that follows a Key in time
// should have had its proof sent, or zero if that is not known.
func (o *outbox) expectedAfterKey(now time.Time) time.Duration {
	wait, known := o.expectedWait(now.Add(datagram.QuietRoundTrip))
	if !known {
		return 0
	}
	return min(datagram.QuietRoundTrip+wait, datagram.MaxExpect)
}

// noteLost counts a proof that was sent, and that its phone has asked for again.
func (o *outbox) noteLost() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pace.askedAgain++
}

func (o *outbox) wake() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// take returns about a system call's worth, and has a writer woken for the rest.
func (o *outbox) take(into []*Exchange, now time.Time) []*Exchange {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := min(len(o.prompt), udp.BatchSize)
	into = append(into, o.prompt[:n]...)
	clear(o.prompt[:n])
	o.prompt = o.prompt[n:]
	for len(o.young) > 0 && now.Sub(o.young[0].born) >= noticeAfter {
		if !o.young[0].reassured.Load() {
			into = append(into, o.young[0])
		}
		o.young[0], o.young = nil, o.young[1:]
	}

	if behind := now.Add(-paceStep); o.sentUntil.Before(behind) {
		o.sentUntil = behind
	}
	due := func() bool { return len(o.proofs) > 0 && o.sentUntil.Before(now.Add(paceStep)) }
	for range udp.BatchSize / 2 {
		if !due() {
			break
		}
		x := heap.Pop(&o.proofs).(*Exchange)
		left := max(x.finalAt.Add(o.longestHold).Sub(now), 0) // finalAt was set, for good, before it was added
		into, o.sentUntil = append(into, x), o.sentUntil.Add(min(o.pace.gap(), left/time.Duration(len(o.proofs)+1)))
		o.pace.sent++
		o.forecast.note(x.born, now.Sub(x.born))
	}
	if !due() {
		o.heldAt = now
	}
	switch {
	case len(o.prompt) > 0 || due():
		o.wake()
	case len(o.proofs) > 0:
		o.timer.Reset(min(o.sentUntil.Sub(now), 2*paceStep))
	case len(o.young) > 0:
		o.timer.Reset(noticeAfter - now.Sub(o.young[0].born))
	}
	return into
}
