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

// trip is what one phone did to get its answer. Only the phone's own goroutine uses it, but for told.
type trip struct {
	carrier                  carrier
	heldBack                 bool   // bench denied it a connection
	hellos, requests, knocks uint64 // datagrams sent

	// Of a patient phone.
	onTurn    func() // called when its turn comes
	knockedAt time.Time
	told      int64 // how long after that it first had a reply, or zero
}

type tripKey struct{}

func (t *trip) attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, tripKey{}, t)
}

func tripOf(ctx context.Context) *trip { return ctx.Value(tripKey{}).(*trip) }

func (t *trip) sent(kind datagram.Kind) {
	switch kind {
	case datagram.Request:
		t.requests++
	case datagram.Knock:
		if t.knocks++; t.knocks == 1 {
			t.knockedAt = time.Now()
		}
	default:
		t.hellos++
	}
}

// noteTold wraps the receiver of a knock's reply.
func (t *trip) noteTold(receive func([]byte)) func([]byte) {
	since := t.knockedAt
	return func(b []byte) {
		atomic.CompareAndSwapInt64(&t.told, 0, int64(time.Since(since)))
		receive(b)
	}
}

// Repeats count what phones sent by datagram, for requests of every kind.
type Repeats struct {
	Phones uint64 `json:"phones"` // that sent any datagram
	// Hellos and Requests count those after a phone's first, to whichever gateway.
	Hellos   uint64 `json:"hellos"`
	Requests uint64 `json:"requests"`
	Knocks   uint64 `json:"knocks,omitzero"` // all of them
}

func (r *Repeats) add(other Repeats) {
	atomic.AddUint64(&r.Phones, other.Phones)
	atomic.AddUint64(&r.Hellos, other.Hellos)
	atomic.AddUint64(&r.Requests, other.Requests)
	atomic.AddUint64(&r.Knocks, other.Knocks)
}

func (r *Repeats) perRequest() float64 {
	return math.Round(1000*float64(r.Hellos+r.Requests)/float64(max(r.Phones, 1))) / 1000
}

// recordTrip counts a phone's request once it has ended.
func (r *Report) recordTrip(e *expectation, t *trip) {
	if t.hellos+t.requests+t.knocks > 0 {
		r.Phones.Repeats.add(Repeats{1, max(t.hellos, 1) - 1, max(t.requests, 1) - 1, t.knocks})
	}
	if told := atomic.LoadInt64(&t.told); told > 0 {
		r.Phones.Turns.Told.record(time.Duration(told))
	}
	if t.heldBack {
		atomic.AddUint64(&r.Phones.HeldBack, 1)
	}
	if e.kind == fresh {
		e.carried = &r.Seconds[e.at/time.Second].Carriers[t.carrier]
		e.carried.countOffered()
	}
}
