package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

func (n *network) split(code int, flags ...string) answer {
	n.t.Helper()
	return n.ask(code, append([]string{"split", "--dir", n.Folder()}, flags...)...)
}

func (n *network) refusesToSplit(why string, flags ...string) {
	n.t.Helper()
	if refusal := n.split(exitError, flags...).text("error"); !strings.Contains(refusal, why) {
		n.t.Errorf("split %v: %q does not say %q", flags, refusal, why)
	}
}

// awaitQueue waits for status to list these shards, as in "[2 3]", or "<nil>" for none.
func (n *network) awaitQueue(shards string) {
	n.t.Helper()
	n.Await("the queue "+shards, func() bool { return n.client("status").text("queued_shards") == shards })
}

func (n *network) certifiedAll(report *promises.Report) {
	n.t.Helper()
	if report.Spends == 0 || report.Outcomes["certified"] != report.Spends {
		n.t.Errorf("the outcomes of %d spends are %v", report.Spends, report.Outcomes)
	}
	for _, wait := range n.ReadWaits(n.Path("history.jsonl")) {
		if wait.Took > 2500*time.Millisecond {
			n.t.Fatalf("a spend waited for %v %s", wait.Took, wait.Ended)
		}
	}
}

func TestOneCommandTakesFourShardsToEightUnderLoad(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startWith(t, "--shards", "4", "--leaves", "20000", "--sites", "a,b,c,d")
		check := n.load(100)
		n.change("split", "--to", "8").is("shards", 8)
		n.split(exitDone, "--to", "8").is("shards", 8)
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 2)
		n.certifiedAll(check())
	})
}

func TestQueuedSplitsGoOnWithoutTheKeyThroughAMoveAndAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t, "--shards", "2", "--leaves", "5000", "--round", "250ms")
		n.spend(exitDone, "before", "bob")
		n.refusesToSplit("go to 4 shards first", "--to", "5")
		n.split(exitDone, "--to", "4", "--no-wait").is("shards", 2, "queued_shards", []int{2, 3})
		n.Adopt()
		testnet.Kill(n.Replicas(2)...)
		n.AwaitReady(n.Replicas(3)...)
		time.Sleep(5 * time.Second)
		status := n.Run("status", "--network", n.File()).Stdout
		for _, says := range []string{"2 to go: making shard 2, then shard 3", "ready (waits for its turn, while shard 0 splits)"} {
			if !strings.Contains(status, says) {
				t.Errorf("status does not say %q:\n%s", says, status)
			}
		}
		n.refusesToSplit("an earlier split is not finished", "--to", "3")

		for _, replica := range []*testnet.Node{n.Replicas(1)[2], n.Replicas(3)[1]} {
			replica.Kill()
			n.change("move", "--node", replica.Name)
		}
		testnet.Kill(slices.DeleteFunc(n.Nodes(""), func(node *testnet.Node) bool { return !node.Running() })...)
		for _, node := range n.Nodes("") {
			node.Start()
		}
		n.AwaitReady(n.Nodes("")...)
		n.awaitQueue("<nil>")
		n.spend(exitConflict, "before", "carol").is("payload", hash("bob"))
		n.refusesToSplit("never merged", "--to", "3")
		n.refusesToSplit("cannot be undone", "--cancel")
	})
}

func TestASplitThatIsCalledOffGivesUpItsTurnAndItsReplicas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t, "--shards", "3", "--round", "250ms")
		check := n.load(50)
		n.split(exitDone, "--to", "6", "--no-wait")
		n.Adopt()
		testnet.Kill(n.Replicas(3)...)
		running := n.Replicas(4) // one of them is a candidate to sequence
		n.AwaitReady(running...)
		for _, replica := range running {
			replica.MayDie()
		}
		n.split(exitDone, "--cancel", "--shard", "1").is("cancelled_shards", []int{4})
		for _, replica := range running {
			n.Forget(replica)
		}
		n.awaitQueue("[3 5]")
		n.split(exitDone, "--cancel", "--shard", "0").is("cancelled_shards", []int{3})
		for _, replica := range n.Replicas(3) {
			n.Forget(replica)
		}
		n.awaitQueue("<nil>")
		n.change("split", "--shard", "0").is("shard", 6)
		n.certifiedAll(check())
	})
}
