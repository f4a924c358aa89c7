package testnet

import (
	"context"
	"time"

	"keelstone.example/keelstone/test/promises"
)

// clockSkew allows for how long a certifier's clock reading takes to reach the sequencer.
const clockSkew = 100 * time.Millisecond

// KillLeaderAt has a shard's leader die at a kill point, and returns it.
// prepare, if not nil, is whatever else must be done to a leader to take it there.
func (n *Network) KillLeaderAt(shard int, point string, prepare func(*Node)) *Node {
	n.T.Helper()
	return n.KillAt(n.Leader(shard), point, prepare)
}

// KillAt is KillLeaderAt for any node.
func (n *Network) KillAt(leader *Node, point string, prepare func(*Node)) *Node {
	n.T.Helper()
	leader.MayDie()
	leader.Set(point, Fault{})
	if prepare != nil {
		prepare(leader)
	}
	n.Await(leader.Name+" to die at "+point, func() bool { return !leader.Running() })
	return leader
}

// FailSpeculating fails an attempt on which two speculative rounds stand. It
// returns how many spends the shards' leaders then re-queued.
func (n *Network) FailSpeculating() int {
	n.T.Helper()
	requeued := func() (sum int) {
		for _, replica := range n.Nodes("aggregator") {
			sum += int(replica.Metric("keelstone_aggregator_requeued_total"))
		}
		return sum
	}
	before, sequencer := requeued(), n.Sequencer()
	sequencer.Set("sequencer.slow", Fault{Duration: "2.8s"})
	sequencer.AwaitFired("sequencer.slow")
	sequencer.Set("sequencer.fail", Fault{Times: 1})
	sequencer.AwaitFired("sequencer.fail")
	sequencer.Clear("sequencer.slow")
	failed := sequencer.Round()
	n.Await("rounds to follow the failed attempt", func() bool { return sequencer.Round() > failed+1 })
	return requeued() - before
}

// Check gives histories to the promise checker, which reads the network back,
// and fails the test if a promise is broken.
func (n *Network) Check(options promises.Options, histories ...string) *promises.Report {
	n.T.Helper()
	network, err := promises.LoadNetwork(n.File())
	if err != nil {
		n.T.Fatalf("%v", err)
	}
	options.ClockSkew = clockSkew
	checker, gateways := promises.New(network, options), promises.Dial(network, "")
	defer gateways.Close()
	if err := checker.ReadFiles(histories...); err != nil {
		n.T.Fatalf("%v", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*n.Patience)
	defer cancel()
	report, err := checker.Finish(ctx, gateways)
	if err != nil {
		n.T.Fatalf("the read-back failed: %v\n%v", err, report)
	}
	if !report.Clean() {
		n.T.Fatalf("%v", report)
	}
	return report
}
