package shard

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

func TestARetryOfAPendingSpendPassesAClosedDoor(t *testing.T) {
	n := newNetwork(t, 1)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	spends := n.fresh(5)
	n.await("they are accepted", n.submit(spends...), accepted)
	n.replica(n.leader(0)).cfg.Strained = func() bool { return true }
	n.expectRefusal(wire.Overloaded)
	retries := n.submit(spends...)
	n.Run(100 * time.Millisecond)
	n.Hook = nil
	n.expect(wire.Bound, retries)
}

func TestForgeriesAndReplaysUseUpNoneOfTheRate(t *testing.T) {
	n := newNetwork(t, 1)
	n.limitRate(100)
	replayed := n.certify(1, 1)[0].spend
	n.Run(2 * time.Second)
	forged := replayed
	forged[proof.SpendSize-1] ^= 1
	for range 10 {
		n.expect(wire.Bound, n.submit(slices.Repeat([]proof.Spend{replayed}, 40)...))
		for _, q := range n.expect(wire.Refused, n.submit(slices.Repeat([]proof.Spend{forged}, 40)...)) {
			if q.reason != wire.Invalid {
				t.Fatalf("refused for reason %d", q.reason)
			}
		}
	}
	n.certify(1, 40)
}

func TestSpendsThatWaitToBeScreenedAreBoundedInNumber(t *testing.T) {
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.Run(2 * time.Second) // so that the rate has been saved up
	n.slowJobs[n.leader(0)].each = time.Minute
	flood := n.submit(slices.Repeat(n.fresh(1), flow.MaxArrivals+2*wire.MaxEntrySpends)...)
	n.Run(50 * time.Millisecond)
	if waiting := len(flood) - count(flood, wire.Refused); waiting < flow.MaxArrivals*9/10 || waiting > flow.MaxArrivals {
		t.Fatalf("%d wait", waiting)
	}
}

func TestUnansweredSpendsAreBoundedByTheMemoryThatIsSpare(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	n.memoryCap = 4 << 20
	n.Node(n.leader(0)).Restart()
	n.until("it takes spends", n.open)
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	l := n.replica(n.leader(0)).ledger
	if l.Room() > 35*1500 {
		t.Fatalf("the spends would not overfill a room of %d", l.Room())
	}
	for range 40 {
		n.submit(n.fresh(1500)...)
		n.Run(20 * time.Millisecond)
	}
	if backlog := l.Weigh(l.Tail()); backlog < l.Room()*8/10 || backlog > l.Room()+1500 {
		t.Fatalf("it holds %d, with room for %d", backlog, l.Room())
	}
	built := 0
	for range 50 {
		n.Run(100 * time.Millisecond)
		leaves := 0
		for _, o := range l.Overlays() {
			leaves += len(o.Leaves())
		}
		built = max(built, leaves)
	}
	if built == 0 || built > l.Room()/2 {
		t.Fatalf("its overlays held %d, with room for %d", built, l.Room()/2)
	}
}

func TestFollowersKnowOfAFloodOnlyWhileSpendsAreRefused(t *testing.T) {
	n := newNetwork(t, 1)
	n.limitRate(20)
	want := func(flooded bool) {
		t.Helper()
		for _, node := range n.Roster.Replicas(0) {
			if r := n.replica(node.Name); r.gauges.Flooded(r.env.Elapsed()) != flooded {
				t.Fatalf("%s: flooded is not %v", node.Name, flooded)
			}
		}
	}
	n.Run(2 * time.Second)
	want(false)
	n.submit(n.fresh(1000)...)
	n.Run(2 * flow.PulseEvery)
	want(true)
	n.Run(2 * time.Second)
	want(false)
}

// A flood takes readers from lookups, which are all that a paused network can still serve.
func TestAPauseIsNoFlood(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(3, 40)
	n.submit(n.fresh(40)...)
	n.Isolate("certifier-0", "certifier-1", "certifier-2")
	n.Run(4 * time.Second)
	n.expect(wire.Refused, n.submit(n.fresh(1)...))
	n.Run(2 * flow.PulseEvery)
	for _, node := range n.Roster.Replicas(0) {
		if r := n.replica(node.Name); r.gauges.Flooded(r.env.Elapsed()) {
			t.Errorf("%s counts the shard as flooded", node.Name)
		}
	}
}

func TestALeaderThatIsYieldingRefusesNothing(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	leader := n.replica(n.leader(0))
	leader.cfg.Strained = func() bool { return true }
	n.expectRefusal(wire.Overloaded)
	n.Hook = func(p *simloop.Packet) { // so that it goes on yielding
		signal, ok := p.Message.(*shardlog.Signal)
		p.Drop = ok && signal.Type == raftpb.MsgTimeoutNow
	}
	leader.log.Yield(1, 2)
	sent := n.submit(n.fresh(5)...)
	n.Run(100 * time.Millisecond)
	if again := count(sent, wire.Again); again != len(sent) {
		t.Fatalf("%d of %d spends were left to its successor", again, len(sent))
	}
}
