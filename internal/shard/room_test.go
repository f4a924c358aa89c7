package shard

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// shortages are the ways in which a replica runs out of room. Each takes whether it has.
var shortages = map[string]func(n *network, name string, short bool){
	"disk": func(n *network, name string, short bool) {
		if n.Node(name).Disk.SetFull(false); short {
			n.Node(name).Disk.SetFree(200 << 20)
		}
	},
	"memory": func(n *network, name string, short bool) {
		n.replica(name).cfg.Strained = func() bool { return short }
	},
}

// staysFull checks that one leader refuses spends as full for a while, and that rounds go on.
func (n *network) staysFull() {
	n.t.Helper()
	leader, round := n.leader(0), n.round
	for range 15 {
		n.expectRefusal(wire.Full)
		n.Run(n.Network.RoundLength)
	}
	if n.leader(0) != leader || n.round < round+14 {
		n.t.Fatalf("the lead went from %s to %q, and the rounds from %d to %d", leader, n.leader(0), round, n.round)
	}
}

func TestAShardIsFullUnlessAMajorityHasRoom(t *testing.T) {
	for resource, set := range shortages {
		t.Run(resource, func(t *testing.T) {
			n := newNetwork(t, 1)
			bound, followers := n.certify(1, 20), roster.Except(n.Roster.Replicas(0), n.leader(0))
			set(n, followers[0].Name, true)
			n.Run(12 * time.Second)
			n.certify(2, 5)

			set(n, followers[1].Name, true)
			n.Run(12 * time.Second)
			n.staysFull()
			n.proves(followers[0].Name, bound)

			set(n, followers[1].Name, false)
			n.Run(2 * time.Second)
			n.certify(2, 5)

			n.Node(followers[1].Name).Kill() // so that the full one is needed
			n.Run(12 * time.Second)
			n.staysFull()
		})
	}
}

func TestAShardWhoseReplicasAllStayShortOfMemoryIsFull(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 20)
	for _, node := range n.Roster.Replicas(0) {
		shortages["memory"](n, node.Name, true)
	}
	n.expectRefusal(wire.Overloaded)
	n.Run(12 * time.Second)
	n.staysFull()
}

func TestALeaderTakesNoMoreWhileItsFollowersAreShortOfMemory(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 20)
	for _, node := range roster.Except(n.Roster.Replicas(0), n.leader(0)) {
		shortages["memory"](n, node.Name, true)
	}
	n.Run(time.Second)
	n.expectRefusal(wire.Overloaded)
}

// leavesOnDisk returns the space that a replica's leaves take.
func (n *network) leavesOnDisk(name string) (bytes int64) {
	files := n.Node(name).Disk
	for _, file := range files.Files() {
		if strings.HasPrefix(file, ledger.Dir) {
			bytes += sizeOfFile(files, file) - files.Punched(file)
		}
	}
	return bytes
}

func TestASplitGivesTheOldShardsDiskBack(t *testing.T) {
	n := newNetwork(t, 1)
	bound, name := n.certify(10, 300), n.follower(0)
	before := n.leavesOnDisk(name)
	n.startSplit()
	n.until("the space is given back", func() bool { return n.leavesOnDisk(name) < before*2/3 })
	n.Node(name).Restart()
	n.proves(name, bound)
}

func TestASplitWaitsUntilMostNewReplicasHaveRoom(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 30)
	children := n.startSplit()
	for _, node := range children[1:] {
		shortages["disk"](n, node.Name, true)
	}
	n.certify(20, 10)
	if len(n.cut) != 1 {
		t.Fatal("full replicas were given the range")
	}
	shortages["disk"](n, children[1].Name, false)
	n.until("both shards take spends", func() bool { return len(n.cut) == 2 && n.open() })
	n.certify(2, 30)
}

// As when both shards share the disks, which only the split's end can free.
func TestAFullShardSplitsOntoFullReplicas(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 30)
	for _, node := range append(n.startSplit(), n.Roster.Replicas(0)...) {
		shortages["disk"](n, node.Name, true)
	}
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
}

func TestAReplicaThatIsShortOfDiskGivesBackWhatAnEarlierSplitFreed(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(10, 300)
	name := n.follower(0)
	before, node := n.leavesOnDisk(name), n.Node(name)
	n.startSplit()
	n.until("the range is dropped", func() bool {
		_, held := n.replica(name).ledger.Store().Round(splitAt)
		return !held
	})
	node.Restart()
	n.certify(5, 1)
	if n.leavesOnDisk(name) < before*2/3 {
		t.Fatal("the restart came too late")
	}
	shortages["disk"](n, name, true)
	n.until("the space is given back", func() bool { return n.leavesOnDisk(name) < before*2/3 })
}

func TestASplitGoesOnWaitingWhenOnlyTheOldLeaderIsFull(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 30)
	for _, node := range n.startSplit() {
		shortages["disk"](n, node.Name, true)
	}
	n.certify(20, 10)
	shortages["disk"](n, n.leader(0), true)
	n.Run(12 * time.Second)
	if len(n.cut) != 1 {
		t.Fatal("full replicas were given the range of a shard that has room")
	}
	n.certify(2, 30)
	shortages["disk"](n, n.leader(0), true) // a second of the three
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
}
