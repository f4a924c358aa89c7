package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

const (
	// spell is how long each kind of read is timed: less than a state stays recent.
	spell = 1500 * time.Millisecond
	// callers is how many make single calls at once, each on its own connection.
	callers = 64
	// streams each keep window lookups unanswered.
	streams, window = 16, 256
	recentStates    = 1000
)

func randomHash() (h proof.Hash) {
	_, _ = crand.Read(h[:]) // it cannot fail
	return h
}

// spendSome certifies new states, and returns their results.
func (n *network) spendSome(ctx context.Context, count int) ([]client.Result, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	results, errs := make([]client.Result, count), make([]error, count)
	var group sync.WaitGroup
	for i := range count {
		group.Go(func() {
			results[i], errs[i] = n.client.Spend(ctx, proof.SignSpend(n.public.ID, key, randomHash(), randomHash()))
		})
	}
	group.Wait()
	for i, r := range results {
		if errs[i] == nil && r.Outcome != client.Certified {
			return nil, fmt.Errorf("a spend was %s: %s", r.Outcome, r.Reason)
		}
	}
	return results, errors.Join(errs...)
}

// repeat has each worker call work again and again for one spell. It returns
// how long each call took, sorted.
func repeat(from *client.Client, workers int, work func(*client.Client) error) ([]time.Duration, error) {
	waits, errs := make([][]time.Duration, workers), make([]error, workers)
	end := time.Now().Add(spell)
	var group sync.WaitGroup
	for i := range workers {
		group.Go(func() {
			c := from.Fork()
			defer c.Close()
			for start := time.Now(); errs[i] == nil && start.Before(end); start = time.Now() {
				errs[i] = work(c)
				waits[i] = append(waits[i], time.Since(start))
			}
		})
	}
	group.Wait()
	return slices.Sorted(slices.Values(slices.Concat(waits...))), errors.Join(slices.CompactFunc(errs, sameFate)...)
}

func sameFate(a, b error) bool { return (a == nil) == (b == nil) }

// timeCalls describes a call's wait with one caller, and its rate with many.
func timeCalls(from *client.Client, call func(*client.Client) error) (string, error) {
	alone, err := repeat(from, 1, call)
	if err != nil {
		return "", err
	}
	together, err := repeat(from, callers, call)
	return fmt.Sprintf("%s alone, %.0f/s by %d callers", typicalAndWorst(alone), float64(len(together))/spell.Seconds(), callers), err
}

// typicalAndWorst describes sorted waits, of which there is at least one.
func typicalAndWorst(waits []time.Duration) string {
	at := func(p int) float64 { return waits[len(waits)*p/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f ms", at(50), at(99))
}

// lookUp returns a call that looks up one state after another.
func lookUp(ctx context.Context, state func() proof.Hash, want client.Outcome) func(*client.Client) error {
	return func(c *client.Client) error {
		r, err := c.Lookup(ctx, state(), 0)
		return cmp.Or(err, expect(r.Outcome, want))
	}
}

func expect(got, want client.Outcome) error {
	if got != want {
		return fmt.Errorf("an answer was %s, not %s", got, want)
	}
	return nil
}

// oldState draws from the states of the genesis, which must have some.
func (n *network) oldState() proof.Hash {
	old := genesis.Generated{Leaves: n.public.Generated.Leaves, Seed: n.public.Generated.Seed}
	return old.Leaf(rand.N(old.Leaves)).ID
}

// streamLookups returns how many lookups a second are answered on streams.
func (n *network) streamLookups(ctx context.Context, state func() proof.Hash, want client.Outcome) (float64, error) {
	counts, errs := make([]int, streams), make([]error, streams)
	start := time.Now()
	var group sync.WaitGroup
	for i := range streams {
		group.Go(func() { counts[i], errs[i] = n.streamOne(ctx, start.Add(spell), state, want) })
	}
	group.Wait()
	total := 0
	for _, count := range counts {
		total += count
	}
	return float64(total) / time.Since(start).Seconds(), errors.Join(slices.CompactFunc(errs, sameFate)...)
}

func (n *network) streamOne(ctx context.Context, end time.Time, state func() proof.Hash, want client.Outcome) (count int, err error) {
	outcomes := make(chan client.Outcome, window)
	s, err := n.client.OpenStream(ctx, client.StreamOptions{OnResult: func(r *client.Result) { outcomes <- r.Outcome }})
	if err != nil {
		return 0, err
	}
	defer s.Close()
	for sent := 0; count < sent || time.Now().Before(end); {
		if sent-count < window && time.Now().Before(end) {
			if err := s.Lookup(uint64(sent), state(), 0); err != nil {
				return count, err
			}
			sent++
		} else if outcome := <-outcomes; outcome == want {
			count++
		} else {
			return count, fmt.Errorf("a lookup was %s, not %s", outcome, want)
		}
	}
	return count, nil
}

func lookups(ctx context.Context, n *network) error {
	// A full network takes no spends, and so has no recent states.
	if recent, err := n.spendSome(ctx, recentStates); err != nil {
		fmt.Println("lookup recent: not timed, as", err)
	} else if err := n.timeLookups(ctx, "recent", client.Spent, func() proof.Hash { return recent[rand.N(len(recent))].StateID }); err != nil {
		return err
	}
	if err := n.timeLookups(ctx, "unspent", client.Unspent, randomHash); err != nil || n.public.Generated.Leaves == 0 {
		return err
	}
	return n.timeLookups(ctx, "old", client.Spent, n.oldState)
}

func (n *network) timeLookups(ctx context.Context, kind string, want client.Outcome, state func() proof.Hash) error {
	calls, err := timeCalls(n.client, lookUp(ctx, state, want))
	if err != nil {
		return err
	}
	rate, err := n.streamLookups(ctx, state, want)
	if err == nil {
		fmt.Printf("lookup %s: %s, %.0f/s on streams\n", kind, calls, rate)
	}
	return err
}

func consistency(ctx context.Context, n *network) error {
	latest, err := n.client.Latest(ctx)
	if err != nil {
		return err
	}
	calls, err := timeCalls(n.client, func(c *client.Client) error {
		a, b := rand.N(latest.Round+1), rand.N(latest.Round+1)
		_, err := c.Consistency(ctx, min(a, b), max(a, b))
		return err
	})
	if err == nil {
		fmt.Printf("consistency over %d rounds: %s\n", latest.Round, calls)
	}
	return err
}
