package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

const spendsChecked = "keelstone_certifier_spends_checked_total"

// awaitDetail waits until status says this of a node.
func (n *network) awaitDetail(name, want string) {
	n.t.Helper()
	n.Await(fmt.Sprintf("status to say that %s %s", name, want), func() bool {
		for _, node := range n.client("status").list("nodes") {
			if node.text("name") == name {
				return strings.Contains(node.text("detail"), want)
			}
		}
		return false
	})
}

func (n *network) named(name string) *testnet.Node { return n.Nodes(name)[0] }

func TestCheckersDoTheCheckingAndCoverForEachOther(t *testing.T) {
	n := start(t, "--checkers", "2", "--shards", "2", "--replicas", "1", "--round", "250ms")
	check := n.load(100)
	n.awaitDetail("checker-0-1", "checks shards 1")

	testnet.Kill(append(n.Nodes("checker-6-"), n.named("certifier-5"))...)
	testnet.Kill(n.named("checker-0-0"), n.named("checker-1-1"))
	n.awaitDetail("checker-0-1", "checks shards 0-1")
	leaves := n.client("status").number("leaves")
	n.Await("five seats to certify more", func() bool { return n.client("status").number("leaves") > leaves+100 })
	n.named("checker-0-0").Start()
	n.awaitDetail("checker-0-0", "checks shards 0")
	check()

	for _, voter := range n.Nodes("certifier-") {
		if checked := voter.Metric(spendsChecked); checked != 0 {
			t.Errorf("%s checked %v spends itself", voter.Name, checked)
		}
	}
	if n.named("checker-0-1").Metric(spendsChecked) == 0 {
		t.Error("a checker's metrics show no work")
	}
	if stored, err := os.ReadDir(n.named("checker-0-1").Data()); err != nil || len(stored) != 4 || !strings.HasPrefix(stored[0].Name(), "format.") ||
		stored[1].Name() != "newest" || !strings.HasPrefix(stored[2].Name(), "owner.checker-0-1.") || stored[3].Name() != "stash" {
		t.Errorf("a checker stored %v (%v)", stored, err)
	}
}

func TestOnlyASeatsOwnOperatorPutsACheckerToWork(t *testing.T) {
	n := start(t, "--replicas", "1", "--round", "250ms")
	testnet.Kill(n.named("certifier-5"), n.named("certifier-6")) // so that seat 0 is needed
	n.change("checker", "add", "--seat", "0").is("name", "checker-0-0").has("folder")
	n.Adopt()
	voter, checker := n.named("certifier-0"), n.named("checker-0-0")

	// The network's operator writes both folders, and has every key but the seat's.
	planted := n.ask(exitDone, "keygen", "--out", filepath.Join(checker.Dir, "attest.key")).text("public_key")
	list := filepath.Join(voter.Dir, "checkers.json")
	forged := fmt.Sprintf(`{"version":1,"checkers":{"checker-0-0":%q},"signature":%q}`, planted, strings.Repeat("0", 128))
	if err := os.WriteFile(list, []byte(forged), 0o644); err != nil {
		t.Fatal(err)
	}
	n.awaitDetail(checker.Name, "checker approve")
	n.spend(exitDone, "unapproved", "bob")
	if checker.Ready() || checker.Metric(spendsChecked) > 0 {
		t.Fatal("a checker works that its seat has not approved")
	}
	n.ask(exitError, "checker", "approve", voter.Dir, checker.Dir) // it would sign the planted list
	n.ask(exitError, "checker", "approve", n.named("certifier-1").Dir, checker.Dir)
	if err := os.Remove(list); err != nil {
		t.Fatal(err)
	}

	approved := n.ask(exitDone, "checker", "approve", voter.Dir, checker.Dir).text("approved")
	if strings.Contains(approved, planted) {
		t.Error("the key that came with the folder was approved")
	}
	n.awaitDetail(checker.Name, "checks shards 0")
	spent := 0
	awaitWork := func(node *testnet.Node) {
		before := node.Metric(spendsChecked)
		n.Await(node.Name+" to check a spend", func() bool {
			spent++
			return n.startSpend(spent, "bob").Wait().Code == exitDone && node.Metric(spendsChecked) > before
		})
	}
	awaitWork(checker)

	checker.Kill()
	n.Await("spends to be refused", func() bool { return !n.Replicas(0)[0].Ready() })
	n.spend(exitRefused, "with four seats", "bob", "--timeout", "3s")
	checker.Start()
	awaitWork(checker)

	n.ask(exitDone, "checker", "withdraw", voter.Dir, "--node", checker.Name)
	n.awaitDetail(checker.Name, "checker approve")
	awaitWork(voter)

	checker.MayDie()
	n.change("checker", "remove", "--node", checker.Name).is("removed", checker.Name)
	checker.AwaitExit()
	awaitWork(voter)
	n.change("checker", "add", "--seat", "0").is("name", "checker-0-1")
}
