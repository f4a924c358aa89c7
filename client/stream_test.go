package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

func TestStreamGivesOneFinalResultARequestUnderFaults(t *testing.T) {
	for seed := range uint64(6) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{Carrier: client.Carrier(seed % 2), Timeout: time.Minute})
			stream, results := w.openStream(client.StreamOptions{Interim: true})
			rng, losses := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			w.Do(func() {
				w.Lose = func(_, _ string, m any) bool {
					_, status := m.(*wire.Status)
					return !status && losses.IntN(10) == 0
				}
			})
			w.Every(time.Second, w.Certify)
			const requests, states = 300, 100
			for tag := range uint64(requests) {
				spend := w.Spend(tag%states, tag)
				if err := stream.Spend(tag, &spend); err != nil {
					t.Fatal(err)
				}
				switch rng.IntN(40) {
				case 0:
					w.restartGateways()
				case 1:
					w.Elect(uint16(rng.IntN(2)), rng.IntN(3))
				}
				time.Sleep(time.Duration(rng.IntN(20)) * time.Millisecond)
			}
			if err := stream.Drain(t.Context()); err != nil {
				t.Fatal(err)
			}

			last, bound, winners := map[uint64]client.Outcome{}, map[proof.Hash]proof.Hash{}, 0
			for range len(results) {
				r := <-results
				if before, seen := last[r.Tag]; seen && (before != client.Accepted || r.Outcome == client.Accepted) {
					t.Fatalf("seed %d: tag %d got %v after %v", seed, r.Tag, r.Outcome, before)
				}
				last[r.Tag] = r.Outcome
				if r.Outcome == client.Accepted {
					continue
				}
				if r.Outcome == client.Certified {
					winners++
				} else {
					w.want(r, client.Conflict, 0)
				}
				if payload, seen := bound[r.StateID]; seen && payload != r.Payload {
					t.Fatalf("seed %d: a state has two payloads", seed)
				}
				bound[r.StateID] = r.Payload
			}
			if len(last) != requests || winners != states {
				t.Fatalf("seed %d: %d requests were answered, and %d won", seed, len(last), winners)
			}
		})
	}
}

func TestStreamBacklogAndClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		stream, results := w.openStream(client.StreamOptions{MaxPending: 1})
		spend := w.Spend("voucher", "bob")
		if first, second := stream.Spend(1, &spend), stream.Lookup(2, proof.Hash{}, 0); first != nil || !errors.Is(second, client.ErrBacklog) {
			t.Fatalf("got %v, then %v", first, second)
		}
		time.Sleep(time.Second)
		stream.Close()
		if r := w.want(<-results, client.Unknown, 0); r.Tag != 1 || r.Deadline == 0 || len(results) != 0 {
			t.Fatalf("closing reported %+v and %d more", r, len(results))
		}
		if err := stream.Spend(3, &spend); !errors.Is(err, client.ErrClosed) {
			t.Fatalf("after closing: %v", err)
		}
	})
}

// mutedConn loses what is sent either way while it is muted.
type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutedConn) Write(b []byte) (int, error) {
	if c.muted.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c mutedConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.muted.Load() {
			return n, err
		}
	}
}

func TestSilentGatewayIsLeftButASlowRoundIsWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		var muted [8]atomic.Bool
		var dials atomic.Int32
		w.client, _ = client.New(w.Public(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := w.Dial(ctx, network, address)
			return mutedConn{conn, &muted[dials.Add(1)]}, err
		}})
		stream, results := w.openStream(client.StreamOptions{})
		spend := func(name string, wantDials int32) {
			t.Helper()
			time.AfterFunc(8*time.Second, w.Certify)
			if err := stream.Spend(0, new(w.Spend(name, "bob"))); err != nil {
				t.Fatal(err)
			}
			w.want(<-results, client.Certified, 0)
			if dials.Load() != wantDials {
				t.Fatalf("%s: %d connections, want %d", name, dials.Load(), wantDials)
			}
		}
		time.Sleep(time.Minute)
		spend("slow round", 1)
		muted[1].Store(true)
		spend("silent gateway", 2)

		w.Every(time.Second, w.Certify)
		w.want(w.spend(w.Spend("call", "bob")), client.Certified, 0)
		muted[3].Store(true)
		w.want(w.spend(w.Spend("call to a silent gateway", "bob")), client.Certified, 0)
	})
}

