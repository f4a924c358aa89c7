package gateway

import (
	"math"
	"time"

	dto "github.com/prometheus/client_model/go"

	pb "keelstone.example/keelstone/api/keelstone/v1"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
)

// Charged returns the bytes that callers are charged for, and the connections that are counted.
func (g *Gateway) Charged() (bytes int64, connections int) {
	g.connections.mu.Lock()
	defer g.connections.mu.Unlock()
	return int64(g.access.Memory.Used() * access.MaxMemory), g.connections.total
}

// Holdings returns the requests, streams and unsent bytes that the gateway holds.
func (g *Gateway) Holdings() (pending, streams, backlog int) {
	return g.dispatchers.pending(), g.access.Streams(), int(g.sessions.backlog.Load())
}

// Fill takes up a share of the callers' memory, or gives it back.
func (g *Gateway) Fill(share float64) { g.access.Memory.Charge(int64(share * access.MaxMemory)) }

// Admitted returns the rate that the gateway admits.
func (g *Gateway) Admitted() float64 {
	g.intake.mu.Lock()
	defer g.intake.mu.Unlock()
	return g.intake.controller.Rate()
}

// UseUpRate sets a rate, and admits all that it has room for.
func (g *Gateway) UseUpRate() {
	g.intake.mu.Lock()
	defer g.intake.mu.Unlock()
	for range 20 {
		g.intake.controller.Observe(clock(), admission.Signs{Link: time.Hour})
	}
	for range 1000 {
		g.intake.controller.Charge(clock())
	}
}

// Congest makes it look as if an answer were waiting for a core, for ever.
func (g *Gateway) Congest() {
	u := g.connections.usher
	u.mu.Lock()
	defer u.mu.Unlock()
	u.answers, u.running, u.group = line{{since: clock()}}, true, math.MaxInt
}

// Refusals counts the requests that this process has refused as overloaded.
func Refusals() int {
	var m dto.Metric
	_ = refusalsTotal[pb.Refusal_REFUSAL_OVERLOADED].Write(&m)
	return int(m.Counter.GetValue())
}
