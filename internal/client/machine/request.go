package machine

import (
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	// maxUnanswered datagrams in a row that draw nothing show that a gateway is silent.
	maxUnanswered = 2
	// maxRacingHellos are sent while HTTPS is being opened. Their waits go on from those of the hellosBeforeHTTPS.
	maxRacingHellos, hellosBeforeHTTPS = 2, 3
	// maxCookies bounds the Retries that one try obeys, as anyone on the path can send one.
	maxCookies = 3
	// After maxSilences tries whose Hellos drew keys and whose requests drew nothing, the path is taken to drop requests.
	// If it has lost a Hello too, it may only be congested, which HTTPS would make worse.
	maxSilences, maxSilencesIfLossy = 2, 5
	// maxBusy is how many busy gateways a request asks before it takes their refusal.
	maxBusy = 2
	// maxTries bounds the tries that are open at once.
	maxTries = 8
)

type stage uint8

const (
	closed  stage = iota
	opening       // the request has not left
	active        // it has, and the gateway is relied on
	silent        // it has, and the gateway is only listened to
)

// try is a request's dealings with one gateway, by one carrier.
type try struct {
	stage   stage
	carrier Carrier
	// extra is set if the budget paid for it, because another's answer was overdue.
	extra bool
	// lastCall is set once it has been asked again after another's refusal.
	lastCall bool
	// outstayed is set once it has passed its limit. Signs of life then no longer make it one to rely on.
	outstayed bool
	noticed   bool // it has been told when its answer is due
	quiet     bool // only its Key has told it so
	// accepting is set if it brought the first acceptance, and kept once it is listened to with no limit.
	accepting, kept bool
	// accounted is set once it is known what became of the spend that it sent: it was accepted, answered or refused, or never left.
	accounted bool
	gateway   int

	openedAt, sentAt Time
	repeatAt         Time // of an active datagram
	limitAt          Time // see tryLimit
	roundTrip        time.Duration
	// Counts of datagrams sent since a reply, of Retries obeyed, and of parts that came without the rest.
	unanswered, cookies, parts int
}

// Request is one spend or lookup, across all its tries. After Start and each Step, do
// what Next returns, and then wait for an event or until Wake. It may be started
// again once it has finished, and then allocates nothing. It must not move once it has started.
type Request struct {
	// Ending is set with the action Finish.
	Ending Ending
	// MinRound is the deadline that an earlier request was promised. No round before it can show an expiry.
	MinRound uint64

	lapsed        bool
	told          int // the try that it lapsed by
	confirming    bool
	client        *Client
	ask           Ask
	began, giveUp Time
	unsettled     bool // an earlier spend of the state is under way, or was left accepted or unknown
	queued        bool // see queue.go
	tries         []try
	actions       []Action
	taken         int // of actions
	// Most requests need no more than these, and then take fewer cache misses.
	firstTries   [1]try
	firstActions [2]Action

	// nextAt is the one timer that opens another try.
	nextAt  Time
	carrier Carrier // of the next try
	cursor  int     // the gateway of the next try
	left    int     // how many more gateways may be tried without a pause
	seenAt  int     // the client's current gateway, as this request last knew it
	// These count the doublings of waits: tries opened since one was sent, tries that fell silent since an answer, and pauses.
	opens, silences, pauses int
	paused                  bool  // nextAt ends a pause
	turn                    int64 // its place in the stream's pace, until it is sent
	// dueAt is when the answer would be overdue if none had been late, and askedTwice is set once an extra try has followed.
	dueAt      Time
	askedTwice bool

	// What is known of datagrams.
	quietFrom Time
	heard     bool // some reply has come
	served    bool // a reply to a sealed request has come
	lossy     bool // a Hello has drawn a key before an earlier one did
	fellBack  bool // HTTPS is being opened since none has, and the request has not left by it
	deafAt    int  // a gateway whose Hello drew nothing, or -1
	roomAt    int  // a gateway that has offered HTTPS, or -1

	// maybeLogged is set once a try has ended without the gateway's word that it logged nothing.
	maybeLogged bool
	// stray is set once a try has ended unaccounted for. It may get the spend logged at any later time.
	stray    bool
	deadline uint64 // of the first acceptance
	// The latest refusal, unless a try has been lost since.
	refusal    pb.Refusal
	retryAfter time.Duration
	busy       bool // it came from a busy gateway, or was passed over, and no pause has followed
	busyCount  int
	passedOver int  // refusals since the last pause that another gateway might not give
	waited     bool // lastOpenWait has been given
	hadWord    bool // some refusal came with NotLogged
}

