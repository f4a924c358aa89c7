package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/puppet"
)

func puppetClient(t *testing.T, network *proof.Network, gateways ...*puppet.Gateway) *client.Client {
	urls, dial := puppet.InMemory(t, gateways...)
	c, err := client.New(network, client.Options{Gateways: urls, Dial: dial})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// readsOfRound2 are all the ways to a round. Each returns the root that it believes.
var readsOfRound2 = map[string]func(context.Context, *client.Client) (proof.Hash, error){
	"round": func(ctx context.Context, c *client.Client) (proof.Hash, error) {
		got, err := c.Round(ctx, 2)
		return got.Root, err
	},
	"consistency": func(ctx context.Context, c *client.Client) (proof.Hash, error) {
		got, err := c.Consistency(ctx, 1, 2)
		return got.To.Root, err
	},
	"watch": func(ctx context.Context, c *client.Client) (root proof.Hash, err error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		err = c.WatchRounds(ctx, 0, func(got proof.Checkpoint) error {
			if got.Round < 2 {
				return nil
			}
			root = got.Root
			return context.Canceled
		})
		if errors.Is(err, context.Canceled) {
			return root, nil
		}
		return root, err
	},
}

// One replacement is enough: online, it does not help that four of the signers still sit.
func TestAFinishedEpochGivesNoAnswer(t *testing.T) {
	for _, replaced := range []int{1, 5} {
		bubble.Test(t, func(t *testing.T) {
			truth, forged := puppet.NewHistory("bob").Wait(3).Replace(replaced), puppet.NewHistory("eve")
			c, ctx := puppetClient(t, truth.Network, puppet.New(forged)), t.Context()
			if r, _ := c.Spend(ctx, forged.Spend); r.Outcome != client.Unknown {
				t.Errorf("a spend is %v", r.Outcome)
			}
			if r, err := c.Lookup(ctx, forged.Spend.StateID(), 0); err == nil {
				t.Errorf("a lookup is %v", r.Outcome)
			}
			if _, err := c.Latest(ctx); !errors.Is(err, proof.ErrStale) {
				t.Errorf("the latest round: %v", err)
			}
			if _, err := c.Status(ctx); !errors.Is(err, proof.ErrStale) {
				t.Errorf("the status: %v", err)
			}
			c = puppetClient(t, truth.Network, puppet.New(forged), puppet.New(truth))
			for _, c := range []*client.Client{c, c.Fork()} { // each starts at another gateway
				defer c.Close()
				if r, err := c.Spend(ctx, forged.Spend); r.Outcome != client.Conflict {
					t.Errorf("beside an honest gateway, a spend is %v: %v", r.Outcome, err)
				}
			}
		})
	}
}

func TestOldRoundsAreReadOnlyThroughAHistoryPath(t *testing.T) {
	truth, forged := puppet.NewHistory("bob").Wait(3).Replace(5), puppet.NewHistory("eve").Wait(10)
	for name, read := range readsOfRound2 {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				root, err := read(t.Context(), puppetClient(t, truth.Network, puppet.New(truth)))
				if err != nil || root != truth.Tree.Root() {
					t.Errorf("from an honest gateway: %v", err)
				}
				_, err = read(t.Context(), puppetClient(t, truth.Network, puppet.New(forged)))
				if !errors.Is(err, client.ErrBadAnswer) {
					t.Errorf("from a gateway with five retired keys: %v", err)
				}
			})
		})
	}
}

func TestWatchRoundsCrossesLongEpochs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		truth, next := puppet.NewHistory("bob").Wait(200).Replace(5), uint64(0)
		err := puppetClient(t, truth.Network, puppet.New(truth)).WatchRounds(t.Context(), 0, func(got proof.Checkpoint) error {
			if got.Header != truth.Rounds[next].Header || got.Header == truth.Latest().Header {
				return context.Canceled
			}
			next++
			return nil
		})
		if !errors.Is(err, context.Canceled) || next != truth.Latest().Header.Round {
			t.Fatalf("it ended at round %d: %v", next, err)
		}
	})
}

// A client with an old network file cannot know better at first. It must not stay stuck on the forged round's number.
func TestAForgedRoundNumberEndsWithItsEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		forged := puppet.NewHistory("eve").Wait(50)
		g := puppet.New(forged)
		c := puppetClient(t, forged.Network, g)
		if _, err := c.Latest(t.Context()); err != nil {
			t.Fatal(err)
		}
		g.Show(puppet.NewHistory("bob").Replace(5))
		if _, err := c.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		if r, err := c.Lookup(t.Context(), proof.Hash{}, 0); r.Outcome != client.Unspent {
			t.Fatalf("%v: %v", r.Outcome, err)
		}
	})
}

// The proof is held up until the client has learned that its epoch is over.
func TestASpendInFlightAcrossAHandoverIsCertified(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		var late []func()
		w.Do(func() {
			w.Lose = func(from, to string, m any) bool {
				if _, ok := m.(*wire.Answers); !ok || len(w.Chain.Rounds) != 3 {
					return false
				}
				late = append(late, func() { w.Arrive(from, to, m) })
				return true
			}
		})
		time.AfterFunc(200*time.Millisecond, func() {
			w.Certify()
			w.Do(func() { w.Lose = nil })
			w.HandOver()
			w.Certify()
			time.Sleep(10 * time.Millisecond)
			if _, err := w.client.Latest(t.Context()); err != nil || len(late) == 0 {
				t.Errorf("%d answers were held up: %v", len(late), err)
			}
			for _, arrive := range late {
				arrive()
			}
		})
		r := w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
		if r.Round != 2 || r.Checkpoint.Epoch != 1 {
			t.Fatalf("bound in round %d, and proved in epoch %d", r.Round, r.Checkpoint.Epoch)
		}
	})
}

func TestAStoppedNetworkHasAStatusAfterAReplacement(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		truth := puppet.NewHistory("bob").Wait(3).Replace(1)
		gateway := puppet.New(truth)
		gateway.Cold = true
		if status, err := puppetClient(t, truth.Network, gateway).Status(t.Context()); err != nil || !status.Paused {
			t.Errorf("got %+v, %v", status, err)
		}
	})
}
