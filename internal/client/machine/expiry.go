package machine

// An absence proof shows only that the state was once unspent: a liar can replay one from before
// the spend was certified. So a spend that has lapsed turns into a lookup, whose new nonce the
// certifiers sign, and that decides the outcome.

// Confirming reports whether the spend has lapsed, so that each try now sends a lookup of its state.
func (r *Request) Confirming() bool { return r.confirming }

func (r *Request) looksUp() bool { return r.ask.Lookup || r.confirming }

// confirm starts again at the gateway that told of the expiry, as only it may hold a proof for a shard that is down.
func (r *Request) confirm(now Time, told try) {
	r.closeAll()
	r.doubt(0)
	r.confirming, r.giveUp = true, min(r.giveUp, now+confirmWait+r.client.Round)
	r.carrier, r.cursor, r.left, r.fellBack = told.carrier, told.gateway+1, r.client.Gateways-1, false
	r.opens, r.silences, r.pauses, r.busyCount, r.passedOver = 0, 0, 0, 0, 0
	r.open(now, told.gateway, false)
}
