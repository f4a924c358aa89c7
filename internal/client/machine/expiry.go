package machine

import "slices"

// An absence proof shows only that the state was once unspent: a liar can replay one from before
// the spend was certified. So a spend that has lapsed turns into a lookup, whose new nonce the
// certifiers sign, and that decides the outcome.

// Lapsed reports whether the spend has lapsed, so that it is never sent again.
func (r *Request) Lapsed() bool { return r.lapsed }

// Confirming reports whether its other tries have ended too, so that each new one sends a lookup of its state.
func (r *Request) Confirming() bool { return r.confirming }

func (r *Request) looksUp() bool { return r.ask.Lookup || r.confirming }

// lapse gives the other tries a moment to end. A gateway that still holds one could have the spend logged after its expiry.
// The one that accepted it never sends it again, but may have repeated datagrams still to read.
func (r *Request) lapse(now Time, told int) {
	r.lapsed, r.told, r.nextAt = true, told, now+lateBy+r.client.Round
	r.doubt(0)
	for i := range r.tries {
		t := &r.tries[i]
		if t.repeatAt, t.limitAt = Never, Never; i == told || t.stage == opening || t.accepting && t.stage != closed && t.carrier != Datagram {
			r.close(i)
		}
	}
	r.confirmIfAlone(now)
}

func (r *Request) awaitOthers(now Time, e *Event) {
	switch {
	case e.Kind == Tick && now >= r.Wake():
		r.stop()
	case !slices.Contains(endings, e.Kind) || e.Try >= len(r.tries) || r.tries[e.Try].stage == closed:
	case e.Kind == Answered && (e.Finding == Bound || e.Finding == Absent):
		r.answered(now, &r.tries[e.Try], e)
	default:
		r.close(e.Try)
		r.confirmIfAlone(now)
	}
}

var endings = []EventKind{Stale, Lost, Inconclusive, Overdue, Refused, Answered}

// confirmIfAlone starts again at the gateway that told of the expiry, as only it may hold a proof for a shard that is down.
func (r *Request) confirmIfAlone(now Time) {
	if r.has(active) || r.has(silent) {
		return
	}
	told := r.tries[r.told]
	r.confirming, r.giveUp = true, min(r.giveUp, now+confirmWait+r.client.Round)
	r.carrier, r.cursor, r.left, r.fellBack = told.carrier, told.gateway+1, r.client.Gateways-1, false
	r.opens, r.silences, r.pauses, r.busyCount, r.passedOver = 0, 0, 0, 0, 0
	r.open(now, told.gateway, false)
}
