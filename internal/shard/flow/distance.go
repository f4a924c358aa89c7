package flow

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// lateFor is how long every step must be late, at the smallest window, before that is put down to
// distance. A backlog clears sooner, since the window shrinks and admission stops.
const lateFor = 2 * time.Second

// distance is the part of a step's time that does not depend on its size.
//
// It times a message to the five nearest certifiers and back. One slow step
// shows nothing, as it may have queued behind the leader's own proofs. But if no
// step is in time however the window shrinks, the quickest is taken instead.
type distance struct {
	nonce            uint64
	sent             time.Duration
	heard            ballot.Seats
	latest, previous time.Duration // one slow answer is ignored

	lateSince, quickest time.Duration // of the steps that have all been late
	overhead            time.Duration // what such steps showed
}

func (d *distance) roundTrip() time.Duration { return max(min(d.latest, d.previous), d.overhead) }

// probe returns nil while the last may yet be answered.
func (d *distance) probe(now time.Duration) *wire.Echo {
	if d.nonce > 0 && !d.heard.Quorum() && now-d.sent < lostAfter {
		return nil
	}
	d.nonce, d.sent, d.heard = d.nonce+1, now, 0
	return &wire.Echo{Nonce: d.nonce}
}

func (d *distance) hear(seat int, m *wire.Echo, now time.Duration) {
	if m.Nonce == d.nonce && !d.heard.Quorum() {
		if d.heard.Add(seat); d.heard.Quorum() {
			d.previous, d.latest = d.latest, now-d.sent
		}
	}
}

func (d *distance) noteStep(took time.Duration, late bool, now time.Duration) {
	switch d.overhead = min(d.overhead, took); {
	case !late:
		d.lateSince = 0
	case d.lateSince == 0:
		d.lateSince, d.quickest = now, took
	case now-d.lateSince < lateFor:
		d.quickest = min(d.quickest, took)
	default:
		d.overhead, d.lateSince = min(d.quickest, took), 0
	}
}
