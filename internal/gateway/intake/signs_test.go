package intake

import (
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

func TestTheSignsCoverEveryStage(t *testing.T) {
	const now = time.Hour
	in, d := new(Intake), new(dispatcher)
	in.dispatchers.all = []*dispatcher{d}
	d.oldest.Store(int64(now - time.Second))
	d.pending.Store(maxPending / 2)
	for range 7 {
		meter{&in.shards}.Finished(dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED}, false, 0)
	}
	want := admission.Signs{Requests: 3 * time.Second, Answers: 6 * time.Second, Memory: 0.5, Finished: 5}
	if got := in.signs(now, Load{Reading: 3 * time.Second, Answering: 5 * time.Second, Unsent: 2}); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
