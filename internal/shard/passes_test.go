package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

func TestEveryReplicaKnowsAnAcceptedSpendAFewTimes(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 1)[0]
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	waiting := n.submit(n.fresh(1)...)
	n.await("it is accepted", waiting, accepted)
	n.Run(300 * time.Millisecond)
	states := []passes.Question{{State: passes.KeyOf(&bound.id)}, {State: passes.KeyOf(new(hashOf("never spent")))}, {State: passes.KeyOf(&waiting[0].id)}}
	for _, node := range n.Roster.Replicas(0) {
		for asked := range passes.Each + 1 {
			n.gateway.Env.Send(node.Name, &wire.Inquiry{States: states})
			n.recognized = nil
			n.until("it answers", func() bool { return n.recognized != nil })
			if slices.Equal(n.recognized.Places, []int{0, 2}) != (asked < passes.Each) {
				t.Fatalf("after %d inquiries, %s knows %v", asked, node.Name, n.recognized.Places)
			}
		}
	}
}

func TestARetryOfASpendJustCertifiedIsNotRefusedForOverload(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 1)[0]
	n.Run(time.Second)
	n.replica(n.leader(0)).cfg.Strained = func() bool { return true }
	n.expectRefusal(wire.Overloaded)
	n.expect(wire.Bound, n.submit(bound.spend))
}
