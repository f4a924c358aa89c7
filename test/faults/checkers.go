package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/test/testnet"
)

// checkerScenarios join the deck with --checkers. Most first lose two whole seats, so that
// no spend is certified unless each of the other five stands in for its failed checker.
var checkerScenarios = map[string]scenario{
	"checkers-killed":  func(e *episode) { e.failCheckers(func(nodes []*node) { testnet.Kill(nodes...) }) },
	"checkers-paused":  func(e *episode) { e.failCheckers(pauseAll) },
	"checkers-slow":    func(e *episode) { e.failCheckers(setting("checker.slow", fault{Duration: "30s"})) },
	"checkers-silent":  func(e *episode) { e.failCheckers(setting("checker.silent", fault{})) },
	"checkers-garbage": func(e *episode) { e.failCheckers(setting("checker.garbage", fault{})) },

	"checkers-upgraded":         upgradeCheckers,
	"checker-exchanged":         exchangeChecker,
	"checker-planted":           plantChecker,
	"checkers-of-three-seats":   loseThreeSeatsCheckers,
	"checkers-shown-a-bad-leaf": showCheckersABadLeaf,
}

func withCheckerScenarios(deck map[string]scenario) map[string]scenario {
	deck = maps.Clone(deck)
	maps.Copy(deck, checkerScenarios)
	return deck
}

func pauseAll(nodes []*node) {
	for _, n := range nodes {
		n.Pause()
	}
}

func setting(control string, f fault) func([]*node) {
	return func(nodes []*node) { set(nodes, control, f) }
}

func seatOf(certifier *node) string { return strings.TrimPrefix(certifier.Name, "certifier-") }

func (e *episode) checkersOf(certifiers ...*node) (checkers []*node) {
	for _, c := range certifiers {
		checkers = append(checkers, e.Nodes(fmt.Sprintf("checker-%s-", seatOf(c)))...)
	}
	return checkers
}

// busyChecker waits for one of a seat's checkers to have shards.
func (e *episode) busyChecker(certifier *node) *node {
	var busy []*node
	e.Await("a checker of "+certifier.Name+" to have shards", func() bool {
		busy = slices.DeleteFunc(e.checkersOf(certifier), func(n *node) bool { return n.Metric("keelstone_checker_shards") == 0 })
		return len(busy) > 0
	})
	return busy[0]
}

// loseTwoSeats kills two certifiers with their checkers, and returns the other five.
func (e *episode) loseTwoSeats() []*node {
	seats := e.pick(7, e.Nodes("certifier"))
	e.logf("killing the seats of %s", names(seats[:2]))
	testnet.Kill(append(e.checkersOf(seats[:2]...), seats[:2]...)...)
	return seats[2:]
}

func (e *episode) failCheckers(fail func([]*node)) {
	var victims []*node
	for _, certifier := range e.loseTwoSeats()[:3] {
		victims = append(victims, e.busyChecker(certifier))
	}
	e.logf("%s", names(victims))
	fail(victims)
	e.progress()
}

func upgradeCheckers(e *episode) {
	for _, n := range e.checkersOf(e.loseTwoSeats()[:2]...) {
		n.Stop()
		e.linger(time.Second)
		e.restart(n)
	}
	e.progress()
}

func (e *episode) addChecker(certifier *node) (added *node) {
	e.change(1, func(joined []*node) { added = joined[0] }, "checker", "add", "--seat", seatOf(certifier))
	return added
}

func (e *episode) removeChecker(n *node) {
	n.MayDie()
	e.MustRun("checker", "remove", "--dir", e.Folder(), "--node", n.Name)
	e.Forget(n)
}

// approveCheckers is what a seat's operator does.
func (e *episode) approveCheckers(certifier *node, checkers ...*node) {
	args := []string{"checker", "approve", certifier.Dir}
	for _, n := range checkers {
		args = append(args, n.Dir)
	}
	e.MustRun(args...)
}

func exchangeChecker(e *episode) {
	certifier := e.loseTwoSeats()[0]
	old, added := e.busyChecker(certifier), e.addChecker(certifier)
	e.approveCheckers(certifier, added)
	e.AwaitReady(added)
	e.removeChecker(old)
	e.progress()
}

// loseThreeSeatsCheckers leaves seven voters and four seats that check.
func loseThreeSeatsCheckers(e *episode) {
	e.mayExpire(false)
	testnet.Kill(e.checkersOf(e.pick(3, e.Nodes("certifier"))...)...)
	e.requireNoAttesting()
}

// requireNoAttesting needs new spends to be refused. No replica is ready during
// an election either, so the probed shard's leader must also say why.
func (e *episode) requireNoAttesting() {
	e.Await("every replica to see that it has no quorum", func() bool {
		return slices.ContainsFunc(e.Replicas(0), lacksQuorum) && !slices.ContainsFunc(e.Nodes("aggregator"), (*node).Ready)
	})
	e.probes.refused(client.NoQuorum)
}

func lacksQuorum(replica *node) bool {
	return replica.Metric("keelstone_aggregator_refusing") == float64(wire.NoQuorum)
}

// plantChecker has the network's operator try to fill a fifth seat, whose own checkers
// are down, with one that holds a key of its own. No spend may be taken.
func plantChecker(e *episode) {
	certifier := e.loseTwoSeats()[0]
	own, planted := e.checkersOf(certifier), e.addChecker(certifier)
	e.MustRun("keygen", "--out", filepath.Join(planted.Dir, "attest.key"))
	e.mayExpire(false)
	testnet.Kill(own...)
	e.requireNoAttesting()
	if planted.Ready() || planted.Metric("keelstone_certifier_spends_checked_total") > 0 {
		e.Fatalf("%s is at work, and its seat never approved it", planted.Name)
	}
	e.removeChecker(planted)
}

// showCheckersABadLeaf has a leader lie with two seats on its side. The other seats' checkers must object.
func showCheckersABadLeaf(e *episode) {
	objections := func() (sum float64) {
		for _, n := range e.Nodes("checker") {
			sum += n.Metric("keelstone_certifier_bad_slices_total")
		}
		return sum
	}
	before := objections()
	e.lieInSlices(e.anyShard(), "slice.unsigned")
	e.Await("a checker to refuse the slice", func() bool { return objections() > before })
}
