package aggregator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/simloop"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const giftFirst = 100

func (n *network) startSplit() (heirs []roster.Node) {
	heirs = n.Split(0, giftFirst)
	for _, node := range heirs {
		n.addReplica(node.Name, nil)
	}
	return heirs
}

// splitAndLoseHeirs leaves the old shard with the only copies of the range that
// it gave away, and with logs that no longer reach back to the split.
func (n *network) splitAndLoseHeirs() (bound []*request, heirs []roster.Node) {
	bound, heirs = n.certify(5, 60), n.startSplit()
	n.until("the split is logged", func() bool { return n.replica(n.leader(0)).leader.last < giftFirst })
	for _, node := range heirs {
		n.Node(node.Name).Kill()
		files := n.Node(node.Name).Disk
		for _, name := range files.Files() {
			if strings.HasPrefix(name, LeavesDir) && files.Remove(name) != nil {
				n.t.Fatalf("could not remove %s", name)
			}
		}
	}
	n.until("the split is certified", func() bool { return len(n.cut) == 2 })
	split := n.cut[0].Index
	n.Run(20 * time.Second)
	n.until("the log is trimmed", func() bool { return n.replica(n.leader(0)).log.First() > split })
	return bound, heirs
}

// rebuild brings a replica back on an empty disk.
func (n *network) rebuild(name string) {
	n.t.Helper()
	n.Node(name).Kill()
	n.Node(name).Disk = disk.NewMem()
	n.Node(name).Restart()
	n.until(name+" is ready", n.replica(name).Ready)
}

func (n *network) holdsGift(name string) bool {
	return len(missing(n.replica(name).ledger.store, n.cut[1])) == 0
}

func (n *network) untilGiftIsDropped() {
	n.t.Helper()
	for _, node := range n.Roster.Replicas(0) {
		n.until(node.Name+" drops the range", func() bool { return len(n.cut) == 2 && !n.holdsGift(node.Name) })
	}
}

func TestAGiftSurvivesRebuildingEachOldReplicaInTurn(t *testing.T) {
	n := newNetwork(t, 1)
	bound, heirs := n.splitAndLoseHeirs()
	for _, node := range n.Roster.Replicas(0) {
		n.rebuild(node.Name)
		if !n.holdsGift(node.Name) {
			t.Fatalf("%s is ready without the range", node.Name)
		}
	}
	for _, node := range heirs {
		n.Node(node.Name).Restart()
	}
	for _, node := range heirs {
		n.proves(node.Name, bound)
	}
	n.untilGiftIsDropped()
}

// A backup of a running replica has only the range that it still owns.
func TestAReplicaThatLacksOnlyAGiftWorksButIsNotReady(t *testing.T) {
	n := newNetwork(t, 1)
	n.splitAndLoseHeirs()
	node := n.Node(n.follower(0))
	node.Kill()
	files, _ := disk.Sub(node.Disk, LeavesDir)
	store, err := leafstore.Open(files, leafstore.Tiny)
	if err != nil || store.Drop(200) != nil || store.Close() != nil {
		t.Fatalf("could not drop a subtree: %v", err)
	}
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*wire.Leaves) }
	node.Restart()
	n.Run(12 * time.Second)
	r := n.replica(node.Name)
	if r.Ready() || r.ledger.round()+1 < n.round {
		t.Fatalf("ready: %v, at round %d of %d", r.Ready(), r.ledger.round(), n.round)
	}
	n.Hook = nil
	if n.until("it is ready", r.Ready); !n.holdsGift(node.Name) {
		t.Fatal("it is ready without the range")
	}
}

func TestAReleasedGiftIsNotMissedWhileItsShardIsDown(t *testing.T) {
	n := newNetwork(t, 1)
	bound, heirs := n.certify(5, 60), n.startSplit()
	n.untilGiftIsDropped()
	n.Run(30 * time.Second) // the logs are trimmed
	for _, node := range n.Roster.Replicas(0) {
		n.Node(node.Name).Kill()
		if err := n.Node(node.Name).Disk.Remove(releasedFile); err != nil { // as an earlier release left it
			t.Fatal(err)
		}
		n.Node(node.Name).Restart()
		n.proves(node.Name, bound)
	}
	n.Run(time.Second)
	for _, node := range append(heirs, n.Roster.Replicas(0)...) {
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

func TestAnHeirIsReadyOnlyOnceItsInheritanceIsOnDisk(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(5, 60)
	heir := n.replica(n.startSplit()[0].Name)
	n.until("the heir is born and ready", func() bool { return heir.born() && heir.Ready() })
	for s := giftFirst; s <= int(n.cut[1].Last); s++ {
		if round, _ := heir.ledger.store.Round(uint8(s)); round < n.round {
			t.Fatalf("subtree %d is on disk to round %d, and the split was in round %d", s, round, n.round)
		}
	}
}

// slowLoop holds back the next job, if it is asked to.
type slowLoop struct {
	loop.Loop
	by time.Duration
}

func (l *slowLoop) Go(work, done func()) {
	by := l.by
	l.by = 0
	l.After(by, func() { l.Loop.Go(work, done) })
}

func TestAGiftOutlastsTheJobsThatBeganBeforeItsSplit(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(5, 60)
	n.startSplit()
	l := n.replica(n.follower(0)).ledger
	l.env.Loop = &slowLoop{l.env.Loop, 15 * time.Second}
	round, read := l.round(), errors.New("it has not run")
	l.run(func() error { return l.store.Scan(200, 0, round, func([]proof.Leaf) error { return nil }) }, func(err error) { read = err })
	if n.untilGiftIsDropped(); read != nil {
		t.Fatalf("the range is dropped, and the read: %v", read)
	}
}
