package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/proof"
)

// Charged returns the bytes that callers are charged for, and the connections that are counted.
func (g *Gateway) Charged() (bytes int64, connections int) {
	return int64(g.access.Memory.Used() * access.MaxMemory), g.server.Connections()
}

// Holdings returns the requests, streams and unsent bytes that the gateway holds.
func (g *Gateway) Holdings() (pending, streams, backlog int) {
	return g.intake.Pending(), g.access.Streams(), int(g.streams.Backlog())
}

// Fill takes up a share of the callers' memory, or gives it back.
func (g *Gateway) Fill(share float64) { g.access.Memory.Charge(int64(share * access.MaxMemory)) }

// Admitted returns the rate that the gateway admits.
func (g *Gateway) Admitted() float64 { return g.intake.Rate() }

// Load returns what the carriers report to admission.
func (g *Gateway) Load() intake.Load { return g.load(clock.Now()) }

// UseUpRate has the gateway set a window, and fills that.
func (g *Gateway) UseUpRate() {
	g.intake.Offer(new(access.Caller), admission.Connection{}, &dispatch.Order{Lookup: true, Born: clock.Now()}, goneSink{})
	for i := range 20 {
		g.intake.Observe(admission.Signs{Answers: time.Hour, InFlight: 1 << i})
	}
}

// Crowd has a hundred newcomers ask for a handshake.
func (g *Gateway) Crowd() {
	for range 100 {
		g.intake.AdmitsHandshake()
	}
}

// goneSink is a client that has left.
type goneSink struct{}

func (goneSink) Gone() bool                                                   { return true }
func (goneSink) Deliver(uint64, dispatch.Reply, clock.Instant, time.Duration) {}
func (goneSink) Withhold(proof.Hash, []byte, clock.Instant) *pb.Failure       { return nil }

// Congest keeps an answer waiting for a core until the gateway shuts down.
func (g *Gateway) Congest() { g.scheduler.WakeInTurn(congestion{g}, clock.Now(), clock.Now()) }

type congestion struct{ *Gateway }

func (c congestion) Wake() {
	if c.closing.Err() != nil {
		return
	}
	c.scheduler.WakeInTurn(c, clock.Now(), clock.Now()-time.Millisecond)
	select {
	case <-time.After(time.Millisecond):
	case <-c.closing.Done():
	}
}

// Refusals counts the requests that this process has refused as overloaded.
func Refusals() int {
	families, _ := prometheus.DefaultGatherer.Gather() // a failure shows in the count
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "keelstone_gateway_refusals_total" && m.Label[0].GetValue() == "overloaded" {
				return int(m.Counter.GetValue())
			}
		}
	}
	return 0
}
