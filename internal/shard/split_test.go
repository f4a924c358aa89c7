package shard

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const splitAt = 100

func (n *network) startSplit() (children []roster.Node) {
	children = n.Split(0, splitAt)
	for _, node := range children {
		n.addReplica(node.Name, nil)
	}
	return children
}

// splitAndLoseChild leaves the old shard with the only copies of the range that
// it gave away, and with logs that no longer reach back to the split.
func (n *network) splitAndLoseChild() (bound []*request, children []roster.Node) {
	bound, children = n.certify(5, 60), n.startSplit()
	n.until("the split is logged", func() bool {
		l := n.replica(n.leader(0)).ledger
		return slices.ContainsFunc(slices.Concat(l.Tail(), l.Proposed()), func(e *ledger.Entry) bool { return e.Split != nil })
	})
	for _, node := range children {
		n.Node(node.Name).Kill()
		files := n.Node(node.Name).Disk
		for _, name := range files.Files() {
			if strings.HasPrefix(name, ledger.Dir) && files.Remove(name) != nil {
				n.t.Fatalf("could not remove %s", name)
			}
		}
	}
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
	split := n.cut[0].Index
	for range 20 {
		kept := slices.DeleteFunc(n.freshIn(0, 60), func(s proof.Spend) bool { return s.StateID()[0] > n.cut[0].Last })
		n.expect(wire.Bound, n.offer(kept...))
	}
	n.until("the log is trimmed", func() bool { return n.replica(n.leader(0)).log.First() > split })
	return bound, children
}

// rebuild brings a replica back on an empty disk.
func (n *network) rebuild(name string) {
	n.t.Helper()
	n.Node(name).Kill()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
	n.until(name+" is ready", n.replica(name).Ready)
}

func (n *network) holdsCeded(name string) bool {
	return len(n.replica(name).ledger.Missing(ledger.Span(n.cut[1]))) == 0
}

func (n *network) untilCededIsDropped() {
	n.t.Helper()
	for _, node := range n.Roster.Replicas(0) {
		n.until(node.Name+" drops the range", func() bool { return len(n.cut) == 2 && !n.holdsCeded(node.Name) })
	}
}

func TestACededRangeSurvivesRebuildingEachOldReplicaInTurn(t *testing.T) {
	n := newNetwork(t, 1)
	bound, children := n.splitAndLoseChild()
	for _, node := range n.Roster.Replicas(0) {
		n.rebuild(node.Name)
		if !n.holdsCeded(node.Name) {
			t.Fatalf("%s is ready without the range", node.Name)
		}
	}
	for _, node := range children {
		n.Node(node.Name).Restart()
	}
	for _, node := range children {
		n.proves(node.Name, bound)
	}
	n.untilCededIsDropped()
}

func TestASplitWaitsUntilMostNewReplicasKeepUp(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(2, 60)
	reporting, stuck := false, map[string]bool{}
	n.Hook = func(p *simloop.Packet) {
		_, page := p.Message.(*wire.Leaves)
		_, progress := p.Message.(*wire.SplitProgress)
		p.Drop = page && stuck[p.To.Name] || progress && !reporting
	}
	children := n.startSplit()
	for _, node := range children[:2] {
		n.until(node.Name+" is loaded", func() bool { return n.replica(node.Name).ledger.Loaded() })
		stuck[node.Name] = true
	}
	n.certify(2+int(rounds.MaxLag(n.Network)), 60)
	reporting = true
	n.Run(5 * time.Second)
	if len(n.cut) != 1 {
		t.Fatal("the shard was split with one of three new replicas keeping up")
	}
	delete(stuck, children[0].Name)
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
}

// No tree is loaded from a ceded range, so nothing else would notice.
func TestAWrongCopyOfACededRangeIsFetchedAgain(t *testing.T) {
	n := newNetwork(t, 1)
	n.splitAndLoseChild()
	n.copyPastAWrongPage(n.rebuild)
}

// copyPastAWrongPage has a follower of the old shard copy the ceded range, and forges its first page. It must end with the true leaves.
func (n *network) copyPastAWrongPage(copyRange func(name string)) {
	var truth []proof.Leaf
	n.Hook = func(p *simloop.Packet) {
		m, ok := p.Message.(*wire.Leaves)
		if ok && truth == nil && len(m.Data) > 0 && m.Data[0] >= splitAt {
			truth, _ = wire.ParseLeaves(m.Data)
			wrong := p.Clone().(*wire.Leaves)
			wrong.Data[proof.HashSize]++
			p.Message = wrong
		}
	}
	name := n.follower(0)
	copyRange(name)
	store := n.replica(name).ledger.Store()
	round, _ := store.Head(truth[0].ID[0])
	held, _, err := store.ScanFrom(truth[0].ID, 0, round, len(truth))
	if err != nil || !slices.Equal(held, truth) {
		n.t.Fatalf("it holds %v, want %v; error %v", held, truth, err)
	}
}

