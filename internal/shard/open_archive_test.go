package shard

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/test/known"
)

// The copy stands for the last pass of `archive set`.
func TestOpenAShardThatHearsLateOfAMoveLeavesNoGap(t *testing.T) {
	known.Skip(t)
	n, old, _ := archivedWithoutParts(t, 1)
	moved := new(buckettest.Memory)
	for _, name := range old.Names("") {
		data, err := old.Read(t.Context(), name, 1<<24)
		n.must(err)
		n.must(moved.Create(t.Context(), name, data))
	}
	n.outlastTheLogs()
	n.buckets = func(string) bucket.Bucket { return moved }
	n.Roster = n.Roster.Next()
	n.Roster.Archive = "moved"
	n.until("the leader uses the new place", func() bool { return n.archivedAtLeader().Place == "moved" })
	a, _ := n.checkRestores(moved)
	runs := a.RunsFrom(0, 1)
	for run, err := runs.Next(t.Context()); !errors.Is(err, archive.ErrNotYet); run, err = runs.Next(t.Context()) {
		if n.must(err); run.Gap {
			t.Errorf("the new place has a gap in rounds %d to %d", run.First, run.Last)
		}
	}
}

func TestOpenSignedSpendsThatAreLostWithTheChainsEndAreReported(t *testing.T) {
	known.Skip(t)
	n, b, _ := archivedWithoutParts(t, 1)
	runs, spends := len(b.Names("leaves/")), len(b.Names("spends/"))
	n.outlastTheLogs()
	n.untilArchived()
	for _, name := range append(b.Names("leaves/")[runs:], b.Names("spends/")[spends:]...) {
		b.Tamper(name, harms["deleted"])
	}
	n.restartReplicas()
	n.Run(3 * time.Minute)
	if said := n.archivedAtLeader(); said.Hole == "" {
		t.Errorf("the leader knows of no loss: %+v", said)
	}
}
