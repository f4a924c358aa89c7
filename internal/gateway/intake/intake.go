// Package intake is where every spend and lookup comes in, whatever carried it. It
// admits or refuses each (package admission decides), and hands the admitted ones to a
// dispatcher: a goroutine that owns the request from then on (package dispatch decides).
//
// A dispatcher never waits for a client.
package intake

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/fair"
	"keelstone.example/keelstone/proof"
)

// maxPending bounds the requests without a final answer.
const maxPending = 1 << 21

// newcomersASecond are let in however busy the gateway is. Their handshakes take under 1% of a core.
const newcomersASecond = 20

// Config configures an Intake.
type Config struct {
	View        *dispatch.View
	RoundLength time.Duration
	// Cores is how many the process may use.
	Cores int
	// Capacity, if set, is the most requests to admit in a second.
	Capacity float64
	// Processor, if set, returns the processor time that the process has used.
	Processor func() time.Duration
	// Serial is where tags start. It should differ from run to run, so that old answers match nothing.
	Serial uint32
}

// Intake admits requests, and passes them to the dispatchers. It is safe for concurrent use.
type Intake struct {
	dispatchers dispatchers
	view        *dispatch.View
	finished    atomic.Int64 // requests that were served
	sent        int64        // those whose answers had left by the last signs
	processor   func() time.Duration
	used        time.Duration // of the processor, by the last signs
	stopped     chan struct{}
	seed        maphash.Seed // of askers

	// outOfMemory is set while not even a pass lets a request in.
	outOfMemory atomic.Bool
	behindAt    atomic.Int64 // see BehindSince

	mu         sync.Mutex
	controller *admission.Controller
	trickle    *rate.Limiter // of newcomers
	passes     passes.Table  // of the spends that it has admitted
}

// New returns an intake. Its requests wait until Run is called.
func New(config Config) *Intake {
	in := &Intake{view: config.View, passes: passes.New(1 << 20), processor: config.Processor, stopped: make(chan struct{}), seed: maphash.MakeSeed()}
	in.controller = admission.New(admission.Config{Round: config.RoundLength, Capacity: config.Capacity, Random: rand.Float64})
	in.trickle = rate.NewLimiter(newcomersASecond, newcomersASecond)
	for number := range min(dispatch.MaxDispatchers, (config.Cores+coresPerDispatcher-1)/coresPerDispatcher+1) {
		logic := dispatch.Config{
			View: config.View, Meter: meter{in}, Timing: dispatch.TimingFor(config.RoundLength),
			Number: uint32(number), Serial: config.Serial,
		}
		in.dispatchers.all = append(in.dispatchers.all, newDispatcher(logic, in.stopped))
	}
	return in
}

// Run runs the dispatchers until ctx ends.
func (in *Intake) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, d := range in.dispatchers.all {
		running.Go(d.run)
	}
	<-ctx.Done()
	close(in.stopped)
	running.Wait()
}

// Strained reports whether the gateway is refusing some ordinary requests.
func (in *Intake) Strained() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.controller.Full(clock.Now())
}

// Submit passes an order to the shards, or says why it is refused at once. The sink must
// call the caller's Withhold and Note. Without room, an order goes at most as far as to ask
// whether it is about an accepted spend. Then admitted is false, and the sink gets any refusal.
func (in *Intake) Submit(from *access.Caller, by admission.Connection, o *dispatch.Order, to dispatch.Sink) (admitted bool, why *pb.Failure) {
	o.Born = clock.Now()
	why = from.Admit(!o.Lookup)
	if why == nil {
		admitted, why = in.Offer(from, by, o, to)
	}
	if why != nil {
		CountRefusal(why, o.Lookup)
	}
	return admitted, why
}

// Offer is Submit for a carrier that has itself set Born and applied the caller's
// limits, and that counts its own refusals.
func (in *Intake) Offer(from *access.Caller, by admission.Connection, o *dispatch.Order, to dispatch.Sink) (admitted bool, why *pb.Failure) {
	o.Asker = in.asker(from)
	in.mu.Lock()
	from.Account.NoteArrival(&o.ID)
	o.Place, why = in.admit(admission.Request{From: &from.Account, Lookup: o.Lookup, Called: o.Called, Connection: by}, o.Asker, o.Born, o.ID)
	if why == nil && !o.Lookup {
		in.passes.Grant(passes.KeyOf(&o.ID))
	}
	in.mu.Unlock()
	if why != nil && (in.outOfMemory.Load() || from.Account.Hostile()) {
		return false, why
	}
	in.dispatchers.of(o, why == nil).submit(o, to, why)
	return why == nil, nil
}

// Admit says why there is no room for a lookup of one or more states, or returns its place.
// It draws one lot for them all: a bundle is useless if any of its states is refused.
func (in *Intake) Admit(from *access.Caller, now clock.Instant, ids ...proof.Hash) (fair.Place, *pb.Failure) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.admit(admission.Request{From: &from.Account, Lookup: true}, in.asker(from), now, ids...)
}

// asker names a caller to the tables of passes, and tells a replica nothing else about it.
func (in *Intake) asker(from *access.Caller) passes.Asker {
	return passes.Asker(maphash.Comparable(in.seed, from))
}

// admit is Admit for a caller that holds mu.
func (in *Intake) admit(r admission.Request, asker passes.Asker, now clock.Instant, ids ...proof.Hash) (fair.Place, *pb.Failure) {
	r.States = len(ids)
	place, verdict := in.controller.Admit(now, r, func() bool { return in.usePasses(asker, ids) })
	return place, Refusals[verdict]
}

// usePasses reports whether every one of the states had a pass.
func (in *Intake) usePasses(asker passes.Asker, ids []proof.Hash) bool {
	return !in.outOfMemory.Load() && !slices.ContainsFunc(ids, func(id proof.Hash) bool {
		return !in.passes.Use(passes.Question{State: passes.KeyOf(&id), Asker: asker})
	})
}

// Enter passes an order that Admit has let in to the shards.
func (in *Intake) Enter(from *access.Caller, o *dispatch.Order, to dispatch.Sink) {
	o.Asker = in.asker(from)
	in.dispatchers.of(o, true).submit(o, to, nil)
}

// AdmitsHandshake reports whether there is room for a new client's key exchange. There always is for a
// trickle of them: that is no part of any overload, and only once it is in can a client say that it has
// come about an accepted spend.
func (in *Intake) AdmitsHandshake() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.controller.Greets(clock.Now()) || in.trickle.Allow()
}

// AdmitsHello is AdmitsHandshake for a phone's datagram. It also reports whether the gateway's link is full.
func (in *Intake) AdmitsHello(called bool) (room, linkFull bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if called {
		return in.controller.GreetsCalled(clock.Now()), in.controller.LinkFull()
	}
	return in.controller.Greets(clock.Now()) || in.trickle.Allow(), in.controller.LinkFull()
}
