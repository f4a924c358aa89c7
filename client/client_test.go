package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// world is two shards behind two gateways, on a simulated clock.
type world struct {
	*gatewaytest.Network
	t      *testing.T
	client *client.Client
	wires  [2]wires // to each gateway
	// spend gets a final result, in whichever way is being tested.
	spend func(proof.Spend) client.Result
}

func newWorld(t *testing.T, o client.Options) *world {
	w := &world{Network: gatewaytest.New(t, 2, 2), t: t}
	w.Start(0, gateway.Config{})
	w.Start(1, gateway.Config{})
	o.Dial, o.NewSpends = w.dial, true // refusals_test.go has clients that cannot say so
	var err error
	w.client, err = client.New(w.Public(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.client.Close)
	w.spend = func(s proof.Spend) client.Result {
		result, _ := w.client.Spend(t.Context(), s) // the error is also in the result
		return result
	}
	return w
}

// everyWay runs a test with single calls, and over each kind of stream.
func everyWay(t *testing.T, test func(*testing.T, *world)) {
	t.Run("calls", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) { test(t, newWorld(t, client.Options{})) })
	})
	for name, carrier := range map[string]client.Carrier{"websocket": client.WebSocket, "grpc": client.GRPC} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{Carrier: carrier})
				stream, results := w.openStream(client.StreamOptions{})
				w.spend = func(s proof.Spend) client.Result {
					if err := stream.Spend(0, &s); err != nil {
						t.Fatal(err)
					}
					return <-results
				}
				test(t, w)
			})
		})
	}
}

func (w *world) openStream(o client.StreamOptions) (*client.Stream, chan client.Result) {
	results := make(chan client.Result, 4096)
	o.OnResult = func(r *client.Result) {
		kept := *r
		kept.Proof = slices.Clone(r.Proof)
		results <- kept
	}
	stream, err := w.client.OpenStream(w.t.Context(), o)
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(stream.Close)
	return stream, results
}

func (w *world) want(r client.Result, outcome client.Outcome, refusal client.Refusal) client.Result {
	w.t.Helper()
	if r.Outcome != outcome || r.Refusal != refusal || r.Err != nil || w.client.WrongAnswers() != 0 {
		w.t.Fatalf("got %v %v (%s, %v) and %d wrong answers, want %v %v", r.Outcome, r.Refusal, r.Reason, r.Err, w.client.WrongAnswers(), outcome, refusal)
	}
	return r
}

func (w *world) refuse(reason wire.Reason) {
	w.Do(func() { w.Shards[0].Refusing, w.Shards[1].Refusing = reason, reason })
}

func (w *world) restartGateways() {
	for i := range 2 {
		w.Stop(i)
		w.Start(i, gateway.Config{})
	}
}

func TestSpendRepeatConflictAndLookup(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.Every(time.Second, w.Certify)
		spend := w.Spend("voucher", "bob")
		before, _ := w.client.Lookup(t.Context(), spend.StateID(), 0)
		w.want(before, client.Unspent, 0)
		first := w.want(w.spend(spend), client.Certified, 0)
		after, _ := w.client.Lookup(t.Context(), spend.StateID(), 0)
		for _, r := range []client.Result{
			first, w.want(after, client.Spent, 0), w.want(w.spend(spend), client.Certified, 0),
			w.want(w.spend(w.Spend("voucher", "eve")), client.Conflict, 0),
		} {
			found, err := proof.NewVerifier(w.Public()).VerifyFile(w.client.Verifier().StateFile(*r.Checkpoint, r.StateID, r.Proof, nil), proof.Freshness{})
			if err != nil || found.Answer.Payload != spend.Payload() || r.Payload != spend.Payload() || r.Round != 2 {
				t.Fatalf("%v in round %d to %v; its proof shows %+v, %v", r.Outcome, r.Round, r.Payload, found, err)
			}
		}
		spend[0]++
		w.want(w.spend(spend), client.Refused, client.Invalid)
		forged := w.Spend("another", "bob")
		forged[proof.SpendPayloadOffset]++
		w.want(w.spend(forged), client.Refused, client.Invalid)
	})
}

