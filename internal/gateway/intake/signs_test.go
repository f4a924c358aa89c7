package intake

import (
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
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

func TestOldStatesThatWaitForADiskDoNotLookLikeAFullLink(t *testing.T) {
	old := proof.Leaf{ID: chaintest.Hash("old")}
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{old})
	for id, want := range map[proof.Hash]time.Duration{old.ID: 0, chaintest.Hash("unspent"): 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m := meter{new(shardWatch)}
			for range 2 * minAnswers {
				m.Finished(dispatch.Reply{ID: id, Outcome: pb.Outcome_OUTCOME_PROOF, Proof: tree.Prove(id)}, true, 2*time.Second)
				time.Sleep(10 * time.Millisecond)
			}
			if got := m.shards.quickest(clock.Now()); got != want {
				t.Errorf("the link seems to take %v, want %v", got, want)
			}
		})
	}
}

// While shards refuse, a caller with many retries and old lookups loses spends too.
func TestOnlyARefusedSpendShowsThatShardsAreFull(t *testing.T) {
	for _, lookup := range []bool{true, false} {
		m := meter{new(shardWatch)}
		m.Finished(dispatch.Refused(dispatch.Overloaded), lookup, 0)
		if m.shards.refusing(clock.Now()) == lookup {
			t.Errorf("after a refusal with lookup %v, refusing is %v", lookup, lookup)
		}
	}
}
