package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// shown is what the certifiers have been told by way of Witness.
type shown struct {
	mu     sync.Mutex
	rounds map[proof.Header]bool
	proofs int // of consistency, that gateways have asked for
}

func (w *world) watchWitnesses(lose func(from, to string, m any) bool) *shown {
	s := &shown{rounds: map[proof.Header]bool{}}
	w.Do(func() {
		w.Lose = func(from, to string, m any) bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			switch m := m.(type) {
			case *wire.Witnessed:
				s.rounds[m.Round.Header] = true
			case *wire.ConsistencyRequest:
				s.proofs++
			}
			return lose != nil && lose(from, to, m)
		}
	})
	return s
}

func (s *shown) has(h proof.Header) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rounds[h]
}

// holdRound has a wallet spend the voucher in round 6.
func (w *world) holdRound(c wallet) *proof.Checkpoint {
	for range 4 {
		w.CertifyAfter(time.Second)
	}
	time.AfterFunc(time.Second, w.Certify)
	return w.want(c.spend(w.Spend("voucher", "bob")), client.Certified, 0).Checkpoint
}

// goBack puts the network back to round 1, lets it run up to a round, and starts its gateways.
func (w *world) goBack(upTo uint64) *shown {
	w.Network = w.PutBack(1)
	for round := uint64(1); round < upTo; round++ {
		w.CertifyAfter(time.Second)
	}
	s := w.watchWitnesses(nil)
	w.restartGateways()
	return s
}

func wantFork(t *testing.T, err error, held *proof.Checkpoint) {
	t.Helper()
	if fork, is := errors.AsType[*client.ForkError](err); !is || fork.Held.Header != held.Header {
		t.Errorf("got %v, want a fork from round %d", err, held.Round)
	}
}

// The next round of the network that went back is below the held one, the same, its child, or far beyond.
func TestAWalletTakesNoAnswerFromANetworkThatWentBackAndReportsIt(t *testing.T) {
	for _, upTo := range []uint64{3, 5, 6, 20} {
		for _, restarts := range []bool{false, true} {
			everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
				o := client.Options{Sent: client.Folder(t.TempDir())}
				c := start(o)
				held := w.holdRound(c)
				if restarts {
					c.Close()
				}
				shown := w.goBack(upTo)
				if restarts {
					c = start(o)
				}
				time.Sleep(time.Second)
				w.Every(time.Second, w.Certify)
				for range 2 {
					r := c.spend(w.Spend("voucher", "eve"))
					if wantFork(t, r.Err, held); r.Outcome != client.Unknown || !shown.has(held.Header) {
						t.Fatalf("at round %d the second spend is %v; reported: %v", upTo, r.Outcome, shown.has(held.Header))
					}
				}
				_, err := c.Lookup(t.Context(), proof.Hash{}, 0)
				wantFork(t, err, held)
				_, _, err = c.Prove(t.Context(), []proof.Hash{{}}, 0)
				wantFork(t, err, held)
				_, err = c.Latest(t.Context())
				wantFork(t, err, held)
			})
		}
	}
}

// Its newest round is a true one, so nothing is wrong yet.
func TestAnIdleStreamOrALookupReportsANetworkBeforeItsFirstRound(t *testing.T) {
	for _, streams := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w, o := newWorld(t, client.Options{}), client.Options{Sent: client.Folder(t.TempDir())}
			first := w.startWallet(o, false)
			held := w.holdRound(first)
			first.Close()
			shown := w.goBack(1)
			if c := w.startWallet(o, streams); !streams {
				if r, err := c.Lookup(t.Context(), new(w.Spend("voucher", "bob")).StateID(), 0); err == nil || c.WrongAnswers() != 0 {
					t.Errorf("the spent state is %v, with %d wrong answers", r.Outcome, c.WrongAnswers())
				}
			}
			if time.Sleep(time.Second); !shown.has(held.Header) {
				t.Error("the certifiers were not shown the held round")
			}
		})
	}
}

// The wallet's network file knows only the first committee, and so does the network.
func TestANetworkThatWentBackPastAHandoverIsShownIt(t *testing.T) {
	for _, upTo := range []uint64{1, 20} {
		bubble.Test(t, func(t *testing.T) {
			w, o := newWorld(t, client.Options{}), client.Options{Sent: client.Folder(t.TempDir())}
			w.HandOver()
			first := w.startWallet(o, false)
			w.holdRound(first)
			first.Close()
			shown := w.goBack(upTo)
			if r, err := w.startWallet(o, false).Lookup(t.Context(), proof.Hash{}, 0); err == nil || !shown.has(first.Handovers()[0].Header) {
				t.Errorf("at round %d: %v, %v", upTo, r.Outcome, err)
			}
		})
	}
}

