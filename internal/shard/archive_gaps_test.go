package shard

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

func (n *network) copyOf(b *buckettest.Memory) *buckettest.Memory {
	copied := new(buckettest.Memory)
	for _, name := range b.Names("") {
		data, err := b.Read(n.t.Context(), name, 1<<24)
		n.must(err)
		n.must(copied.Create(n.t.Context(), name, data))
	}
	return copied
}

func (n *network) moveArchive(to bucket.Bucket) {
	n.buckets = func(string) bucket.Bucket { return to }
	n.Roster = n.Roster.Next()
	n.Roster.Archive = "moved"
	n.until("the leader uses the new place", func() bool { return n.archivedAtLeader().Place == "moved" })
}

// The marker stands for that of a replica which was rebuilt, and was the first to give up.
func TestAGapGetsAllTheSpendsThatAnyLogHas(t *testing.T) {
	t.Parallel()
	n, old, _ := archivedWithoutParts(t, 1)
	moved := n.copyOf(old)
	n.outlastTheLogs()
	old.SetDown(true)
	signed := n.certify(80, 10)
	a, err := archive.Open(t.Context(), moved, n.Network.ID)
	n.must(err)
	end, err := a.LeavesChain(0).Tip(t.Context())
	n.must(err)
	_, err = a.PutRun(t.Context(), archive.Run{Link: archive.Link{First: end.Last + 1, Last: n.round, NeedsBase: n.round}, Gap: true}, nil)
	n.must(err)
	n.moveArchive(moved)
	n.checkRestores(moved)
	if gaps, err := a.LostGaps(t.Context(), 0, 1); err != nil || len(gaps) != 1 || gaps[0].Last >= signed[0].answer.Round {
		t.Fatalf("the logs have round %d, and the gaps are %+v: %v", signed[0].answer.Round, gaps, err)
	}
	for _, q := range signed {
		run, spends, err := a.SignedRun(t.Context(), 0, q.answer.Round, q.answer.Round)
		if !slices.ContainsFunc(spends, func(s spendbatch.Spend) bool { return bytes.Equal(s, q.spend[:]) }) {
			t.Fatalf("%s lacks a spend of round %d: %v", run.Name(), q.answer.Round, err)
		}
	}
}

// The copy stands for the last pass of `archive set`.
func TestAShardThatHearsLateOfAMoveLeavesNoGap(t *testing.T) {
	t.Parallel()
	n, old, _ := archivedWithoutParts(t, 1)
	moved := n.copyOf(old)
	n.outlastTheLogs()
	n.moveArchive(moved)
	a, _ := n.checkRestores(moved)
	runs := a.RunsFrom(0, 1)
	for run, err := runs.Next(t.Context()); !errors.Is(err, archive.ErrNotYet); run, err = runs.Next(t.Context()) {
		if n.must(err); run.Gap {
			t.Errorf("the new place has a gap in rounds %d to %d", run.First, run.Last)
		}
	}
}

func TestSignedSpendsThatAreLostWithTheChainsEndAreReported(t *testing.T) {
	t.Parallel()
	n, b, _ := archivedWithoutParts(t, 1)
	runs, spends := len(b.Names("leaves/")), len(b.Names("spends/"))
	n.outlastTheLogs()
	n.untilArchived()
	for _, name := range append(b.Names("leaves/")[runs:], b.Names("spends/")[spends:]...) {
		b.Tamper(name, harms["deleted"])
	}
	n.restartReplicas()
	n.until("a gap is marked", func() bool { return len(b.Names("leaves/")) > runs })
	n.untilArchived()
	said := n.archivedAtLeader()
	_, advice, found := strings.Cut(said.Hole, "write ")
	if !found {
		t.Fatalf("the leader knows of no loss: %+v", said)
	}
	n.must(b.Replace(t.Context(), "spends-from.txt", []byte(strings.Fields(advice)[0])))
	n.until("the loss is given up", func() bool { return n.archivedAtLeader().Hole == "" })
}

func TestAnArchiveThatBeginsEmptyGetsNoHistoryAndHasLostNothing(t *testing.T) {
	t.Parallel()
	n, _, _ := archivedWithoutParts(t, 1)
	n.outlastTheLogs()
	b := n.startArchive()
	n.Roster.Archive = "empty"
	n.until("the leader uses the new place", func() bool { return n.archivedAtLeader().Place == "empty" })
	if gaps := n.checkArchive(b, n.certify(3, 40)); gaps != 1 {
		t.Errorf("it has %d gaps", gaps)
	}
	if n.Run(time.Minute); n.archivedAtLeader().Hole != "" {
		t.Errorf("the leader says %+v", n.archivedAtLeader())
	}
}

// denied refuses to read one object.
type denied struct {
	bucket.Bucket
	name string
}

func (d denied) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if name == d.name {
		return nil, fs.ErrPermission
	}
	return d.Bucket.Read(ctx, name, limit)
}

func TestAGapThatCannotBeJudgedIsReportedAndHoldsUpNoSeat(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(30, 40)
	b := n.startArchive()
	n.untilArchived()
	n.outlastTheLogs()
	n.buckets = func(string) bucket.Bucket { return denied{b, b.Names("leaves/")[0]} }
	n.restartReplicas()
	if n.untilArchived(); !strings.Contains(n.archivedAtLeader().Hole, "gap") {
		t.Errorf("the leader says %+v", n.archivedAtLeader())
	}
}
