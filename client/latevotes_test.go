package client_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

var everySeat = []uint8{0, 1, 2, 3, 4, 5, 6}

// certifyWith certifies a round, and then gives it the votes of these seats.
func (w *world) certifyWith(seats ...uint8) {
	w.Certify()
	w.VoteLate(seats...)
	time.Sleep(10 * time.Millisecond)
}

func TestALookupHasTheLateVotesAndASpendHasFive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		spend := w.Spend("voucher", "bob")
		id := w.bind(spend)
		w.certifyWith(everySeat...)
		if r, err := w.client.Lookup(t.Context(), id, 0); err != nil || len(r.Checkpoint.Votes) != 7 {
			t.Errorf("a lookup: %+v, %v", r.Checkpoint, err)
		}
		if r := w.spend(spend); r.Outcome != client.Certified || len(r.Checkpoint.Votes) != 5 {
			t.Errorf("a spend: %v, %+v", r.Outcome, r.Checkpoint)
		}
	})
}

func TestAStreamSendsARoundAgainWithItsLateVotes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		stream, results := w.openStream(client.StreamOptions{})
		w.Certify()
		for _, seats := range [][]uint8{everySeat[:5], everySeat[:6], everySeat, everySeat} {
			w.VoteLate(seats...)
			time.Sleep(10 * time.Millisecond)
			if err := stream.Lookup(0, proof.Hash{1}, 0); err != nil {
				t.Fatal(err)
			}
			if r := <-results; r.Outcome != client.Unspent || len(r.Checkpoint.Votes) != len(seats) {
				t.Fatalf("after %d votes: %v, %+v", len(seats), r.Outcome, r.Checkpoint)
			}
		}
	})
}

func TestAGatewayIgnoresFalseLateVotes(t *testing.T) {
	for name, falsify := range map[string]func(*world, *proof.Checkpoint){
		"a bad signature": func(_ *world, c *proof.Checkpoint) { c.Votes[6].Signature = c.Votes[5].Signature },
		"another header": func(w *world, c *proof.Checkpoint) {
			c.Time++
			*c = w.Chain.Keys.Sign(c.Header, everySeat...)
		},
		"fewer votes": func(_ *world, c *proof.Checkpoint) { c.Votes = c.Votes[:5] },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{})
				w.certifyWith(everySeat[:6]...)
				c := w.Chain.Keys.Sign(w.Chain.Latest().Header, everySeat...)
				falsify(w, &c)
				for _, gateway := range []string{"gateway-0", "gateway-1"} {
					w.Arrive("aggregator-0-0", gateway, &wire.LateVotes{Checkpoint: c})
				}
				time.Sleep(10 * time.Millisecond)
				r, err := w.client.Lookup(t.Context(), proof.Hash{1}, 0)
				if err != nil || len(r.Checkpoint.Votes) != 6 || w.client.WrongAnswers() != 0 {
					t.Errorf("got %+v, %v", r.Checkpoint, err)
				}
			})
		})
	}
}

func TestARefreshNeverWeakensTheProofOfASpend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		id := w.bind(w.Spend("voucher", "bob"))
		w.certifyWith(everySeat...)
		old, _, err := w.client.Prove(ctx, []proof.Hash{id}, 0)
		w.must(err)
		for _, replaced := range []bool{false, true} {
			want := len(everySeat)
			if replaced { // the old votes are then worth nothing
				w.HandOver()
				want = 5
			}
			w.certifyWith(everySeat[:5]...)
			bundle, err := w.client.RefreshBundle(ctx, old)
			w.must(err)
			file, err := w.client.Refresh(ctx, w.client.Verifier().StateFile(old.Checkpoint, id, old.States[0].Proof, nil))
			w.must(err)
			found, err := w.client.Verifier().VerifyFile(file, proof.Freshness{})
			w.must(err)
			if len(bundle.Checkpoint.Votes) != want || len(found.Checkpoint.Votes) != want {
				t.Errorf("they have %d and %d votes, want %d", len(bundle.Checkpoint.Votes), len(found.Checkpoint.Votes), want)
			}
		}
	})
}

func TestARefreshKeepsTheHistoryPathOfASpend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		id := w.bind(w.Spend("voucher", "bob"))
		r, err := w.client.Lookup(ctx, id, 0)
		w.must(err)
		w.HandOver()
		w.Certify()
		tie, err := w.client.Consistency(ctx, r.AsOfRound, r.AsOfRound)
		w.must(err)
		old := w.client.Verifier().StateFile(*r.Checkpoint, id, r.Proof, nil)
		old.Handovers, old.HistoryPath = w.client.Verifier().ConsistencyFile(tie).Handovers, tie.HistoryPath
		file, err := w.client.Refresh(ctx, old)
		w.must(err)
		if len(file.HistoryPath) == 0 {
			t.Error("the file has lost its path, and will need a refresh again")
		}
	})
}

func TestRefreshWaitsForASlowCertifierButNotForADeadOne(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		before, now []uint8 // the votes of two rounds in a row
		within      time.Duration
	}{
		"slow":         {everySeat, everySeat, 250 * ms},
		"long dead":    {everySeat[:5], everySeat[:5], 50 * ms},
		"it just died": {everySeat, everySeat[:6], 550 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{})
				spend := w.Spend("voucher", "bob")
				w.bind(spend)
				r := w.spend(spend)
				w.certifyWith(c.before...)
				w.Certify()
				time.AfterFunc(200*ms, func() { w.VoteLate(c.now...) })
				time.Sleep(10 * ms)
				began := time.Now()
				file, err := w.client.Refresh(t.Context(), w.client.Verifier().StateFile(*r.Checkpoint, r.StateID, r.Proof, &spend))
				if err != nil {
					t.Fatal(err)
				}
				found, err := w.client.Verifier().VerifyFile(file, proof.Freshness{})
				if err != nil || len(found.Checkpoint.Votes) != len(c.now) || time.Since(began) > c.within {
					t.Errorf("after %v: %+v, %v", time.Since(began), found, err)
				}
				time.Sleep(time.Second)
			})
		})
	}
}
