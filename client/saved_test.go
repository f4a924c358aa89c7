package client_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

// troubledRounds has fault before each read.
type troubledRounds struct {
	client.Folder
	fault func() error
}

func (s troubledRounds) LoadRound(network proof.Hash) ([]byte, error) {
	if err := s.fault(); err != nil {
		return nil, err
	}
	return s.Folder.LoadRound(network)
}

var errBadSector = errors.New("a bad sector")

// saveRoundSix returns the folder of a wallet that has spent the voucher in round 6.
func (w *world) saveRoundSix(start func(client.Options) wallet) (client.Folder, *proof.Checkpoint) {
	folder := client.Folder(w.t.TempDir())
	first := start(client.Options{Rounds: folder})
	defer first.Close()
	return folder, w.holdRound(first)
}

func TestAFirstSpendWaitsForASlowSavedRound(t *testing.T) {
	for _, upTo := range []uint64{3, 20} {
		everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
			folder, held := w.saveRoundSix(start)
			w.goBack(upTo)
			c := start(client.Options{Rounds: troubledRounds{folder, func() error { time.Sleep(8 * time.Second); return nil }}})
			w.Every(time.Second, w.Certify)
			wantFork(t, c.spend(w.Spend("voucher", "eve")).Err, held)
			c.Close()
			_, err := start(client.Options{Rounds: folder}).Latest(t.Context())
			wantFork(t, err, held)
			time.Sleep(time.Minute) // until the reads have ended
		})
	}
}

// A phone that has only datagrams gets no consistency proof either.
func TestASlowSavedRoundGuardsAClientThatGetsNoConsistencyProof(t *testing.T) {
	for upTo, want := range map[uint64]client.Outcome{0: client.Certified, 20: client.Unknown} {
		everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
			folder, _ := w.saveRoundSix(start)
			if upTo != 0 {
				w.goBack(upTo)
			}
			w.Do(func() {
				w.Lose = func(_, _ string, m any) bool {
					_, isProof := m.(*wire.Consistency)
					return isProof
				}
			})
			w.Every(time.Second, w.Certify)
			c := start(client.Options{Rounds: troubledRounds{folder, func() error { time.Sleep(8 * time.Second); return nil }}})
			w.want(c.spend(w.Spend("another", "eve")), want, 0)
			c.Close()
			time.Sleep(time.Minute)
		})
	}
}

func TestNothingIsSentOrSavedUntilTheSavedRoundHasBeenRead(t *testing.T) {
	faults := map[string]func() error{
		"fails": func() error { return errBadSector },
		"hangs": func() error { time.Sleep(2 * time.Minute); return errBadSector },
	}
	for name, fault := range faults {
		bubble.Run(t, name, func(t *testing.T) {
			w, ctx := newWorld(t, client.Options{}), t.Context()
			folder, held := w.saveRoundSix(func(o client.Options) wallet { return w.startWallet(o, false) })
			before := string(surely(folder.LoadRound(w.Public().ID)))
			w.goBack(20)
			var mended, dialled atomic.Bool
			c := w.startWallet(client.Options{
				Timeout: 5 * time.Second,
				Rounds: troubledRounds{folder, func() error {
					if mended.Load() {
						return nil
					}
					return fault()
				}},
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					dialled.Store(true)
					return w.Dial(ctx, network, address)
				},
			}, false)
			spend := w.Spend("voucher", "eve")
			for name, call := range map[string]func() error{
				"spend":       func() error { return errors.New(w.want(c.spend(spend), client.Unknown, 0).Reason) },
				"lookup":      func() error { return errorOf(c.Lookup(ctx, spend.StateID(), 0)) },
				"prepare":     func() error { return c.Prepare(ctx) },
				"stream":      func() error { return errorOf(c.SpendAll(ctx, []proof.SignedSpend{spend.Signed()})) },
				"status":      func() error { return errorOf(c.Status(ctx)) },
				"latest":      func() error { return errorOf(c.Latest(ctx)) },
				"round":       func() error { return errorOf(c.Round(ctx, 1)) },
				"consistency": func() error { return errorOf(c.Consistency(ctx, 1, 2)) },
				"watch": func() error {
					return c.WatchRounds(ctx, 1, func(proof.Checkpoint) error { return errors.New("a round") })
				},
				"prove": func() error { _, _, err := c.Prove(ctx, []proof.Hash{{}}, 0); return err },
			} {
				began := time.Now()
				if err := call(); err == nil || !strings.Contains(err.Error(), "the saved round cannot be read") || time.Since(began) > 5*time.Second {
					t.Errorf("%s took %v, and gave %v", name, time.Since(began), err)
				}
			}
			if c.Close(); dialled.Load() || string(surely(folder.LoadRound(w.Public().ID))) != before {
				t.Errorf("it has called a gateway (%v), or replaced the saved round", dialled.Load())
			}
			mended.Store(true)
			w.CertifyAfter(time.Second)
			_, err := c.Latest(ctx)
			wantFork(t, err, held)
			c.Close()
			time.Sleep(2 * time.Minute)
		})
	}
}

