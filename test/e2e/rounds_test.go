package e2e

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/testnet"
)

func TestAFailedAttemptWithTwoSpeculativeRoundsLosesAndDuplicatesNothing(t *testing.T) {
	const rate = 200
	n := start(t)
	check := n.load(rate)
	n.awaitRounds(2)
	if requeued := n.FailSpeculating(); requeued <= 2*rate {
		t.Errorf("%d spends were re-queued, which is not three rounds' worth", requeued)
	}
	n.awaitRounds(2)
	if report := check(); len(report.Missed) > 0 || !report.RootRebuilt {
		t.Errorf("%v\nmissed deadlines: %v", report, report.Missed)
	}
}

func TestALeaderKilledBetweenCertificateAndCommitComesBackOnThatRoot(t *testing.T) {
	for _, point := range []string{"sequencer.kill.certified", "kill.before-round-stored", "kill.before-commit"} {
		t.Run(point, func(t *testing.T) {
			// With no other replica to lead or to copy from, it must get there by itself.
			n := start(t, "--replicas", "1")
			check := n.load(200)
			n.awaitRounds(2)
			leader := n.KillLeaderAt(0, point, nil)
			died, known := time.Now(), n.client("status")
			leader.Start()
			n.AwaitReady(leader)
			n.awaitRounds(3)
			n.client("audit", "--from", "0", "--to", known.text("round")).is("to_root", known.text("root"), "inserted", known.number("leaves"))
			// Here nobody else has seen the certificate, so its date shows that the round was not built anew.
			if next := known.number("round") + 1; point == "sequencer.kill.certified" && n.closedAt(next).After(died) {
				t.Errorf("round %d was certified before the crash, and is now dated after it", next)
			}
			if repairs := leader.Metric("keelstone_aggregator_repairs_total"); repairs != 0 {
				t.Errorf("it missed a certified root %v times", repairs)
			}
			if report := check(); len(report.Missed) > 0 || !report.RootRebuilt {
				t.Errorf("%v\nmissed deadlines: %v", report, report.Missed)
			}
		})
	}
}

func (n *network) closedAt(round uint64) time.Time {
	c, err := client.New(n.public(), client.Options{})
	if err != nil {
		n.t.Fatal(err)
	}
	defer c.Close()
	checkpoint, err := c.Round(n.t.Context(), round)
	if err != nil {
		n.t.Fatal(err)
	}
	return time.UnixMilli(checkpoint.Time)
}

// awaitRounds waits for so many more rounds to be certified.
func (n *network) awaitRounds(more uint64) {
	n.t.Helper()
	goal := n.client("status").number("round") + more
	n.Await("more rounds", func() bool { return n.Nodes("certifier")[6].Round() >= goal })
}

func TestTwoCertifiersDownChangeNothingAndThreePauseRounds(t *testing.T) {
	n := start(t)
	certifiers := n.Nodes("certifier")
	testnet.Kill(certifiers[0], certifiers[3])
	spent := n.spend(exitDone, "first", "bob").is("outcome", "certified")

	certifiers[5].Kill()
	leader := n.Leader(0)
	n.Await("the leader to refuse spends", func() bool { return leader.Metric("keelstone_aggregator_refusing") != 0 })
	paused := n.client("status")
	refused := n.spend(exitRefused, "second", "bob", "--timeout", "4s").is("outcome", "refused", "payload", nil, "round", nil)
	if !strings.HasPrefix(refused.text("reason"), "no quorum") {
		t.Errorf("the reason is %q", refused.text("reason"))
	}
	bench := func(flags ...string) answer {
		return n.parse(exitDone, n.Run(append([]string{"bench", "--json", "--network", n.File(), "--rate", "10", "--duration", "1s", "--timeout", "4s"}, flags...)...)).
			is("certified", 0, "wrong", 0, "p50_ms", nil, "p99_ms", nil, "max_ms", nil)
	}
	bench("--seed", "3997728506").is("offered", 14, "unknown", 0) // four rivals, and no retry
	// A spend is unknown if the client is still sending it a second time.
	drawn := bench()
	if retries, _ := drawn.keys["retries"].(map[string]any); drawn.number("unknown") > (answer{t, retries}).number("offered") {
		t.Errorf("spends that were sent once are unknown: %v", drawn.keys)
	}
	n.spend(exitDone, "first", "bob").is("round", spent.number("round"))
	n.Await("status to show the three", func() bool {
		down := 0
		for _, node := range n.client("status").is("round", paused.number("round"), "root", paused.text("root")).list("nodes") {
			if node.keys["up"] == false {
				down++
			}
		}
		return down == 3
	})

	certifiers[0].Start()
	n.spend(exitDone, "second", "carol").is("outcome", "certified", "payload", hash("carol"))
	n.client("status").is("leaves", 2)
}
