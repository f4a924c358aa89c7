package bench

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

// carrier is how a phone's request travelled.
type carrier uint8

const (
	byDatagram carrier = iota // and by nothing else
	byHTTPS                   // from the start
	byFallback                // by datagram, until the phone turned to HTTPS
	carriers
)

var carrierNames = [carriers]string{"datagram", "https", "fallback"}

// trip is what one phone did to get its answer. Only the phone's own goroutine uses it.
type trip struct {
	carrier          carrier
	heldBack         bool   // bench denied it a connection
	hellos, requests uint64 // datagrams sent
}

type tripKey struct{}

func (t *trip) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, tripKey{}, t)
}

func tripOf(ctx context.Context) *trip { return ctx.Value(tripKey{}).(*trip) }

func (t *trip) sent(kind datagram.Kind) {
	if kind == datagram.Request {
		t.requests++
	} else {
		t.hellos++
	}
}

// Repeats count what phones sent by datagram, for requests of every kind.
type Repeats struct {
	Phones uint64 `json:"phones"` // that sent any datagram
	// Hellos and Requests count those after a phone's first, to whichever gateway.
	Hellos   uint64 `json:"hellos"`
	Requests uint64 `json:"requests"`
}

func (r *Repeats) add(other Repeats) {
	atomic.AddUint64(&r.Phones, other.Phones)
	atomic.AddUint64(&r.Hellos, other.Hellos)
	atomic.AddUint64(&r.Requests, other.Requests)
}

func (r *Repeats) perRequest() float64 {
	return math.Round(1000*float64(r.Hellos+r.Requests)/float64(max(r.Phones, 1))) / 1000
}

// recordTrip counts a phone's request once it has ended.
func (r *Report) recordTrip(e *expectation, t *trip) {
	if t.hellos+t.requests > 0 {
		r.Phones.Repeats.add(Repeats{1, max(t.hellos, 1) - 1, max(t.requests, 1) - 1})
	}
	if t.heldBack {
		atomic.AddUint64(&r.Phones.HeldBack, 1)
	}
	if e.kind == fresh {
		e.carried = &r.Seconds[e.at/time.Second].Carriers[t.carrier]
		e.carried.countOffered()
	}
}