// Another process may have saved a later round.
func TestARoundIsNotSavedOverOneThatCannotBeRead(t *testing.T) {
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		var broken atomic.Bool
		folder := client.Folder(t.TempDir())
		c := start(client.Options{Rounds: troubledRounds{folder, func() error {
			if broken.Load() {
				return errBadSector
			}
			return nil
		}}})
		w.must(c.Prepare(t.Context()))
		broken.Store(true)
		w.holdRound(c)
		c.Close()
		if _, err := folder.LoadRound(w.Public().ID); err == nil {
			t.Error("it was saved after a read had failed")
		}
		broken.Store(false)
		c.Close()
		surely(folder.LoadRound(w.Public().ID))
	})
}

// The idle process knows nothing of the rounds that were lost, so it follows the network that went back.
func TestAProcessSavesOverAnothersRoundOnlyIfThatIsOnItsChain(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
			folder := client.Folder(t.TempDir())
			idle, busy := start(client.Options{Rounds: folder}), start(client.Options{Rounds: folder})
			w.must(idle.Prepare(t.Context()))
			held := w.holdRound(busy)
			busy.Close()
			before := string(surely(folder.LoadRound(w.Public().ID)))
			var told *shown
			if wentBack {
				told = w.goBack(20)
			}
			w.Every(time.Second, w.Certify)
			time.Sleep(time.Minute)
			w.want(idle.spend(w.Spend("another", "bob")), client.Certified, 0)
			idle.Close()
			time.Sleep(moment)
			if kept := string(surely(folder.LoadRound(w.Public().ID))) == before; kept != wentBack || wentBack && !told.has(held.Header) {
				t.Errorf("the network went back: %v; the round was kept: %v; or nobody was shown it", wentBack, kept)
			}
		})
	}
}

func TestADamagedSavedRoundIsKeptAndStopsSpendsUntilItIsDeleted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		folder, _ := w.saveRoundSix(func(o client.Options) wallet { return w.startWallet(o, false) })
		path := filepath.Join(string(folder), "round-"+w.Public().ID.String()+".json")
		flipped := surely(os.ReadFile(path))
		flipped[200] ^= 1
		w.Every(time.Second, w.Certify)
		for i, text := range []string{"", "{}", `{"checkpoint":"01","handovers":["zz"]}`, string(flipped)} {
			w.must(os.WriteFile(path, []byte(text), 0o600))
			c := w.startWallet(client.Options{Sent: folder}, false)
			r := w.want(c.spend(w.Spend(i, "bob")), client.Unknown, 0)
			if c.Close(); string(surely(os.ReadFile(path))) != text || !strings.Contains(r.Reason, "damaged; delete it") {
				t.Errorf("%q was replaced, or the reason is wrong: %s", text, r.Reason)
			}
			w.must(os.Remove(path))
			w.want(c.spend(w.Spend(i, "bob")), client.Certified, 0)
			c.Close()
		}
	})
}

func TestASavedRoundOfAFinishedEpochIsNoDamage(t *testing.T) {
	everyWallet(t, func(_ *testing.T, w *world, start func(client.Options) wallet) {
		folder, _ := w.saveRoundSix(start)
		w.Network = w.PutBack(1)
		w.HandOver()
		w.restartGateways()
		w.Every(time.Second, w.Certify)
		fresh := start(client.Options{})
		w.want(fresh.spend(w.Spend("another", "bob")), client.Certified, 0)
		network := *w.Public()
		network.Handovers = fresh.Handovers()
		c := surely(client.New(&network, client.Options{Rounds: folder, Dial: w.Dial}))
		defer c.Close()
		w.want(surely(c.Spend(w.t.Context(), w.Spend("a third", "bob"))), client.Certified, 0)
	})
}

// sluggish takes 3 s over each call.
type sluggish struct{ client.Folder }

func (s sluggish) LoadRound(network proof.Hash) ([]byte, error) {
	time.Sleep(3 * time.Second)
	return s.Folder.LoadRound(network)
}

func (s sluggish) Add(sends []client.Send) error {
	time.Sleep(3 * time.Second)
	return s.Folder.Add(sends)
}

func (s sluggish) Remove(sends []client.Send) error {
	time.Sleep(3 * time.Second)
	return s.Folder.Remove(sends)
}

func TestASpendsWaitsForItsStoresAreAPartOfItsTimeout(t *testing.T) {
	for _, refusal := range []wire.Reason{0, wire.NoQuorum} {
		for _, timeout := range []time.Duration{4 * time.Second, 8 * time.Second} {
			everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
				w.refuse(refusal)
				c := start(client.Options{Sent: sluggish{client.Folder(t.TempDir())}, Timeout: timeout})
				began := time.Now()
				r := c.spend(w.SpendIn(0, 127, "voucher"))
				if took := time.Since(began); r.Outcome != client.Unknown || took > timeout+50*time.Millisecond { // a stream's tick
					t.Errorf("with a timeout of %v, it was %v after %v", timeout, r.Outcome, took)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}
