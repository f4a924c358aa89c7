package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// change runs an operator's command, and starts the nodes whose folders it writes.
func (n *network) change(args ...string) answer {
	n.t.Helper()
	job := n.Go(append(args, "--dir", n.Folder(), "--json")...)
	n.t.Cleanup(func() {
		if n.t.Failed() {
			n.t.Logf("%s said:\n%s", args[0], job.Stderr.String())
		}
	})
	n.Await(args[0]+" to end", func() bool {
		done := job.Done()
		n.Adopt()
		return done
	})
	return n.parse(exitDone, job.Wait())
}

func (n *network) grow(shard, replicas int) {
	n.t.Helper()
	n.change("grow", "--shard", fmt.Sprint(shard), "--replicas", fmt.Sprint(replicas)).is("shard", shard, "replicas", replicas).has("folders")
}

func (n *network) refusesToGrow(why string, flags ...string) {
	n.t.Helper()
	refusal := n.ask(exitError, append([]string{"grow", "--dir", n.Folder()}, flags...)...).text("error")
	if !strings.Contains(refusal, why) {
		n.t.Errorf("grow %v: %q does not say %q", flags, refusal, why)
	}
}

// loseTwoOfShardZero kills the sequencer and a follower, and needs a further spend certified.
func (n *network) loseTwoOfShardZero() {
	sequencer := n.Leader(0)
	followers := slices.DeleteFunc(n.Replicas(0), func(r *testnet.Node) bool { return r == sequencer })
	testnet.Kill(sequencer, followers[0])
	n.spend(exitDone, "after two losses", "bob").is("outcome", "certified")
}

func TestShardZeroGrowsWhileItServesAndThenOutlastsTwoLosses(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t, "--leaves", "20000", "--round", "250ms")
		n.spend(exitDone, "before", "bob")
		n.refusesToGrow("no shard 1", "--shard", "1")
		n.refusesToGrow("cannot shrink", "--shard", "0", "--replicas", "1")
		n.Replicas(0)[2].Stop()
		n.refusesToGrow("bring them back", "--shard", "0")
		n.Replicas(0)[2].Start()
		n.AwaitReady(n.Replicas(0)...)

		n.grow(0, 5)
		n.grow(0, 5)                                                            // changes nothing
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 3) // the operator's, and the promotion
		if nodes := n.client("status").list("nodes"); len(nodes) != 7+5+1 {
			t.Errorf("status lists %d nodes", len(nodes))
		}
		n.loseTwoOfShardZero()
		n.spend(exitConflict, "before", "carol").is("payload", hash("bob"))
	})
}

func TestOnlyShardZeroHasTheSequencersReplicas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t, "--shards", "2", "--sequencer-replicas", "5", "--round", "250ms")
		n.change("split", "--shard", "0").is("shard", 2)
		if got := []int{len(n.Replicas(0)), len(n.Replicas(1)), len(n.Replicas(2))}; !slices.Equal(got, []int{5, 3, 3}) {
			t.Errorf("the shards have %v replicas", got)
		}
		n.Replicas(0)[4].MayDie()
		n.change("move", "--node", "aggregator-0-4")
		n.loseTwoOfShardZero()
	})
}

// Two of three replicas answer the command's survey, and then fall silent. They could be cut off, and still serving.
// For a learner the seats keep the same rule: see TestLearnersWaitForMostOfTheOldReplicas.
func TestNewcomersWaitForMostOfTheOldReplicas(t *testing.T) {
	command := []string{"move", "--node", "aggregator-0-1", "--at-once"}
	n := start(t, "--round", "250ms")
	n.AwaitReady(n.Replicas(0)...)
	crashing := n.Program
	crashing.Env = append(slices.Clone(n.Env), "KEELSTONE_CRASH_AT=adopted")
	if out := crashing.Run(append(command, "--dir", n.Folder())...); out.Code != 137 {
		t.Fatalf("it exited with %d: %s", out.Code, out.Stdout+out.Stderr)
	}
	away := n.Replicas(0)[:2]
	testnet.Kill(away...)
	if out := n.Run(append(command, "--dir", n.Folder(), "--timeout", "3s")...); out.Code != exitError || strings.Contains(out.Stdout, "wrote ") {
		t.Fatalf("with one old replica it exited with %d: %s", out.Code, out.Stdout+out.Stderr)
	}
	away[0].Start()
	n.change(command...)
	n.spend(exitDone, "after", "bob").is("outcome", "certified")
}
