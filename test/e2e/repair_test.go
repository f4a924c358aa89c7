package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/test/testnet"
)

// seatsRoster returns the roster that a certifier obeys.
func (n *network) seatsRoster() *roster.Roster {
	f, err := config.Load(n.Nodes("certifier-0")[0].Dir)
	n.must(err)
	return f.Roster
}

// awaitHomes waits until the replicas with index 1 run on a machine that will do, and every node is ready.
func (n *network) awaitHomes(what string, will func(machine string) bool) {
	n.t.Helper()
	n.Await(what, func() bool {
		r := n.seatsRoster()
		misplaced := func(replica roster.Node) bool { return replica.Index == 1 && !will(replica.On) }
		return len(r.Learners()) == 0 && !slices.ContainsFunc(r.Aggregators(), misplaced) &&
			n.Run("status", "--network", n.File(), "--require", "all", "--timeout", "2s").Code == exitDone
	})
}

// cutPower kills a machine's service, and every node that it runs.
func (n *network) cutPower(service *testnet.Node) {
	var pids []int
	files, _ := filepath.Glob(filepath.Join(service.Dir, "*", config.PIDFile))
	for _, file := range files {
		data, err := os.ReadFile(file)
		n.must(err)
		pid, err := strconv.Atoi(strings.TrimSpace(string(data)))
		n.must(err)
		pids = append(pids, pid)
	}
	service.Pause()
	for _, pid := range pids {
		n.must(syscall.Kill(pid, syscall.SIGKILL))
	}
	service.Kill()
}

func TestAMachineWithReplicasOfTwoShardsIsReplacedWithNoOperator(t *testing.T) {
	n := startArchived(t, "--shards", "2", "--spares", "2", "--repair-after", "10s")
	doomed, spare := n.Nodes("machine-spare-0")[0], n.Nodes("machine-spare-1")[0]
	n.must(os.Rename(filepath.Join(n.Folder(), "operator"), n.Path("offline")))
	check := n.load(200)

	// The first repair gathers the two replicas on one machine, as no other is up.
	spare.Stop()
	testnet.Kill(n.Nodes("aggregator-0-1")[0], n.Nodes("aggregator-1-1")[0])
	n.awaitHomes("the only spare to take both places", func(machine string) bool { return machine == "spare-0" })

	n.cutPower(doomed)
	n.Await("status to say that no spare is left", func() bool {
		return strings.Count(n.Run("status", "--network", n.File(), "--json").Stdout, `"repair_blocked"`) == 2
	})
	spare.Start()
	n.awaitHomes("the other spare to take both places", func(machine string) bool { return machine == "spare-1" })

	doomed.Start()
	n.Await("the old machine to set its replicas aside", func() bool {
		retired, _ := filepath.Glob(filepath.Join(doomed.Dir, "retired", "aggregator-*"))
		return len(retired) == 2
	})
	// Each shard now needs its new replica.
	for shard := range 2 {
		n.Nodes(fmt.Sprintf("aggregator-%d-2", shard))[0].Stop()
	}
	round := n.client("status").number("round")
	n.Await("three more rounds", func() bool { return n.client("status").number("round") > round+3 })
	t.Logf("outcomes: %v", check().Outcomes) // a busy machine may refuse some: see TestARepairOfTwoShardsRefusesNoSpend
}
