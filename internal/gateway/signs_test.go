package gateway

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

func TestTheSignsCoverEveryStage(t *testing.T) {
	gate, err := access.New(filepath.Join(t.TempDir(), "tokens.json"), proof.Hash{}, time.Second, 0, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	const now = time.Hour
	g, d := &Gateway{access: gate, connections: newConnections(1)}, new(dispatcher)
	g.dispatchers.all = []*dispatcher{d}
	d.oldest.Store(int64(now - time.Second))
	d.pending.Store(maxPending / 2)
	g.connections.usher.readers = line{{since: now - 3*time.Second}}
	g.connections.usher.answers = line{{since: now - 5*time.Second}, {since: now}}
	for range 7 {
		meter{&g.shards}.Finished(dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED}, false, 0)
	}
	want := admission.Signs{Requests: 3 * time.Second, Answers: 6 * time.Second, Memory: 0.5, Finished: 5}
	if got := g.signs(now); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