func TestGatewaysCrashWithASpendInFlight(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		time.AfterFunc(500*time.Millisecond, w.restartGateways)
		w.Every(time.Second, w.Certify)
		w.want(w.spend(w.SpendIn(0, 127, "voucher")), client.Certified, 0)
		w.Do(func() {
			if len(w.Shards[0].Log) != 1 {
				t.Errorf("logged %d times", len(w.Shards[0].Log))
			}
		})
	})
}

func TestGatewayCutOffFromTheShards(t *testing.T) {
	for _, cutOff := range []string{"gateway-0", "gateway-1"} {
		everyWay(t, func(t *testing.T, w *world) {
			w.Do(func() { w.Lose = func(from, to string, _ any) bool { return from == cutOff || to == cutOff } })
			w.Every(time.Second, w.Certify)
			time.Sleep(10 * time.Second)
			w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
		})
	}
}

func TestNoQuorumIsRetriedUntilTheTimeout(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.refuse(wire.NoQuorum)
		w.want(w.spend(w.Spend("voucher", "bob")), client.Refused, client.NoQuorum)

		time.AfterFunc(10*time.Second, func() { w.refuse(0) })
		w.Every(time.Second, w.Certify)
		w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
	})
}

func TestOverloadedIsRetriedOnlyIfAsked(t *testing.T) {
	overload := func(w *world) client.Result {
		w.refuse(wire.Overloaded)
		time.AfterFunc(3*time.Second, func() { w.refuse(0) })
		w.Every(time.Second, w.Certify)
		return w.spend(w.Spend("voucher", "bob"))
	}
	everyWay(t, func(_ *testing.T, w *world) { w.want(overload(w), client.Refused, client.Overloaded) })
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{RetryOverloaded: true})
		w.want(overload(w), client.Certified, 0)
	})
}

func TestNeverRefusedAfterATryThatMayHaveGotThrough(t *testing.T) {
	for _, reason := range []wire.Reason{wire.NoQuorum, wire.Overloaded, wire.Full} {
		everyWay(t, func(_ *testing.T, w *world) {
			w.Do(func() {
				w.Lose = func(_, _ string, m any) bool {
					_, submit := m.(*wire.Submit)
					return submit && w.Shards[0].Refusing == 0
				}
			})
			time.AfterFunc(time.Second, func() {
				w.refuse(reason)
				w.restartGateways()
			})
			w.want(w.spend(w.Spend("voucher", "bob")), client.Unknown, client.Refusal(dispatch.ShardRefusal(reason).Refusal))
		})
	}
}

func TestASpendThatMayBeLoggedIsNotRefusedWhenSentAgain(t *testing.T) {
	for name, send := range map[string]func(*world, proof.Spend){
		"accepted by a call": func(w *world, spend proof.Spend) {
			r, _ := w.client.Fork().Submit(w.t.Context(), spend)
			w.want(r, client.Accepted, 0)
		},
		"still waiting on a stream": func(w *world, spend proof.Spend) {
			stream, results := w.openStream(client.StreamOptions{Interim: true})
			w.must(stream.Spend(0, &spend))
			w.want(<-results, client.Accepted, 0)
		},
		"left unknown by a stream": func(w *world, spend proof.Spend) {
			stream, results := w.openStream(client.StreamOptions{})
			w.must(stream.Spend(0, &spend))
			time.Sleep(moment)
			stream.Close()
			w.want(<-results, client.Unknown, 0)
		},
		"certified": func(w *world, spend proof.Spend) {
			time.AfterFunc(moment, w.Certify)
			w.want(w.spend(spend), client.Certified, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			everyWay(t, func(t *testing.T, w *world) {
				spend := w.Spend("voucher", "bob")
				send(w, spend)
				for i := range 2 { // they come back with no tokens.json, and so refuse every spend
					w.Stop(i)
					w.Start(i, gateway.Config{TokensFile: t.TempDir() + "/tokens.json"})
				}
				time.Sleep(time.Second)
				if r := w.want(w.spend(spend), client.Unknown, client.Unauthorized); !strings.Contains(r.Reason, "an earlier request") {
					t.Errorf("the reason is %q", r.Reason)
				}
				w.want(w.spend(w.Spend("another", "bob")), client.Refused, client.Unauthorized)
			})
		})
	}
}