func TestToken(t *testing.T) {
	for _, carrier := range []client.Carrier{client.WebSocket, client.GRPC} {
		bubble.Test(t, func(t *testing.T) {
			path := t.TempDir() + "/tokens.json"
			secret, err := access.AddToken(path, access.Token{Name: "shop"})
			if err != nil {
				t.Fatal(err)
			}
			w := newWorld(t, client.Options{Carrier: carrier, Token: secret})
			for i := range 2 {
				w.Stop(i)
				w.Start(i, gateway.Config{TokensFile: path})
			}
			w.Every(time.Second, w.Certify)
			w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
			w.openStream(client.StreamOptions{})

			w.client, _ = client.New(w.Public(), client.Options{Carrier: carrier, Token: "wrong", NewSpends: true, Dial: w.Dial})
			w.want(w.spend(w.Spend("another", "bob")), client.Refused, client.Unauthorized)
			if _, err := w.client.OpenStream(t.Context(), client.StreamOptions{OnResult: func(*client.Result) {}}); err == nil {
				t.Fatal("opened a stream with a wrong token")
			}
		})
	}
}

// The fetch of a new committee must hold up nothing but the connection that needs it.
func TestAStreamLeavesAGatewayThatHangsWhenAskedForTheNewCommittee(t *testing.T) {
	for _, carrier := range []client.Carrier{client.WebSocket, client.GRPC} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{})
			var home atomic.Pointer[string]
			w.client, _ = client.New(w.Public(), client.Options{Carrier: carrier, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				first := home.CompareAndSwap(nil, &address)
				if !first && address == *home.Load() {
					<-t.Context().Done()
					return nil, net.ErrClosed
				}
				return w.Dial(ctx, network, address)
			}})
			stream, results := w.openStream(client.StreamOptions{})
			w.HandOver()
			began := time.Now()
			time.AfterFunc(moment, w.Certify)
			w.must(stream.Spend(0, new(w.Spend("voucher", "bob"))))
			w.want(<-results, client.Certified, 0)
			if took := time.Since(began); took > 1500*time.Millisecond {
				t.Fatalf("the spend took %v", took)
			}
		})
	}
}

func TestAStreamThatMissesAnExpiryFindsItInTheRounds(t *testing.T) {
	for _, carrier := range []client.Carrier{client.WebSocket, client.GRPC} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{Carrier: carrier})
			stream, results := w.openStream(client.StreamOptions{Interim: true})
			const spends = 20
			for i := range spends {
				w.must(stream.Spend(0, new(w.SpendIn(128, 255, i))))
			}
			for range spends {
				w.want(<-results, client.Accepted, 0)
			}
			w.Do(func() { w.Shards[1].Stalled, w.Shards[1].Down = true, [3]bool{true, true, true} })
			w.restartGateways() // which forget the spends
			w.Every(time.Second, w.Certify)
			for range spends {
				if r := w.want(<-results, client.Unknown, 0); !r.Unproven || r.Deadline != 11 || r.AsOfRound < r.Deadline {
					t.Fatalf("expired as %+v", r)
				}
			}
		})
	}
}

func TestAStreamDoesNotWaitForAGatewayThatHangsInItsHandshake(t *testing.T) {
	for _, carrier := range []client.Carrier{client.WebSocket, client.GRPC} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, client.Options{Carrier: carrier})
			w.wires[0].frozen.Store(true)
			for range 2 { // each gateway is dealt first once
				stream, _ := w.openStream(client.StreamOptions{})
				began := time.Now()
				stream.Close()
				if took := time.Since(began); took > moment {
					t.Errorf("closing took %v", took)
				}
			}
			w.wires[1].frozen.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := time.Now()
			_, err := w.client.OpenStream(ctx, client.StreamOptions{OnResult: func(*client.Result) {}})
			if took := time.Since(began); err == nil || took > time.Second+moment {
				t.Errorf("opening took %v: %v", took, err)
			}
		})
	}
}

// After 13 s the spend has two tries on its one link: the one that was accepted, and a new one.
func TestAStreamSendsAgainWhenItLosesALinkThatHasTwoTriesOfASpend(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		c, err := client.New(w.Public(), client.Options{Gateways: w.Public().Gateways[:1], Dial: w.Dial, Timeout: 25 * time.Second})
		w.must(err)
		defer c.Close()
		w.client = c
		stream, results := w.openStream(client.StreamOptions{})
		w.must(stream.Spend(1, new(w.Spend("voucher", "bob"))))
		time.Sleep(15 * time.Second)
		w.restartGateways()
		w.Certify()
		w.want(<-results, client.Certified, 0)
	})
}