// Start begins a request.
func (r *Request) Start(c *Client, now Time, ask *Ask) {
	if r.actions == nil {
		r.tries, r.actions = r.firstTries[:0], r.firstActions[:0]
	}
	if ask.Called {
		c.Move(c.Current(), ask.Gateway)
	}
	at := c.Current()
	*r = Request{
		client: c, ask: *ask, began: now, giveUp: now + ask.Timeout, tries: r.tries[:0], actions: r.actions[:0],
		carrier: ask.Carrier, cursor: at, seenAt: at, left: c.Gateways, quietFrom: now, roomAt: -1, deafAt: -1,
	}
	r.MinRound, r.unsettled = c.Sent.begin(ask)
	if r.mayFallBack() && now < Time(c.blockedUntil.Load()) {
		r.carrier = HTTPS
	}
	r.joinQueue(now)
	r.openNext(now)
}

// Next returns the next thing to do, if there is one. Step may be called between two calls.
func (r *Request) Next() (Action, bool) {
	if r.taken == len(r.actions) {
		r.actions, r.taken = r.actions[:0], 0
		return Action{}, false
	}
	r.taken++
	return r.actions[r.taken-1], true
}

// Wake returns when the request needs a Tick.
func (r *Request) Wake() Time {
	if r.Ending.Outcome != Unfinished {
		return Never
	}
	wake := min(r.endsAt(), r.nextAt)
	for i := range r.tries {
		if t := &r.tries[i]; t.stage != closed {
			wake = min(wake, t.repeatAt, t.limitAt)
		}
	}
	return wake
}

// TimesOutAt returns when the request's timeout ends. Only a Patient one's can move.
func (r *Request) TimesOutAt() Time { return max(r.giveUp, r.began+r.ask.Timeout) }

// Step takes one event.
func (r *Request) Step(now Time, e *Event) {
	if (e.Deadline != 0 || e.Kind == Refused || e.Kind == Answered || e.Kind == Lost && e.Unsent) && e.Try < len(r.tries) {
		r.tries[e.Try].accounted = true
	}
	switch {
	case r.Ending.Outcome != Unfinished:
	case e.Kind == Cancel:
		r.stop()
	case r.lapsed && !r.confirming:
		r.awaitOthers(now, e)
	case e.Kind == Tick && now >= r.endsAt():
		if r.has(active) && !r.confirming { // or a gateway that never answers would hold every request with a short timeout
			r.moveTo(r.seenAt + 1)
		}
		r.stop()
	case e.Kind == Tick:
		r.tick(now)
	case e.Kind == Missed:
		r.moveTo(r.seenAt + 1) // as for any unproven expiry
		r.finish(WithAnswer, legacy{maybeLogged: true})
	case e.Try < len(r.tries) && r.tries[e.Try].stage != closed:
		r.stepTry(now, e)
	}
}

func (r *Request) tick(now Time) {
	for i := range r.tries {
		switch t := &r.tries[i]; {
		case t.stage == closed:
		case now >= t.limitAt && t.stage == active && r.client.Gateways > 1:
			t.limitAt, t.outstayed = now+r.tryLimit(), true
			r.fallSilent(now, i)
		case now >= t.limitAt && r.mayHold(t):
			r.keep(now, i)
		case now >= t.limitAt:
			r.lose(now, i, t.stage == opening)
		case now < t.repeatAt:
		case t.stage == opening:
			r.repeatHello(now, i)
		case t.unanswered < maxUnanswered:
			r.transmit(now, i, Repeat)
		case t.lastCall:
			r.lose(now, i, false)
		default:
			r.fallSilent(now, i)
		}
	}
	switch {
	case r.Ending.Outcome != Unfinished || now < r.nextAt:
	case r.paused:
		r.resume(now)
	default:
		r.openNext(now)
	}
}

// repeatHello races a handshake, until either carrier gets through.
func (r *Request) repeatHello(now Time, i int) {
	t := &r.tries[i]
	t.repeatAt = Never
	if r.fellBack && t.unanswered < maxRacingHellos {
		r.transmit(now, i, Repeat)
		t.repeatAt = now + r.helloWait(hellosBeforeHTTPS+t.unanswered)
		t.unanswered++
	}
}

