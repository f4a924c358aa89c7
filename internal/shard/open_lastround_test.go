package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/test/known"
)

// The leader of a shard that has been away knows of the later rounds before it has applied them.
func TestOpenAShardThatIsCatchingUpCallsNoDeadSpendTooLate(t *testing.T) {
	n := newNetwork(t, 3)
	n.certify(2, 1)
	spend := chaintest.Sign(n.Network.ID, chaintest.P256Key("phone"), hashOf("voucher"), hashOf("shop"), n.round+20)
	shard := n.cut.Owner(spend.StateID()[0]).Shard
	inShard := func(name string) bool {
		node, _ := n.Roster.Node(name)
		return node.Role == roster.Aggregator && node.Shard == shard
	}
	n.Hook = func(p *simloop.Packet) { p.Drop = inShard(p.From.Name) != inShard(p.To.Name) }
	n.until("its last round is long past", func() bool { return n.round >= spend.LastRound+15 })
	n.Hook = nil
	for _, node := range n.Roster.Replicas(shard) {
		n.slowJobs[node.Name].each = 30 * time.Millisecond
	}
	first := len(n.requests)
	for range 200 {
		if leader := n.leader(shard); leader != "" {
			n.gateway.Env.Send(leader, &wire.Submit{Tags: []uint64{uint64(len(n.requests))}, Bulk: wire.Bulk{Data: spend.Append(nil)}})
			n.requests = append(n.requests, &request{id: spend.StateID()})
		}
		n.Run(50 * time.Millisecond)
	}
	late := 0
	for _, q := range n.requests[first:] {
		if q.reason == wire.TooLate {
			late++
		}
	}
	known.Check(t, late == 0, "%d tries were refused as too late, long after their last round", late)
}
