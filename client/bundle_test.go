package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// bind gets a spend certified.
func (w *world) bind(spend proof.Spend) proof.Hash {
	go w.spend(spend)
	time.Sleep(100 * time.Millisecond)
	w.Certify()
	time.Sleep(100 * time.Millisecond)
	return spend.StateID()
}

func TestProveGivesOneRoundThoughARoundPassesBetweenTheShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		low, high := w.SpendIn(0, 127, "low"), w.SpendIn(128, 255, "high")
		ids := []proof.Hash{w.bind(high), w.bind(low), {7}}
		w.HandOver()
		setDown := func(down bool) {
			w.Do(func() {
				for i := range w.Shards[1].Down {
					w.Shards[1].Down[i] = down
				}
			})
		}
		setDown(true)
		time.AfterFunc(200*time.Millisecond, func() {
			setDown(false)
			w.Certify()
		})
		bundle, answers, err := w.client.Prove(t.Context(), ids, 0)
		if err != nil {
			t.Fatal(err)
		}
		want := []proof.Answer{
			{ID: ids[0], Spent: true, Payload: high.Payload(), Round: 2, AsOf: 5},
			{ID: ids[1], Spent: true, Payload: low.Payload(), Round: 3, AsOf: 5},
			{ID: ids[2], AsOf: 5},
		}
		offline, err := proof.NewVerifier(w.Chain.Network).VerifyBundle(bundle, proof.Freshness{})
		for i := range want {
			if err != nil || answers[i] != want[i] || offline[i] != want[i] {
				t.Fatalf("got %+v, and offline %+v, %v; want %+v", answers, offline, err, want)
			}
		}
		if wrong := w.client.WrongAnswers(); wrong != 0 {
			t.Errorf("%d wrong answers", wrong)
		}
	})
}

func TestABundleIsRefreshedOnlyToTheSameAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		later := w.Spend("later", 1)
		old, _, err := w.client.Prove(t.Context(), []proof.Hash{w.bind(w.Spend("first", 1)), later.StateID()}, 0)
		if err != nil {
			t.Fatal(err)
		}
		w.HandOver()
		w.Certify()
		time.Sleep(100 * time.Millisecond)
		fresh, err := w.client.RefreshBundle(t.Context(), old)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := w.client.Verifier().VerifyBundle(old, proof.Freshness{}); !errors.Is(err, proof.ErrNeedsRefresh) {
			t.Errorf("the old bundle: %v", err)
		}
		if _, err := w.client.Verifier().VerifyBundle(fresh, proof.Freshness{}); err != nil {
			t.Errorf("the new bundle: %v", err)
		}
		w.bind(later)
		if _, err := w.client.RefreshBundle(t.Context(), old); !errors.Is(err, client.ErrAnswerDiffers) {
			t.Errorf("after its unspent state was spent: %v", err)
		}
	})
}

func TestProveOfARoundToComeFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		bundle, _, err := w.client.Prove(context.Background(), []proof.Hash{{1}}, 1000)
		if err == nil || bundle != nil || errors.Is(err, client.ErrBadAnswer) {
			t.Errorf("got %v, %v", bundle, err)
		}
	})
}
