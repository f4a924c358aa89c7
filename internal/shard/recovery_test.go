package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
)

func TestOneStallRefusesNothing(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{300 * time.Millisecond, time.Second} {
		n := newNetwork(t, 2)
		n.flood(4000, 3)
		until := n.Elapsed() + stall
		n.Hook = func(p *simloop.Packet) {
			if _, ok := p.Message.(*wire.SlicePart); ok && p.From.Name == n.leader(1) {
				p.Delay = max(until-n.Elapsed(), 0)
			}
		}
		flooded, _ := n.flood(4000, 6)
		if refused := count(flooded, wire.Refused); refused > 0 {
			t.Errorf("a stall of %v had %d of %d refused", stall, refused, len(flooded))
		}
	}
}

// The bunch is what clients save up during an outage. The leader has seen no load to compare it with.
func TestAStalledShardWithLittleToDoIsNotOverloaded(t *testing.T) {
	t.Parallel()
	for _, bunch := range []int{1, 1500} {
		n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
		until := n.Elapsed() + 3500*time.Millisecond
		n.Hook = func(p *simloop.Packet) {
			if _, ok := p.Message.(*wire.SlicePart); ok {
				p.Delay = max(until-n.Elapsed(), 0)
			}
		}
		all := n.offer(n.fresh(bunch)...)
		for range 50 {
			n.Run(100 * time.Millisecond)
			all = append(all, n.offer(n.fresh(10)...)...)
		}
		n.await("all are answered", all, answered)
		if count(all, wire.Bound) != len(all) {
			t.Errorf("after a bunch of %d, %d of %d were refused", bunch, count(all, wire.Refused), len(all))
		}
	}
}

func TestTheWholeLoadIsAdmittedOnceTheLinkHasRoom(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.narrowLinks(1, 4_500_000)
	n.flood(4000, 6)
	n.Hook = nil
	n.flood(4000, 10)
	flooded, _ := n.flood(4000, 2)
	n.expect(wire.Bound, flooded)
}

// The certifiers get its slices, so only the missed rounds can tell it.
func TestALeaderThatRoundsKeepLeavingOutYields(t *testing.T) {
	n := newNetwork(t, 2)
	leader := n.leader(1)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Offer, *wire.Relay:
			p.Drop = p.From.Name == leader
		}
	}
	sent := n.round
	n.submit(n.freshIn(1, 20)...)
	n.until("another replica leads", func() bool { return n.leader(1) != leader })
	if n.round > sent+3+1 {
		t.Fatalf("it led from round %d to round %d", sent, n.round)
	}
}

func TestCertifiersThatKnowOfNoRoundStillAnswerAPoll(t *testing.T) {
	n := newNetwork(t, 1)
	bound, follower := n.certify(2, 5), n.follower(0)
	n.Hook = func(p *simloop.Packet) {
		m, ok := p.Message.(*wire.Latest)
		if ok && slices.Contains([]string{"certifier-0", "certifier-1", "certifier-2"}, p.From.Name) {
			p.Message = &wire.Latest{ID: m.ID, Round: chain.Round{Block: chain.Block{Header: n.Genesis.Header}}}
		}
	}
	n.Node(follower).Kill()
	n.Node(follower).Restart()
	n.proves(follower, bound)
}