// That is how operators go on from a backup: no key of the old committee counts afterwards.
func TestARoundOfAFinishedEpochIsNoLongerHeld(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		c := start(client.Options{})
		w.holdRound(c)
		w.Network = w.PutBack(1)
		w.HandOver()
		shown := w.watchWitnesses(nil)
		w.restartGateways()
		w.Every(time.Second, w.Certify)
		time.Sleep(time.Second)
		if r := c.spend(w.Spend("another", "bob")); r.Outcome != client.Certified || len(shown.rounds) > 0 {
			t.Errorf("%v: %s; %d rounds were reported", r.Outcome, r.Reason, len(shown.rounds))
		}
	})
}

func TestAnHonestNetworkCostsNoProofAtFirstContactOrAfterAPause(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		o := client.Options{Gateways: w.Public().Gateways[:1], Sent: client.Folder(t.TempDir())}
		first := start(o)
		w.holdRound(first)
		first.Close()
		w.Skip(1000)
		w.restartGateways()
		shown := w.watchWitnesses(nil)
		c := start(o)
		spend := func() error {
			time.AfterFunc(time.Second, w.Certify)
			return w.want(c.spend(w.Spend(time.Now(), "bob")), client.Certified, 0).Err
		}
		for i, ask := range []func() error{
			spend, spend, spend,
			func() error { _, err := c.Lookup(t.Context(), proof.Hash{}, 0); return err },
			func() error { _, _, err := c.Prove(t.Context(), []proof.Hash{{}}, 0); return err },
			func() error { _, err := c.Latest(t.Context()); return err },
			spend,
		} {
			w.CertifyAfter(5 * time.Second)
			w.CertifyAfter(time.Second)
			time.Sleep(moment)
			if err := ask(); err != nil || shown.proofs > 0 || len(shown.rounds) > 0 {
				t.Fatalf("step %d: %v; %d proofs were fetched, and %d rounds reported", i, err, shown.proofs, len(shown.rounds))
			}
		}
	})
}

func TestAGatewayThatCannotSayCostsOneProof(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		c := start(client.Options{})
		w.holdRound(c)
		shown := w.watchWitnesses(func(_, _ string, m any) bool {
			_, hasHashes := m.(*wire.Rounds)
			return hasHashes
		})
		w.Skip(10)
		time.AfterFunc(moment, w.Certify)
		if w.want(c.spend(w.Spend("another", "bob")), client.Certified, 0); shown.proofs != 1 {
			t.Errorf("%d proofs were fetched", shown.proofs)
		}
	})
}

func TestAGatewayThatGivesNoProofIsLeftAndIsNoFork(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		c := start(client.Options{})
		w.holdRound(c)
		for i, mute := range []string{"gateway-0", "gateway-1"} {
			shown := w.watchWitnesses(func(_, to string, m any) bool {
				_, isProof := m.(*wire.Consistency)
				_, hasHashes := m.(*wire.Rounds)
				return (isProof || hasHashes) && to == mute
			})
			w.Skip(10) // or the gateway would know the held round's hash by itself
			w.CertifyAfter(5 * time.Second)
			time.AfterFunc(moment, w.Certify)
			if r := c.spend(w.Spend(i, "bob")); r.Outcome != client.Certified || c.WrongAnswers() > 0 || len(shown.rounds) > 0 {
				t.Fatalf("%v: %s", r.Outcome, r.Reason)
			}
		}
	})
}

func TestAFirstReadAfterOperatorsGoOnFromABackupIsAnswered(t *testing.T) {
	for name, read := range map[string]func(context.Context, wallet) error{
		"Lookup": func(ctx context.Context, c wallet) error { _, err := c.Lookup(ctx, proof.Hash{}, 0); return err },
		"Latest": func(ctx context.Context, c wallet) error { _, err := c.Latest(ctx); return err },
		"Prove": func(ctx context.Context, c wallet) error {
			_, _, err := c.Prove(ctx, []proof.Hash{{}}, 0)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{})
				w.Skip(1000)
				w.restartGateways()
				c := w.startWallet(client.Options{}, false)
				w.holdRound(c)
				w.Network = w.PutBack(1)
				w.HandOver()
				w.restartGateways()
				w.Every(time.Second, w.Certify)
				time.Sleep(2 * time.Second)
				if err := read(t.Context(), c); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
