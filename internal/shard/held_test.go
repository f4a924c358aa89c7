package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// wantRecovery offers shard 1 a light load, and wants all of it certified after ten seconds.
func (n *network) wantRecovery() {
	n.t.Helper()
	n.flood(2000, 10)
	flooded, _ := n.flood(2000, 5)
	if bound := count(flooded, wire.Bound); bound != len(flooded) {
		n.t.Errorf("%d of %d certified, at a supposed rate of %.0f a second",
			bound, len(flooded), n.replica(n.leader(1)).term.flow.Capacity())
	}
}

func TestAStepHeldThroughAPauseDoesNotLowerTheRateForGood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Isolate("certifier-6")
	for _, node := range n.Roster.Replicas(0) {
		n.Isolate(node.Name)
	}
	for range 2 {
		n.submit(n.freshIn(1, 600)...)
		n.Run(time.Second)
	}
	n.Run(30 * time.Second)
	n.Heal()
	n.Run(10 * time.Second)
	n.until("every shard takes spends", n.open)
	n.wantRecovery()
}

func TestOneSlowStepDoesNotLowerTheRateForGood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.Attestation); ok {
			p.Delay = 3800 * time.Millisecond
		}
	}
	slow := n.offer(n.freshIn(1, 520)...)
	n.Run(4 * time.Second)
	n.Hook = nil
	n.expect(wire.Bound, slow)
	n.Run(10 * time.Second)
	n.wantRecovery()
}

// The liar attests every 1.4 s, so always before the round is certified.
func TestALiarThatIsAlwaysLateCannotHoldBackAShard(t *testing.T) {
	t.Parallel()
	const every = 1400 * time.Millisecond
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Attestation:
			if p.From.Name == "certifier-6" {
				p.Delay = every - n.Elapsed()%every
			}
		case *ballot.CommitVote:
			p.Delay = 1500 * time.Millisecond
		}
	}
	flooded, _ := n.flood(4000, 15)
	if bound := count(flooded, wire.Bound); bound < len(flooded)*9/10 {
		t.Errorf("%d of %d certified", bound, len(flooded))
	}
}

// No round is made without it, so nothing else would ever drop it.
func TestASliceThatWasSpoiledOnItsWayIsBuiltAgain(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.certify(1, 20)
	var spoiled uint64
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.SlicePart); ok && (spoiled == 0 || spoiled == m.Build) {
			spoiled, p.Message = m.Build, m
			m.Data[len(m.Data)-1] ^= 1
		}
	}
	n.certify(1, 20)
}
