package shard

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// The leader may be the one replica that cannot reach the archive, and an idle shard's followers never stand in for it.
func TestEveryReplicaReportsLostSignedSpends(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	name := b.Names("spends/")[0]
	for _, how := range []string{"flipped body", "deleted"} {
		b.Tamper(name, harms[how])
		n.restartReplicas()
		n.Run(time.Minute)
		for _, node := range n.Roster.Replicas(0) {
			if known := n.replica(node.Name).Status().Archived; !strings.Contains(known.Hole, "spends/") {
				t.Errorf("with %s %s, %s says %+v", name, how, node.Name, known)
			}
		}
	}
}

// cold lists some objects, and refuses to read them.
type cold struct {
	*buckettest.Memory
	names, asked []string
}

func (b *cold) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return b.ReadAt(ctx, name, 0, limit)
}

func (b *cold) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	if slices.Contains(b.names, name) {
		b.asked = append(b.asked, name)
		return nil, errors.New("it is in cold storage")
	}
	return b.Memory.ReadAt(ctx, name, offset, limit)
}

// giveUpSpends does so for all that are archived, which the logs still have, and returns their objects.
func (n *network) giveUpSpends(b *buckettest.Memory) []string {
	n.Run(5 * time.Second)
	n.must(b.Create(n.t.Context(), "spends-from.txt", fmt.Appendln(nil, n.untilArchived())))
	return b.Names("spends/")
}

func TestSpendsThatAreGivenUpAreNotRead(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	store := &cold{Memory: b, names: n.giveUpSpends(b)}
	n.buckets = func(string) bucket.Bucket { return store }
	n.restartReplicas()
	n.certify(2, 5)
	n.Run(2 * time.Minute)
	if len(store.asked) > 0 {
		t.Fatalf("%d reads were of cold objects, such as %s", len(store.asked), store.asked[0])
	}
	if known := n.archivedAtLeader(); !known.Based || known.Hole != "" || known.Settled < n.cut[0].Index {
		t.Errorf("the leader says %+v", known)
	}
}

func TestSpendsThatAreGivenUpAreNeitherMendedNorCounted(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	old := n.giveUpSpends(b)
	for _, name := range old {
		b.Tamper(name, harms["deleted"])
	}
	n.certify(2, 5)
	later := b.Names("spends/")[0]
	b.Tamper(later, harms["deleted"])
	for range 2 * 60 * 10 {
		n.Run(100 * time.Millisecond)
		for _, node := range n.Roster.Replicas(0) {
			hole := n.replica(node.Name).Status().Archived.Hole
			if slices.ContainsFunc(old, func(name string) bool { return strings.Contains(hole, strings.Split(name, "-")[0]) }) {
				t.Fatalf("%s reports %s", node.Name, hole)
			}
		}
	}
	if names := b.Names("spends/"); len(names) == 0 || names[0] != later {
		t.Errorf("the spends should start with %s: %v", path.Base(later), names)
	}
}
