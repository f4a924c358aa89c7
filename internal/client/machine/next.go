package machine

import (
	"slices"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// openNext opens a try at the next gateway that can take one. Beside a try that is
// relied on, that is an extra one, and the budget must pay for it.
func (r *Request) openNext(now Time) {
	c, extra := r.client, r.has(active)
	r.nextAt = Never
	if r.queued && r.staysQueued(now) {
		return
	}
	if !extra && r.seemsBlocked() && now >= r.quietFrom+blockedAfter {
		r.fallBack(now)
		return
	}
	if !extra && r.isPaced() && r.awaitsTurn(now) {
		return
	}
	candidates, heldAt := c.Gateways, -1
	if r.busy && !extra { // only the others
		candidates = r.left
	}
	for passed := range candidates {
		gateway := (r.cursor + passed) % c.Gateways
		if r.isTrying(gateway) {
			continue
		}
		// A gateway answers for a spend that it may hold even when it is busy.
		if !r.isUrgent() && !r.unsettled && (!r.ask.Called || gateway != r.ask.Gateway) {
			if held, retryAfter := r.throttle(gateway).holds(now); held {
				heldAt, r.retryAfter = gateway, retryAfter
				continue
			}
		}
		if !extra || c.budget.take() {
			r.cursor, r.left = gateway+1, max(r.left-passed-1, 0)
			r.open(now, gateway, extra)
		}
		return
	}
	switch {
	case extra:
	case r.busy && (r.refusal == pb.Refusal_REFUSAL_UNAUTHORIZED || r.fellBack) && r.isOpening() && !r.waited:
		r.waited, r.nextAt = true, now+lastOpenWait
	case r.busy:
		r.afterRefusal(now, r.seenAt)
	case heldAt >= 0:
		r.refusal = pb.Refusal_REFUSAL_OVERLOADED // in the gateway's name
		r.afterRefusal(now, heldAt)
	}
}

// leaveBusy asks another gateway, unless one is being asked: on a full link, its reply is only late.
func (r *Request) leaveBusy(now Time, busy *try) {
	for i := range r.tries {
		if t := &r.tries[i]; t.stage == opening && t.carrier == busy.carrier && t.gateway == busy.gateway {
			r.close(i)
		}
	}
	if !r.has(opening) || r.nextAt == Never {
		r.openNext(now)
	}
}

// isTrying reports whether another try at a gateway would add nothing. One by datagram
// may: it has a new socket, and goes to another of the gateway's addresses.
func (r *Request) isTrying(gateway int) bool {
	for i := range r.tries {
		t := &r.tries[i]
		if t.gateway == gateway && !t.kept && (t.stage == active || t.stage != closed && t.carrier != Datagram) {
			return true
		}
	}
	return false
}

func (r *Request) open(now Time, gateway int, extra bool) {
	i := r.freeTry()
	r.tries[i] = try{stage: opening, carrier: r.carrier, extra: extra, gateway: gateway, openedAt: now, repeatAt: Never, limitAt: now + r.tryLimit()}
	r.throttle(gateway).count(1)
	r.actions = append(r.actions, Action{Kind: Open, Try: i, Gateway: gateway, Carrier: r.carrier})
	r.paused, r.askedTwice = false, r.askedTwice || extra
	if extra {
		return
	}
	if r.carrier == Datagram {
		r.nextAt = now + r.helloWait(r.opens+max(r.silences-1, 0))
	} else {
		r.nextAt = now + r.client.backOff(handshakeWait, r.opens)
	}
	if r.seemsBlocked() {
		r.nextAt = min(r.nextAt, r.quietFrom+blockedAfter)
	}
	r.opens++
}

// freeTry returns the lowest number that is not in use. If all are, it closes the oldest try that is not relied on.
func (r *Request) freeTry() int {
	oldest := -1
	for i := range r.tries {
		t := &r.tries[i]
		if t.stage == closed {
			return i
		}
		if t.stage != active && (oldest < 0 || t.openedAt < r.tries[oldest].openedAt) {
			oldest = i
		}
	}
	if len(r.tries) < maxTries || oldest < 0 {
		r.tries = append(r.tries, try{})
		return len(r.tries) - 1
	}
	r.maybeLogged = r.maybeLogged || r.tries[oldest].stage == silent
	r.close(oldest)
	return oldest
}

func (r *Request) mayFallBack() bool { return r.carrier == Datagram && r.ask.MayUseHTTPS }

func (r *Request) seemsBlocked() bool { return r.mayFallBack() && !r.heard }

// dropsRequests reports whether the path seems to pass Hellos, and to drop requests or their final answers.
func (r *Request) dropsRequests() bool {
	enough := maxSilences
	if r.lossy {
		enough = maxSilencesIfLossy
	}
	return r.mayFallBack() && r.silences >= enough
}

// fallBack opens HTTPS because datagrams do not get through. Their tries are still listened to, and the latest
// Hello is repeated: if the link is only full, a reply spares it the handshake's many packets.
func (r *Request) fallBack(now Time) {
	r.fellBack = true
	for i, t := range slices.Backward(r.tries) {
		if t.stage == opening && t.carrier == Datagram {
			r.repeatHello(now, i)
			break
		}
	}
	r.useHTTPS(now, r.seenAt)
}

func (r *Request) useHTTPS(now Time, gateway int) {
	r.carrier, r.cursor, r.left, r.opens, r.busy = HTTPS, gateway, r.client.Gateways, 0, false
	r.openNext(now)
}

// afterFailure goes on from a try that ended with neither an answer nor a refusal.
func (r *Request) afterFailure(now Time) {
	switch {
	case r.has(active):
	case r.left > 0 || r.busy:
		r.openNext(now)
	case r.isOpening() && r.nextAt != Never: // it gets the rest of its time
	case r.mayFallBack() && !r.served && r.refusal == 0: // ports are closed, or keys do not verify
		r.fallBack(now)
	default:
		r.pause(now)
	}
}

// afterRefusal decides whether the latest refusal, which came from this gateway, ends the request.
func (r *Request) afterRefusal(now Time, gateway int) {
	r.closeOpening(r.carrier)
	r.nextAt = Never
	overloaded := r.refusal == pb.Refusal_REFUSAL_OVERLOADED || r.refusal == pb.Refusal_REFUSAL_RATE_LIMITED
	inDoubt := r.maybeLogged && !r.ask.Lookup
	switch {
	case r.busy && r.roomAt >= 0 && r.mayFallBack():
		r.useHTTPS(now, r.roomAt)
	case r.isOwnRefusal() && r.mayFallBack() && r.deafAt >= 0 && r.deafAt != gateway:
		// That one may take only HTTPS, as behind a proxy.
		r.fellBack, r.carrier, r.cursor, r.left, r.opens, r.busy, r.deafAt = true, HTTPS, r.deafAt, 1, 0, true, -1
		r.openNext(now)
	case r.refusal == pb.Refusal_REFUSAL_NO_QUORUM:
		// Only the gateway that took a spend tells of its expiry. While the shard is down, any other just refuses it.
		if r.deadline != 0 && !r.confirming {
			r.actions = append(r.actions, Action{Kind: CheckRounds, Gateway: gateway})
		}
		r.pause(now)
	case inDoubt && r.refusal == pb.Refusal_REFUSAL_UNAUTHORIZED && r.deadline == 0 && !r.has(silent):
		r.stop() // only the caller can mend a token, so it is told at once, though the spend is unknown
	case r.isOverRate() && r.isPaced():
		r.cursor, r.left = gateway, r.client.Gateways
		r.openNext(now)
	case inDoubt, overloaded && r.client.RetryOverloaded:
		r.pause(now)
	case r.has(silent):
		r.askSilentAgain(now)
	default:
		r.stop()
	}
}

// isOwnRefusal reports whether the latest refusal may be its gateway's alone, as no shard has been heard from.
func (r *Request) isOwnRefusal() bool { return r.refusal == pb.Refusal_REFUSAL_NO_QUORUM && !r.hadWord }

// isOverRate reports whether the latest refusal is for the token's rate. One for its quota asks for a longer wait.
func (r *Request) isOverRate() bool {
	return r.refusal == pb.Refusal_REFUSAL_RATE_LIMITED && r.retryAfter <= maxRetryAfter
}

// isUrgent reports whether the spend is known to be accepted, or has lapsed. Its client must hear by a deadline, so nothing holds it back.
func (r *Request) isUrgent() bool {
	return r.deadline != 0 || r.confirming || r.MinRound != 0 && !r.ask.Lookup
}

// askSilentAgain waits for each gateway that has the request and has not answered.
// One that was only slow then refuses too, and the spend need not be unknown.
func (r *Request) askSilentAgain(now Time) {
	for i := range r.tries {
		if t := &r.tries[i]; t.stage == silent && t.carrier == Datagram {
			t.lastCall = true
			r.relyOn(i)
			r.transmit(now, i, Repeat)
		}
	}
}

// pause waits before the next try. It makes none that the timeout would cut off, which would turn a refusal into unknown.
func (r *Request) pause(now Time) {
	c := r.client
	c.budget.noteFailure(r.ask.ID[0])
	r.pauses, r.opens, r.left, r.busy = r.pauses+1, 0, c.Gateways, false
	r.nextAt, r.passedOver, r.paused = now+r.pauseFor(), 0, true
	if r.fellBack { // HTTPS has failed too, so datagrams were not the trouble
		r.fellBack, r.carrier, r.quietFrom = false, Datagram, r.nextAt
		r.closeOpening(HTTPS)
	}
	gatewayIsUp := r.refusal != 0 || r.retryAfter != 0
	since := r.began
	if r.refusal != pb.Refusal_REFUSAL_NO_QUORUM { // another shard's proofs do not show that it can reach this one
		since = max(since, Time(c.answeredAt.Load()))
	}
	if r.carrier == Stream && gatewayIsUp && now-since < stayFor {
		r.seenAt = c.Current()
		r.cursor = r.seenAt
	}
	if r.isTooLate(r.nextAt) {
		r.giveUpSending()
	}
}

// resume ends a pause, or sits out another if the budget allows no retry. The last
// try always goes, as only a fresh refusal can tell the caller that nothing was logged.
func (r *Request) resume(now Time) {
	next := now + r.pauseFor()
	shardIsBack := r.refusal == pb.Refusal_REFUSAL_NO_QUORUM && r.client.budget.isServing(r.ask.ID[0])
	if r.isUrgent() || r.isTooLate(next) || shardIsBack || r.client.budget.allowsRetry(now) {
		r.paused = false
		r.openNext(now)
		return
	}
	r.quietFrom += next - now // no datagram goes unanswered meanwhile
	r.nextAt = next
}

// giveUpSending ends the request, unless a silent gateway may yet answer.
func (r *Request) giveUpSending() {
	r.nextAt = Never
	if !r.has(silent) {
		r.stop()
	}
}

// stop ends the request with the outcome that stands.
func (r *Request) stop() {
	if r.has(active) || r.has(silent) {
		r.doubt(0)
	}
	if r.confirming { // as for any unproven expiry
		r.moveTo(r.seenAt + 1)
	}
	// Any try that left has set a refusal or maybeLogged, so a spend with neither was never sent.
	if r.ask.Lookup && r.refusal != 0 || !r.ask.Lookup && !r.maybeLogged {
		r.finish(AsRefused, legacy{refused: true})
	} else {
		r.finish(AsUnknown, legacy{maybeLogged: r.maybeLogged})
	}
}

func (r *Request) finish(outcome Outcome, left legacy) {
	r.closeAll()
	r.leaveQueue()
	left.deadline, left.stray = r.deadline, r.stray
	if left.expired { // its proof is from no earlier round
		left.deadline, left.maybeLogged = max(r.deadline, r.MinRound), r.stray
	}
	others := r.client.Sent.end(&r.ask, left)
	if others && left.refused {
		outcome = AsSentBefore
	}
	r.Ending = Ending{Outcome: outcome, Clean: (outcome != WithAnswer || left.expired) && !left.maybeLogged, Stray: r.stray || others}
	r.Ending.Outlasted = left.expired && r.client.Sent.outlasts(&r.ask)
	if outcome != WithAnswer && outcome != AsAccepted {
		r.Ending.Refusal, r.Ending.RetryAfter = r.refusal, r.retryAfter
	}
	r.actions = append(r.actions, Action{Kind: Finish})
}
