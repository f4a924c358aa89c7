package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/cosign"
)

func TestASequencerThatFollowsNeedsNoCosignatureFromItsLeader(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(2, 1)
	if r := n.replica(n.leader(0)); r.candidate.Sequencing() {
		r.log.Yield(r.lead.Successors(r.env.Elapsed())...)
		n.Run(2 * time.Second)
	}
	if n.replica(n.leader(0)).candidate.Sequencing() {
		t.Fatal("the leader is still the sequencer")
	}
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*cosign.Answer) }
	for _, q := range n.expect(wire.Bound, n.submit(n.fresh(1)...)) {
		if wait := q.ended - q.began; wait > n.Network.RoundLength*3/2 {
			t.Errorf("the proof took %v", wait)
		}
	}
}
