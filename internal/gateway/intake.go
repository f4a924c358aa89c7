package gateway

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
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
	return intake{passes: admission.NewPasses(), controller: admission.New(runtime.GOMAXPROCS(0), round)}
}

// Identify returns who answers for a request, or why its token is refused.
func (g *Gateway) Identify(token string, address netip.Addr) (*access.Caller, *pb.Failure) {
	return g.access.Identify(token, address)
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
		why = g.intake.admit(from, o, admission.Call)
	}
	if why != nil {
		countFinal(dispatch.Refused(why), o.Lookup, 0)
		return why
	}
	g.dispatchers.of(o).submit(o, to)
	return nil
}

// admit says why there is no room for an order that is within its caller's limits, or returns nil.
func (in *intake) admit(from *access.Caller, o *dispatch.Order, work admission.Work) *pb.Failure {
	in.mu.Lock()
	verdict := in.controller.Admit(o.Born, work, from.Waste(), rand.Float64())
	mayPass := verdict != admission.Admitted && !in.outOfMemory.Load()
	passed := mayPass && in.passes.Use(o.ID)
	if passed {
		verdict = admission.Admitted
		in.controller.Charge(o.Born, work)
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

var errNoRoom = errors.New("no room for a handshake")

// admitHello is TLS's hook for a whole hello, which comes before any costly work. Its
// refusal reaches the client as the alert internal_error.
func (g *Gateway) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn := hello.Conn.(*connection)
	conn.settle() // its bytes are not to be taken for headers
	g.intake.mu.Lock()
	admitted := g.intake.controller.AdmitHandshake(clock(), rand.Float64())
	g.intake.mu.Unlock()
	if !admitted {
		refusedHandshakesTotal.Inc()
		return nil, errNoRoom
	}
	g.shards.finished.Add(1)
	return nil, nil //nolint:nilnil // this keeps the server's configuration
}
