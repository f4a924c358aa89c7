package gateway

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/clock"
)

// shortageMemory is long, because shards seldom refuse once the gateway does so for them.
const shortageMemory = 10 * time.Second

// Gauge is the vitals.Gauge of what only a gateway can measure.
func (g *Gateway) Gauge() []wire.Symptom {
	round, problem := g.config.Network.RoundLength, g.problem()
	age := time.Since(time.UnixMilli(g.view.Chain.Tip().Newest.Header().Time))
	refusing, lately := wire.Shedding, clock.Now()-shortageMemory
	if _, all := g.view.ShardsRefusedSince(lately); all && !g.intake.BehindSince(lately) {
		refusing = wire.ShardsShort
	}
	return slices.Concat(
		vitals.When(g.view.Full.Load() || g.intake.Strained(), wire.Symptom{Kind: refusing}),
		vitals.When(problem != "", wire.Symptom{Kind: wire.Misconfigured, Detail: problem}),
		vitals.When(!g.view.Chain.Paused() && age > round+max(round, time.Second)*3/2, wire.Symptom{Kind: wire.LateRounds, Amount: age}),
	)
}

// Unheard lists the other nodes from which no status comes.
func (g *Gateway) Unheard() []roster.Node { return g.reads.Unheard() }
