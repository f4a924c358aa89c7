package intake

import (
	"runtime"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

type noNodes struct{}

func (noNodes) Now() time.Time            { return time.Now() }
func (noNodes) Elapsed() dispatch.Instant { return 1 }
func (noNodes) Send(string, any)          {}

func TestTheSignsCoverEveryStage(t *testing.T) {
	const now = time.Hour
	view, err := dispatch.NewView(chaintest.New("signs", proof.EmptyRoots(), 0).Network, proof.Standard, noNodes{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	in, d := &Intake{view: view}, new(dispatcher)
	in.dispatchers.all = []*dispatcher{d, new(dispatcher)}
	d.joiners.Store(10)
	d.oldest.Store(int64(now - time.Second))
	d.pending.Store(maxPending / 2)
	for range 7 {
		meter{in}.Finished(dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED}, false, 0)
		meter{in}.Finished(dispatch.Refused(Busy), false, 0)
	}
	want := admission.Signs{Requests: 3 * time.Second, Answers: 6 * time.Second, Memory: 0.5, InFlight: maxPending/2 - 10 + 2, Stuck: true, Backlog: true, Paused: true, Finished: 5, Cores: float64(runtime.GOMAXPROCS(0))}
	if got := in.signs(now, Load{Reading: 3 * time.Second, Answering: 5 * time.Second, Unsent: 2}); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