func TestExpiry(t *testing.T) {
	for _, down := range []bool{false, true} {
		everyWay(t, func(t *testing.T, w *world) {
			time.AfterFunc(moment, func() {
				w.Do(func() { w.Shards[1].Stalled, w.Shards[1].Down = true, [3]bool{down, down, down} })
			})
			w.Every(time.Second, w.Certify)
			outcome := client.Expired
			if down {
				outcome = client.Unknown // nobody can prove that the state is unspent
			}
			r := w.want(w.spend(w.SpendIn(128, 255, "voucher")), outcome, 0)
			if r.Unproven != down || (len(r.Proof) == 0) != down || r.Deadline != 11 || r.AsOfRound < r.Deadline {
				t.Fatalf("expired as %+v", r)
			}
		})
	}
}

const moment = 100 * time.Millisecond

func TestNoGatewayIsUp(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.Stop(0)
		w.Stop(1)
		time.Sleep(time.Second)
		if r := w.want(w.spend(w.Spend("voucher", "bob")), client.Refused, client.Unreachable); !strings.Contains(r.Reason, "no gateway can be reached") {
			t.Fatalf("the reason is %q", r.Reason)
		}
		if _, err := w.client.Status(t.Context()); err == nil {
			t.Fatal("a status from nobody")
		}
	})
}

func TestNewCommitteeIsLearnt(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.HandOver()
		w.HandOver()
		w.Every(time.Second, w.Certify)
		if r := w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0); r.Checkpoint.Epoch != 2 || len(w.client.Handovers()) != 2 {
			t.Fatalf("certified in epoch %d, knowing %d handovers", r.Checkpoint.Epoch, len(w.client.Handovers()))
		}
	})
}

func TestUnspentMustBeFresh(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		spend := w.Spend("voucher", "bob")
		r, _ := w.client.Submit(t.Context(), spend)
		w.want(r, client.Accepted, 0)
		w.Certify()
		time.Sleep(time.Minute)
		r, _ = w.client.Lookup(t.Context(), proof.Hash{}, 0) // the certifiers confirm that no round has followed
		w.want(r, client.Unspent, 0)
		w.Do(func() {
			w.Lose = func(from, _ string, _ any) bool {
				return slices.Contains([]string{"certifier-0", "certifier-1", "certifier-2"}, from)
			}
		})
		if r, err := w.client.Lookup(t.Context(), proof.Hash{}, 0); err == nil || errors.Is(err, client.ErrBadAnswer) {
			t.Fatalf("with three certifiers away: %v, %v", r.Outcome, err)
		}
		r, _ = w.client.Lookup(t.Context(), spend.StateID(), 0)
		w.want(r, client.Spent, 0)
	})
}

func TestRoundsConsistencyAndAudit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		for i := range 60 {
			r, _ := w.client.Submit(ctx, w.Spend(i, "bob"))
			w.want(r, client.Accepted, 0)
			if i%20 == 19 {
				w.Certify()
			}
		}
		w.HandOver()
		w.Certify()
		w.restartGateways() // so that old rounds come from the replicas
		time.Sleep(time.Second)

		second, err := w.client.Round(ctx, 2)
		if err != nil || second.Leaves != 20 {
			t.Fatalf("round 2: %+v, %v", second.Header, err)
		}
		if c, err := w.client.Consistency(ctx, 2, 6); err != nil || c.From != second.Header || c.To.Leaves != 60 {
			t.Fatalf("consistency: %+v, %v", c, err)
		}
		if latest, err := w.client.Latest(ctx); err != nil || latest.Round != 6 {
			t.Fatalf("latest: %+v, %v", latest.Header, err)
		}
		if status, err := w.client.Status(ctx); err != nil || status.Checkpoint.Round != 6 || status.Paused || len(status.Nodes) != 18 {
			t.Fatalf("status: %+v, %v", status, err)
		}
		if _, err := w.client.Round(ctx, 7); err == nil || !strings.Contains(err.Error(), "not certified yet") {
			t.Fatalf("round 7: %v", err)
		}

		// The gateway is lost after shard 0's pages, and the audit must resume with shard 1's.
		w.Do(func() { w.Lose = func(_, to string, _ any) bool { return strings.HasPrefix(to, "aggregator-1") } })
		var shares []float64
		audit, err := w.client.Audit(ctx, 2, 6, func(done float64) {
			shares = append(shares, done)
			if done == 0.5 {
				w.Stop(0)
				w.Stop(1)
				w.Do(func() { w.Lose = nil })
				w.restartGateways()
			}
		})
		if err != nil || audit.Inserted != 40 || len(shares) != proof.Subtrees || !slices.IsSorted(shares) || shares[len(shares)-1] != 1 {
			t.Fatalf("audit: %d inserted, %v, with progress %v", audit.Inserted, err, shares)
		}
	})
}

