package shard

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
)

// blindAfter is one replica's view of a bucket, in which reads of the runs after some name fail.
type blindAfter struct {
	bucket.Bucket
	name string
}

func (b *blindAfter) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if b.name != "" && strings.HasPrefix(name, "leaves/") && name > b.name {
		return nil, errors.New("no answer")
	}
	return b.Bucket.Read(ctx, name, limit)
}

// The follower's older lane meets the rewritten chain before its newest has learned that the archive went back.
func TestAnArchiveThatGoesBackGetsNoRunBesideItsChain(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	var views []*blindAfter
	n.buckets = func(string) bucket.Bucket {
		views = append(views, &blindAfter{Bucket: b})
		return views[len(views)-1]
	}
	n.Roster = n.Roster.Next()
	n.Roster.Archive = "the same, by another name"
	n.untilArchived()
	goBack := b.Snapshot()
	n.certify(20, 5)
	runs := b.Names("leaves/")
	n.Run(45 * time.Second)

	views[0].name = "leaves/"
	goBack()
	n.Run(15 * time.Second)
	rewritten := b.Names("leaves/")
	if len(rewritten) >= len(runs) {
		t.Fatal("the chain was not written again in longer runs")
	}
	views[0].name = runs[len(runs)-2]
	if n.Run(10 * time.Second); len(b.Names("leaves/")) != len(rewritten) {
		t.Errorf("the chain is %v, and the runs are %v", rewritten, b.Names("leaves/"))
	}
}