// A backup of a running replica has only the range that it still owns.
func TestAReplicaThatLacksOnlyACededRangeWorksButIsNotReady(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.splitAndLoseChild()
	node := n.Node(n.follower(0))
	node.Kill()
	files, _ := disk.Sub(node.Disk, ledger.Dir)
	store, err := leafstore.Open(files, leafstore.Tiny)
	if err != nil || store.Drop(200) != nil || store.Close() != nil {
		t.Fatalf("could not drop a subtree: %v", err)
	}
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*wire.Leaves) }
	node.Restart()
	n.Run(12 * time.Second)
	r := n.replica(node.Name)
	if r.Ready() || r.ledger.Round()+1 < n.round {
		t.Fatalf("ready: %v, at round %d of %d", r.Ready(), r.ledger.Round(), n.round)
	}
	n.Hook = nil
	n.until("it is ready", r.Ready)
	if !n.holdsCeded(node.Name) {
		t.Fatal("it is ready without the range")
	}
}

func TestAReleasedRangeIsNotMissedWhileItsShardIsDown(t *testing.T) {
	n := newNetwork(t, 1)
	bound, children := n.certify(5, 60), n.startSplit()
	n.untilCededIsDropped()
	n.Run(30 * time.Second) // the logs are trimmed
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Kill()
		if err := n.Node(node.Name).Disk.Remove("released"); err != nil { // as an earlier release left it
			t.Fatal(err)
		}
		n.Node(node.Name).Restart()
		n.proves(node.Name, bound)
	}
	n.Run(time.Second)
	for _, node := range append(children, n.Roster.Replicas(0)...) {
		n.Node(node.Name).Crash()
	}
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Restart()
	}
	for _, node := range n.Roster.Replicas(0) {
		n.proves(node.Name, bound)
	}
	name := n.follower(0)
	n.rebuild(name)
	n.proves(name, bound)
}

func TestANewReplicaIsReadyOnlyOnceItsInheritanceIsOnDisk(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(5, 60)
	child := n.replica(n.startSplit()[0].Name)
	n.until("the new replica is born and ready", func() bool { return child.ledger.Born() && child.Ready() })
	for s := splitAt; s <= int(n.cut[1].Last); s++ {
		if round, _ := child.ledger.Store().Round(uint8(s)); round < n.round {
			t.Fatalf("subtree %d is on disk to round %d, and the split was in round %d", s, round, n.round)
		}
	}
}

func TestACededRangeOutlastsTheJobsThatBeganBeforeItsSplit(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(5, 60)
	n.startSplit()
	r := n.replica(n.follower(0))
	n.slowJobs[n.follower(0)].next = 15 * time.Second
	l := r.ledger
	round, read := l.Round(), errors.New("it has not run")
	l.Run(func() error { return l.Store().Scan(200, 0, round, func([]proof.Leaf) error { return nil }) }, func(err error) { read = err })
	n.untilCededIsDropped()
	if read != nil {
		t.Fatalf("the range is dropped, and the read: %v", read)
	}
}

// Until it is born, a shard has nothing that its parent lacks, and so nothing to lose.
func TestASplitSurvivesLosingMostNewDisksBeforeItEnds(t *testing.T) {
	n := newNetwork(t, 1)
	bound, reporting := n.certify(2, 60), false
	n.Hook = func(p *simloop.Packet) {
		_, progress := p.Message.(*wire.SplitProgress)
		p.Drop = progress && !reporting
	}
	children := n.startSplit()
	n.Node(children[2].Name).Kill()
	n.Run(10 * time.Second) // time enough for the other two to hold an election
	for _, node := range children[:2] {
		n.Node(node.Name).Kill()
		n.Node(node.Name).Disk = disk.NewMem()
	}
	for _, node := range children {
		n.Node(node.Name).Restart()
	}
	reporting = true
	n.until("both shards take spends", func() bool { return len(n.cut) == 2 && n.open() })
	n.proves(n.leader(1), slices.Concat(bound, n.certify(2, 60)))
}

func TestANewShardLeadsAtOnceThoughItsPreferredReplicaIsDown(t *testing.T) {
	n := newNetwork(t, 1)
	n.Node(n.startSplit()[1].Name).Kill()
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
	if !n.RunUntil(500*time.Millisecond, func() bool { return n.leader(1) != "" }) {
		t.Fatal("the new shard's clients wait for a leader")
	}
}

// The archive's runs from before a split are made from the log and the ceded range's leaves together.
func TestAReplicaWithoutACededRangeClaimsNoLogFromBeforeItsSplit(t *testing.T) {
	n := newNetwork(t, 1)
	b := n.startArchive()
	n.startSplit()
	n.until("both shards take spends", func() bool { return len(n.cut) == 2 && n.open() })
	n.untilArchived()
	b.SetDown(true)
	n.certify(1, 10)
	for _, node := range n.Split(1, 200) {
		n.addReplica(node.Name, nil)
	}
	n.until("the third shard is released", func() bool { return len(n.replica(n.leader(1)).children.Released()) == 1 })
	n.Run(5 * time.Second)
	kept, rebuilt := n.leader(1), n.follower(1)
	n.rebuild(rebuilt)

	first, archived := n.replica(kept).LogReach()
	if first == 0 || first > archived+1 {
		t.Fatalf("the replica with the range reaches from %d, and the archive ends at %d", first, archived)
	}
	if r := n.replica(rebuilt); r.log.First() > archived+1 || len(r.ledger.Missing(ledger.Span(n.cut[2]))) == 0 {
		t.Fatal("the rebuilt replica should have the log, and lack the range")
	}
	if first, _ := n.replica(rebuilt).LogReach(); first <= archived+1 {
		t.Fatalf("the rebuilt replica claims that it could archive from %d", first)
	}
}
