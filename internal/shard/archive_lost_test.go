package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
)

func (n *network) archivedAtLeader() wire.Archived { return n.replica(n.leader(0)).Status().Archived }

// The seats must go on letting go, as nothing in the network can mend it.
func TestSignedSpendsThatAreLostForGoodAreReportedUntilTheyArePutBack(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	names := b.Names("spends/")
	b.Tamper(names[0], harms["deleted"])
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); !strings.Contains(known.Hole, "spends/") || !known.Based {
		t.Fatalf("without the oldest spends, the leader says %+v", known)
	}
	_, last, _ := strings.Cut(names[0], "-")
	deleted, err := strconv.Atoi(last)
	n.must(err)
	for _, step := range []struct{ text, hole string }{{"last year", "spends-from.txt"}, {fmt.Sprintln(deleted + 1), ""}} {
		n.must(b.Replace(t.Context(), "spends-from.txt", []byte(step.text)))
		n.Run(time.Minute)
		if known := n.archivedAtLeader(); !strings.Contains(known.Hole, step.hole) || step.hole == "" && known.Hole != "" {
			t.Fatalf("told that they are kept from %q, the leader says %+v", step.text, known)
		}
	}
	data, err := b.Read(t.Context(), names[2], 1<<20)
	n.must(err)
	b.Tamper(names[2], harms["deleted"])
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); !strings.Contains(known.Hole, "spends/") || !known.Based {
		t.Fatalf("the leader says %+v", known)
	}
	n.must(b.Create(t.Context(), names[2], data))
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); known.Hole != "" {
		t.Fatalf("with them back, the leader says %+v", known)
	}
}

func TestSignedSpendsThatAreLostWithTheirRunAreReportedUntilTheyArePutBack(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	spends := b.Names("spends/")[1]
	start, _, _ := strings.Cut(spends, "-")
	data, err := b.Read(t.Context(), spends, 1<<20)
	n.must(err)
	b.Tamper(spends, harms["deleted"])
	b.Tamper(strings.Replace(start, "spends/", "leaves/", 1), harms["deleted"])
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); !strings.Contains(known.Hole, start) || !known.Based {
		t.Fatalf("without %s and its run, the leader says %+v", spends, known)
	}
	n.must(b.Create(t.Context(), spends, data))
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); known.Hole != "" {
		t.Fatalf("with the spends back, the leader says %+v", known)
	}
}

func TestWrongBytesInOldSignedSpendsAreReportedUntilTheyArePutBack(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	names, sound := b.Names("spends/")[:2], map[string][]byte{}
	for _, name := range names {
		data, err := b.Read(t.Context(), name, 1<<20)
		n.must(err)
		sound[name] = slices.Clone(data)
		b.Tamper(name, harms["flipped body"])
	}
	for _, name := range names {
		n.Run(time.Minute)
		if known := n.archivedAtLeader(); !strings.Contains(known.Hole, "spends/") || !known.Based {
			t.Fatalf("with %s damaged, the leader says %+v", name, known)
		}
		n.must(b.Replace(t.Context(), name, sound[name]))
	}
	n.Run(time.Minute)
	if known := n.archivedAtLeader(); known.Hole != "" {
		t.Fatalf("with them back, the leader says %+v", known)
	}
}

func TestLostSpendsAreReportedThoughTheRoundToKeepFromCannotBeRead(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	names := b.Names("spends/")
	b.Tamper(names[0], harms["deleted"])
	b.Tamper(names[2], harms["deleted"])
	n.buckets = func(string) bucket.Bucket { return &timingOut{b, "spends-from.txt"} }
	n.restartReplicas()
	n.Run(2 * time.Minute)
	lost, _, _ := strings.Cut(names[2], "-")
	if known := n.archivedAtLeader(); !strings.Contains(known.Hole, lost) {
		t.Fatalf("without %s, the leader says %+v", lost, known)
	}
}

func TestAReadThatFailsForASecondIsNoHole(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	share := &timingOut{Memory: b}
	n.buckets = func(string) bucket.Bucket { return share }
	n.restartReplicas()
	n.untilArchived()
	runs := b.Names("leaves/")
	share.name = runs[len(runs)-1]
	for step := range 100 {
		if n.Run(100 * time.Millisecond); step == 10 {
			share.name = ""
		}
		if known := n.archivedAtLeader(); known.Hole != "" {
			t.Fatalf("the leader says %+v", known)
		}
	}
}

type crowded struct{ bucket.Bucket }

func (crowded) ShortOfFiles(context.Context) (bool, error) { return true, nil }

func TestAnArchiveThatIsShortOfFilesIsReported(t *testing.T) {
	n := newNetwork(t, 1)
	b := n.startArchive()
	n.buckets = func(string) bucket.Bucket { return crowded{b} }
	n.until("the leader says so", func() bool { return n.archivedAtLeader().FewFiles })
}

func TestALoneReplicaGoesOnWithoutAnUnreadableEntryOnlyIfItIsArchived(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1})
	b := n.startArchive()
	n.certify(2, 5)
	n.untilArchived()
	node := n.Node(n.leader(0))
	n.replica(node.Name).ledger.FlushAll()
	n.Run(2 * time.Second)
	n.certify(1, 5) // an entry after its tree
	node.Kill()
	files := node.Disk.Files()
	segment := files[slices.IndexFunc(files, func(name string) bool { return strings.HasPrefix(name, "log/0") })]
	n.must(errors.Join(node.Disk.SpoilSector(segment, 0), node.Disk.SpoilSector(segment, disk.Align))) // one would be bridged
	b.SetDown(true)
	node.Restart()
	if n.Run(20 * time.Second); n.open() {
		t.Fatal("it has given up entries that it cannot know to be archived")
	}
	b.SetDown(false)
	n.RunUntil(time.Minute, func() bool { return !node.Up() })
	if !errors.Is(node.Err, wal.ErrReadable) {
		t.Fatalf("it has not stopped to take in the entries after its tree: %v", node.Err)
	}
	node.Restart()
	n.until("it takes spends", n.open)
	n.certify(1, 5)
}
