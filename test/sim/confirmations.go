package sim

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// checkCurrent judges a lookup's unspent. No later round may have been certified before the lookup
// came, and if that had a nonce, its confirmation must show so to a client that knows the gateway's handovers.
func (c *call) checkCurrent(reply dispatch.Reply) {
	r, asOf := c.host.run, reply.Evidence.Round()
	if asOf < c.certified {
		c.failf("stale-unspent", "gets unspent as of round %d, though round %d was certified before it asked", asOf, c.certified)
	}
	if !reply.Pending {
		r.saw("not-pending")
		r.spends.checkNotPending("the gateway", request{id: c.order.ID, reached: c.order.Born - 1}, asOf, math.MaxUint64)
	}
	if c.order.Nonce.IsZero() {
		return
	}
	if reply.Confirmation == nil {
		c.failf("unconfirmed", "gets unspent with no confirmation")
		return
	}
	r.saw("confirmations")
	if err := c.verifyConfirmation(reply); err != nil {
		c.failf("unconfirmed", "gets unspent as of round %d: %v", asOf, err)
	}
}

func (c *call) verifyConfirmation(reply dispatch.Reply) error {
	confirmation, err := proof.ParseConfirmation(reply.Confirmation.Encoded)
	if err != nil {
		return err
	}
	// The gateway may have learned a handover since, and a real client would then ask again.
	handovers := c.host.view.Chain.Handovers()
	verifier := proof.NewShapedVerifier(c.host.run.Network, c.host.run.Shape)
	if err := verifier.Learn(handovers[:min(len(handovers), int(confirmation.Epoch))]...); err != nil {
		return err
	}
	confirmed, err := verifier.VerifyConfirmation(confirmation)
	if err != nil {
		return err
	}
	return confirmed.Covers(reply.Evidence.Certified, c.order.Nonce, reply.NoncePath)
}

// hideRound splits the network just as a round is announced. On one side, none of which hears of the round, are the
// gateway, a follower of each shard, and three or more seats that have locked it. The liars are on both. Clients look states up.
func (r *run) hideRound() {
	behind, d := map[string]bool{r.gateway.node.Name: true}, r.between(2*time.Second, 5*time.Second)
	for _, m := range r.some(3+r.Rand().IntN(4), r.certifiers()) {
		behind[m.Name] = true
	}
	for _, span := range r.rounds.latest().Cut {
		if m := oneOf(r.Rand(), r.replicas(span.Shard)...); m != r.leader(span.Shard) {
			behind[m.Name] = true
		}
	}
	r.injected("round-hidden", behind, d)
	split := false
	r.disrupt(d, func(p *simloop.Packet) {
		_, announces := unwrap(p.Message).(*wire.Certified)
		split = split || announces
		p.Drop = split && (behind[p.From.Name] != behind[p.To.Name] && !r.lies(p.From) && !r.lies(p.To) || announces && r.lies(p.To))
	})
	r.lookUpFor(d, r.gateway.randomHash)
}

// hideMarks keeps one replica of each shard from hearing its peers, while the others go on accepting
// spends. Clients look up the states that were sent last.
func (r *run) hideMarks() {
	g, deaf, d := r.gateway, map[string]bool{}, r.between(time.Second, 4*time.Second)
	for _, span := range r.rounds.latest().Cut {
		deaf[oneOf(r.Rand(), r.replicas(span.Shard)...).Name] = true
	}
	r.injected("marks-hidden", deaf, d)
	r.disrupt(d, func(p *simloop.Packet) {
		from, _ := roster.ParseName(p.From.Name)
		to, _ := roster.ParseName(p.To.Name)
		p.Drop = deaf[p.To.Name] && from.Role == roster.Aggregator && from.Shard == to.Shard
	})
	r.lookUpFor(d, func() proof.Hash {
		if len(g.sent) == 0 {
			return g.randomHash()
		}
		return g.sent[len(g.sent)-1].id
	})
}

// lookUpFor has a new client look a state up ten times a second.
func (r *run) lookUpFor(d time.Duration, state func() proof.Hash) {
	for at := time.Duration(0); at < d; at += 100 * time.Millisecond {
		r.later(at, func() {
			if g := r.gateway; !g.closed {
				g.errands = append(g.errands, &errand{id: state()})
				g.flush()
			}
		})
	}
}