func (r *Request) stepTry(now Time, e *Event) {
	i, t := e.Try, &r.tries[e.Try]
	accepted := r.deadline == 0 && e.Deadline != 0 && !r.looksUp()
	if accepted {
		r.deadline, r.maybeLogged, t.accepting = e.Deadline, true, true
	}
	if accepted || e.Kind == Answered && !t.accepting {
		r.noteServed(now, t)
	}
	if t.carrier == Datagram && e.Kind != Ready && e.Kind != Lost {
		r.hearDatagram(now, t, e.Kind)
	}
	switch e.Kind {
	case Ready, Key:
		roundTrip := e.RoundTrip
		if e.Kind == Ready && t.carrier == Datagram {
			roundTrip = min(roundTrip, maxKeptRoundTrip)
		}
		r.ready(now, i, roundTrip, e.Expect)
	case Heard:
		if t.stage == silent && t.carrier != Datagram && !t.outstayed { // a datagram that is not sealed could be anyone's
			r.relyOn(i)
		}
	case Cookie:
		if t.cookies < maxCookies {
			t.cookies, t.unanswered, t.quiet = t.cookies+1, 0, false
			r.transmit(now, i, Repeat)
		}
	case Notice:
		r.notice(now, i, e.Expect, accepted)
	case Part:
		if !t.outstayed {
			r.relyOn(i)
			t.repeatAt = now + r.client.backOff(partWait, t.parts)
			t.parts++
		}
	case Silent:
		if t.stage == active {
			r.fallSilent(now, i)
		}
	case Stale:
		if t.openedAt == r.began { // a kept key that is out of date is no failure of the gateway
			r.left = r.client.Gateways
		}
		r.lose(now, i, t.stage == opening)
	case Lost:
		r.lose(now, i, e.Unsent || t.stage == opening)
	case Inconclusive:
		r.inconclusive(now, i, e.RetryAfter)
	case Overdue:
		r.overdue(now, i)
	case Refused:
		r.refused(now, i, e)
	case Answered:
		r.answered(now, t, e)
	}
}

// noteServed takes a try's first sign that its request was let in.
func (r *Request) noteServed(now Time, t *try) {
	if r.pauses > 0 {
		r.client.budget.noteRetryServed()
	}
	if !r.looksUp() {
		r.client.budget.noteSpendServed(r.ask.ID[0])
	}
	if t.carrier == Stream {
		r.client.pace.noteServed(now)
	}
}

// hearDatagram notes that datagrams get through, however late, and drops HTTPS unless the request has left by it.
func (r *Request) hearDatagram(now Time, t *try, kind EventKind) {
	if t.stage != opening && kind != Heard && kind != Cookie && kind != Stale {
		r.served, r.silences = true, 0
	} else if r.heard {
		return
	}
	r.heard = true
	r.client.blockedUntil.Store(0)
	if r.fellBack {
		r.fellBack, r.carrier, r.nextAt = false, Datagram, now+r.helloWait(r.opens)
		r.closeOpening(HTTPS)
	}
}

func (r *Request) ready(now Time, i int, roundTrip, expect time.Duration) {
	t := &r.tries[i]
	if t.stage != opening {
		return
	}
	overtaken := func(other try) bool { return other.stage == opening && other.openedAt < t.openedAt }
	if earlier := slices.IndexFunc(r.tries, overtaken); t.carrier == Datagram && earlier >= 0 {
		r.lossy, r.deafAt = true, r.tries[earlier].gateway
	}
	switch {
	case t.carrier != r.carrier, !t.extra && r.has(active):
		r.close(i)
		return
	case r.dropsRequests():
		r.closeOpening(Datagram)
		r.fallBack(now)
		return
	}
	if r.fellBack {
		r.fellBack = false
		r.client.blockedUntil.Store(int64(now + blockedFor))
	}
	t.roundTrip, t.sentAt, t.limitAt = roundTrip, now, now+r.tryLimit()
	r.relyOn(i)
	r.transmit(now, i, Send)
	r.opens, r.cursor, r.nextAt, r.turn = 0, t.gateway+1, Never, 0
	if !t.extra && r.client.Gateways > 1 {
		r.dueAt, r.askedTwice = now+r.overdueAfter(t), false
		r.nextAt = r.dueAt
		if !r.confirming { // which has no time to be patient
			r.nextAt += r.lateness().at(now)
		}
	}
	if expect > 0 && t.carrier == Datagram {
		// It asks again in time to hear of a refusal or the acceptance before it gives up.
		r.expect(now, t, min(expect, r.giveUp-now-2*t.replyWait()), true)
		t.quiet = true
	}
	if t.extra {
		return
	}
	if r.refusal == 0 || r.busy { // a shard's refusal says nothing against the gateway that passed it on
		r.moveTo(t.gateway)
	}
}

