package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// narrowPairs gives the bulk from a shard's replicas to some certifiers a queue
// each, at so many bytes a second.
func (n *network) narrowPairs(rate int, seatsByShard map[uint16][]int) {
	queues := map[[2]string]*time.Duration{}
	for shard, seats := range seatsByShard {
		for _, node := range n.Roster.Replicas(shard) {
			for _, seat := range seats {
				queues[[2]string{node.Name, roster.CertifierName(seat)}] = new(time.Duration)
			}
		}
	}
	n.Hook = func(p *simloop.Packet) { n.enqueue(p, queues[[2]string{p.From.Name, p.To.Name}], rate) }
}

// floodBoth offers each of two shards a rate of spends for some seconds.
func (n *network) floodBoth(rate, seconds int) (flooded []*request) {
	const every = 20 * time.Millisecond
	for end := n.Elapsed() + time.Duration(seconds)*time.Second; n.Elapsed() < end; n.Run(every) {
		flooded = append(flooded, n.offer(n.fresh(2*rate/int(time.Second/every))...)...)
	}
	n.await("all are answered", flooded, answered)
	return flooded
}

// Only three certifiers get both shards' slices in time. A narrow link carries about 1,000 spends a second.
func TestShardsThatLeaveDifferentCertifiersBehindWaitForNone(t *testing.T) {
	t.Parallel()
	const seconds = 8
	n := newNetwork(t, 2)
	n.narrowPairs(500_000, map[uint16][]int{0: {0, 1}, 1: {2, 3}})
	began := n.Elapsed()
	n.expect(wire.Bound, n.floodBoth(4000, seconds))
	if took := n.Elapsed() - began; took > (seconds+1)*time.Second+100*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestTwoSlowCertifiersHoldUpNoShard(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.narrowPairs(100_000, map[uint16][]int{0: {0, 1}, 1: {0, 1}})
	flooded, worst := n.flood(2500, 10)
	n.expect(wire.Bound, flooded)
	if worst > 1100*time.Millisecond {
		t.Errorf("a spend waited %v", worst)
	}
}

// The five that are left are all needed, and one of them is slow.
func TestTwoCertifiersThatDieInAnOverloadAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	const seconds = 20
	n := newNetwork(t, 2)
	n.narrowPairs(500_000, map[uint16][]int{0: {0}, 1: {0}})
	n.After(3*time.Second, func() {
		n.Node(roster.CertifierName(5)).Kill()
		n.Node(roster.CertifierName(6)).Kill()
	})
	flooded := n.floodBoth(2000, seconds)
	bound, refused := count(flooded, wire.Bound), count(flooded, wire.Refused)
	t.Log(bound, "certified")
	if bound+refused != len(flooded) || bound < seconds*2*1000*3/4 {
		t.Errorf("want the links' worth certified, and all the rest refused; %d expired", count(flooded, wire.Expired))
	}
}