func TestWatchRoundsRidesOutPausesAndCrashes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		time.AfterFunc(time.Minute, func() {
			w.Certify()
			w.restartGateways()
			w.Certify()
		})
		var seen []uint64
		var stoppedAt time.Time
		err := w.client.WatchRounds(t.Context(), 0, func(c proof.Checkpoint) error {
			seen = append(seen, c.Round)
			if c.Round == 3 {
				stoppedAt = time.Now()
				return context.Canceled
			}
			return nil
		})
		if !errors.Is(err, context.Canceled) || !slices.Equal(seen, []uint64{0, 1, 2, 3}) || time.Since(stoppedAt) != 0 {
			t.Fatalf("saw %v, then %v, %v later", seen, err, time.Since(stoppedAt))
		}
	})
}

func TestPlainHTTPOnlyOnLoopback(t *testing.T) {
	network := gatewaytest.New(t, 1, 1).Public()
	for url, want := range map[string]bool{
		"http://127.0.0.1:1": true, "http://[::1]:1/": true, "http://localhost:1": true, "https://gateway.example": true,
		"http://gateway.example": false, "http://192.0.2.1": false, "gateway.example:7400": false,
	} {
		// New opens no connection.
		if _, err := client.New(network, client.Options{Gateways: []string{url}}); (err == nil) != want {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestAnAuditWaitsForBusyReplicasAndScansNothingTwice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		for i := range 40 {
			r, _ := w.client.Submit(ctx, w.Spend(i, "bob"))
			w.want(r, client.Accepted, 0)
		}
		w.Certify()
		time.Sleep(time.Second)

		replies, served := 0, map[proof.Hash]int{}
		w.Do(func() {
			w.Lose = func(_, _ string, m any) bool {
				if page, ok := m.(*wire.AuditPage); ok {
					replies++
					if replies%40 < 20 {
						*page = wire.AuditPage{ID: page.ID, Error: "busy", Busy: true}
					} else {
						served[page.Next]++
					}
				}
				return false
			}
		})
		if audit, err := w.client.Audit(ctx, 1, 2, nil); err != nil || audit.Inserted != 40 {
			t.Fatalf("audit: %+v, %v", audit, err)
		}
		w.Do(func() {
			if len(served) < proof.Subtrees {
				t.Errorf("only %d pages were served", len(served))
			}
			for next, times := range served {
				if times > 1 {
					t.Errorf("the page before %s was served %d times", next, times)
				}
			}
		})
	})
}

func TestALookupSaysThatAStateIsPending(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		spend := w.Spend("voucher", "bob")
		stream, results := w.openStream(client.StreamOptions{})
		want := func(outcome client.Outcome, pending bool) {
			t.Helper()
			called, err := w.client.Lookup(t.Context(), spend.StateID(), 0)
			if err := errors.Join(err, stream.Lookup(0, spend.StateID(), 0)); err != nil {
				t.Fatal(err)
			}
			for _, r := range []client.Result{called, <-results} {
				if r.Outcome != outcome || r.Pending != pending {
					t.Fatalf("got %v, pending %v; want %v, pending %v", r.Outcome, r.Pending, outcome, pending)
				}
			}
		}
		want(client.Unspent, false)
		if r, _ := w.client.Submit(t.Context(), spend); r.Outcome != client.Accepted {
			t.Fatal(r.Outcome)
		}
		want(client.Unspent, true)
		w.Certify()
		want(client.Spent, false)
	})
}