// relyOn makes a try one to wait for. If it was not, the search for another gateway stops.
func (r *Request) relyOn(i int) {
	t := &r.tries[i]
	t.unanswered = 0
	if t.stage != active {
		t.stage, r.nextAt, r.paused = active, Never, false
		r.closeOpening(t.carrier)
	}
}

func (r *Request) transmit(now Time, i int, kind ActionKind) {
	r.actions = append(r.actions, Action{Kind: kind, Try: i})
	if t := &r.tries[i]; t.carrier == Datagram && t.stage == active {
		t.repeatAt = now + r.client.backOff(t.replyWait(), t.unanswered+max(r.silences-1, 0))
		t.unanswered++
	}
}

func (r *Request) notice(now Time, i int, expect time.Duration, accepted bool) {
	t := &r.tries[i]
	if r.ask.UntilAccepted && r.deadline != 0 && !r.confirming {
		r.moveTo(t.gateway)
		r.client.budget.earn(1)
		r.finish(AsAccepted, legacy{maybeLogged: true})
		return
	}
	if t.outstayed {
		return
	}
	r.relyOn(i)
	if t.carrier != Datagram || t.parts > 0 { // or the answer has overtaken it
		return
	}
	// Later notices answer repeats, so they come once the gateway has missed the time that it gave.
	r.expect(now, t, expect, accepted && !t.quiet || !t.noticed)
	t.quiet = false
}

// expect takes a gateway's word on when its answer is due. Only its first word puts off asking another.
func (r *Request) expect(now Time, t *try, wait time.Duration, first bool) {
	t.repeatAt = now + min(max(wait, t.replyWait()), maxExpect)
	if first {
		r.nextAt = max(r.nextAt, t.repeatAt+t.replyWait())
	}
	t.noticed, t.unanswered = true, 0
}

func (r *Request) fallSilent(now Time, i int) {
	t := &r.tries[i]
	t.stage, t.repeatAt = silent, Never
	if t.carrier == Datagram {
		r.silences, r.quietFrom = r.silences+1, now
	}
	if !r.has(active) {
		r.busy, r.cursor = false, t.gateway+1
		r.openNext(now)
	}
}

// lose ends a try that got no answer. If it never left, an earlier refusal still stands.
func (r *Request) lose(now Time, i int, unsent bool) {
	if t := &r.tries[i]; t.carrier == Datagram && t.stage == opening {
		r.deafAt = t.gateway
	}
	r.close(i)
	if !unsent {
		r.doubt(0)
	}
	r.afterFailure(now)
}

// mayHold reports whether a try's gateway has accepted the spend, or may have. A call
// over HTTPS hears of that only with its outcome, so the first that is still open stands for it.
func (r *Request) mayHold(t *try) bool {
	isKept := func(other try) bool { return other.kept && other.stage != closed }
	return t.accepting || t.carrier == HTTPS && t.stage != opening && !r.looksUp() && !r.ask.UntilAccepted && !slices.ContainsFunc(r.tries, isKept)
}

// keep goes on as if a try were lost, but still takes its answer. Its gateway tells of an expiry
// only once, and at a round, which no limit in seconds can foresee.
func (r *Request) keep(now Time, i int) {
	t := &r.tries[i]
	t.stage, t.outstayed, t.kept, t.repeatAt, t.limitAt = silent, true, true, Never, Never
	r.doubt(0)
	r.afterFailure(now)
}

func (r *Request) doubt(retryAfter time.Duration) {
	r.maybeLogged, r.refusal, r.retryAfter, r.busy = true, 0, retryAfter, false
}

func (r *Request) inconclusive(now Time, i int, retryAfter time.Duration) {
	r.close(i)
	r.doubt(retryAfter)
	if r.carrier == Stream { // another gateway would cost a connection, and a change of leader is the usual cause
		r.left = 0
	}
	r.afterFailure(now)
}

// overdue leaves the other gateways a moment, since this one alone may be cut off from the shard.
// An only address may be a proxy's, with others behind it, so it is asked once more.
func (r *Request) overdue(now Time, i int) {
	r.cursor, r.left = r.tries[i].gateway+1, r.client.Gateways-1
	if now+overdueWait < r.giveUp {
		r.giveUp, r.left = now+overdueWait, max(r.left, 1)
	}
	r.close(i)
	r.doubt(0)
	r.afterFailure(now)
}

