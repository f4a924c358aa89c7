package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
)

// Shard 1 has no other replica to take over, and its rounds reach it slowly once it wakes.
func TestAPausedLeaderCatchesUpBeforeItAnswers(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, 12 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			n := newNetworkOf(t, simloop.Options{Shards: 2, Replicas: 1})
			name, spends := n.leader(1), n.freshIn(1, 1)
			n.await("it is accepted", n.submit(spends...), accepted)
			n.Node(name).Pause()
			n.Hook = func(p *simloop.Packet) { p.Drop = p.To.Name == name }
			n.Run(pause)
			n.Hook = func(p *simloop.Packet) {
				if _, rounds := p.Message.(*wire.Rounds); rounds {
					p.Delay = 300 * time.Millisecond
				}
			}
			n.Node(name).Resume()

			r, missed := n.replica(name), n.round
			var tries []*request
			for ; r.ledger.Round() < missed; n.Run(10 * time.Millisecond) {
				if r.Ready() {
					t.Fatalf("it is ready in round %d of %d", r.ledger.Round(), missed)
				}
				tries = append(tries, n.submit(spends...)...)
			}
			n.expect(wire.Again, tries[:len(tries)-1]) // the last may find it caught up
			n.until("it takes spends", n.open)
			n.expect(wire.Bound, n.submit(spends...))
		})
	}
}

func TestAPausedLeaderThatFindsNoCommitteeRefuses(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	leader := n.Node(n.leader(0))
	leader.Pause()
	for _, node := range n.Roster.Certifiers()[:3] {
		n.Node(node.Name).Crash()
	}
	n.Run(4 * time.Second)
	leader.Resume()
	n.Run(1500*time.Millisecond + flow.Tick)
	n.expectRefusal(wire.NoQuorum)
}
