package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// Every spend and lookup comes in here, whatever carried it.

// intake is the admission controller, for many goroutines.
type intake struct {
	passes *admission.Passes
	// outOfMemory is set while not even a pass lets a request in.
	outOfMemory atomic.Bool

	mu         sync.Mutex
	controller *admission.Controller
}

func newIntake(round time.Duration) intake {
	return intake{passes: admission.NewPasses(), controller: admission.New(round)}
}

// Strained reports whether the gateway is refusing some ordinary requests.
func (g *Gateway) Strained() bool {
	g.intake.mu.Lock()
	defer g.intake.mu.Unlock()
	return g.intake.controller.Full(clock())
}

// Submit passes an order to the shards, or says why it is refused. The sink must
// call the caller's Withhold and Note.
func (g *Gateway) Submit(from *access.Caller, o *dispatch.Order, to dispatch.Sink) *pb.Failure {
	o.Born = clock()
	why := from.Admit(!o.Lookup)
	if why == nil {
		why = g.intake.admit(from, o)
	}
	if why != nil {
		countFinal(dispatch.Refused(why), o.Lookup, 0)
		return why
	}
	g.dispatchers.of(o).submit(o, to)
	return nil
}

// admit says why there is no room for an order that is within its caller's limits, or returns nil.
func (in *intake) admit(from *access.Caller, o *dispatch.Order) *pb.Failure {
	in.mu.Lock()
	verdict := in.controller.Admit(o.Born, from.Waste(), rand.Float64())
	mayPass := verdict != admission.Admitted && !in.outOfMemory.Load()
	passed := mayPass && in.passes.Use(o.ID)
	if passed {
		verdict = admission.Admitted
		in.controller.Charge(o.Born)
	}
	in.mu.Unlock()
	switch {
	case verdict == admission.Busy:
		return busy
	case verdict == admission.Wasteful:
		return wasteful
	case !o.Lookup:
		in.passes.Grant(o.ID)
	}
	return nil
}

// Greets reports whether there is room for a newcomer's key exchange.
func (g *Gateway) Greets() bool {
	g.intake.mu.Lock()
	defer g.intake.mu.Unlock()
	return g.intake.controller.Greets(clock(), rand.Float64())
}