func (r *Request) refused(now Time, i int, e *Event) {
	t := r.tries[i]
	r.close(i)
	r.refusal, r.retryAfter, r.busy = e.Refusal, e.RetryAfter, e.Busy
	switch {
	case e.Busy && e.HTTPSRoom && r.mayFallBack():
		r.roomAt = t.gateway
	case e.Busy:
		r.throttle(t.gateway).noteBusy(now, &t, e.RetryAfter)
	case t.carrier == Stream && r.isOverRate():
		r.client.pace.noteRefused(now)
	}
	if e.Busy {
		r.busyCount, r.cursor, r.left = r.busyCount+1, t.gateway+1, r.client.Gateways-1
	}
	r.hadWord = r.hadWord || e.NotLogged
	// This gateway alone may lack the token, or be cut off from a shard that another hears.
	own := e.Refusal == pb.Refusal_REFUSAL_UNAUTHORIZED || e.Refusal == pb.Refusal_REFUSAL_NO_QUORUM && r.hadWord && !e.NotLogged
	switch {
	case e.Refusal == pb.Refusal_REFUSAL_INVALID: // the caller has checked that it is forged, so no shard logs it
		r.finish(AsRefused, legacy{})
	case r.has(active): // a refusal speaks only for its own try, so the other decides
	case e.Busy && r.busyCount < maxBusy:
		r.leaveBusy(now, &t)
	case own && r.passedOver+1 < r.client.Gateways:
		r.passedOver++
		r.busy, r.cursor, r.left = true, t.gateway+1, r.client.Gateways-r.passedOver
		r.leaveBusy(now, &t)
	default:
		r.afterRefusal(now, t.gateway)
	}
}

func (r *Request) answered(now Time, t *try, e *Event) {
	if e.Finding == Lapsed {
		r.lapse(now, e.Try)
		return
	}
	// It may have had to connect first. A pending state shows nothing, as the first gateway may be waiting for its proof.
	prompt := e.Finding != Pending && now-t.openedAt < lateBy+3*t.roundTrip
	switch {
	case e.Finding == Unproven:
		r.moveTo(t.gateway + 1) // if this gateway lied, the next can show it
	case !t.extra:
		r.moveTo(t.gateway)
	case prompt: // which shows room to spare. Otherwise the shard or the committee may be what is slow
		r.client.budget.earn(extraTryCost)
		r.moveTo(t.gateway)
	}
	if r.askedTwice {
		r.lateness().note(now, min(now-r.dueAt+lateBy, maxLateRounds*max(r.client.Round, time.Second)))
	}
	r.client.budget.earn(1)
	r.client.answeredAt.Store(int64(now))
	left := legacy{maybeLogged: e.Finding == Unproven, expired: e.Finding == Absent && !r.ask.Lookup}
	if e.Finding == Bound {
		left.boundTo = &e.Payload
	}
	r.finish(WithAnswer, left)
}

func (r *Request) moveTo(gateway int) {
	gateway %= r.client.Gateways
	if gateway != r.seenAt && r.client.Move(r.seenAt, gateway) {
		r.seenAt = gateway
	}
}

func (r *Request) has(s stage) bool {
	for i := range r.tries {
		if r.tries[i].stage == s {
			return true
		}
	}
	return false
}

// isOpening reports whether a try is being opened by the carrier that is now in use.
func (r *Request) isOpening() bool {
	return slices.ContainsFunc(r.tries, func(t try) bool { return t.stage == opening && t.carrier == r.carrier })
}

func (r *Request) close(i int) {
	if t := &r.tries[i]; (t.stage == active || t.stage == silent) && !t.accounted && !r.looksUp() {
		r.stray = true
	}
	r.tries[i].stage = closed
	r.throttle(r.tries[i].gateway).count(-1)
	r.actions = append(r.actions, Action{Kind: Close, Try: i})
}

func (r *Request) closeAll() {
	for i := range r.tries {
		if r.tries[i].stage != closed {
			r.close(i)
		}
	}
}

func (r *Request) closeOpening(carrier Carrier) {
	for i := range r.tries {
		if t := &r.tries[i]; t.stage == opening && t.carrier == carrier {
			r.close(i)
		}
	}
}
