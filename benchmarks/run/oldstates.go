package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

const (
	// Half of the lookups are of hotStates states, of which a few take most.
	hotShare, hotStates = 0.5, 10_000
	// warmUp lets the spends get going, and is left untimed at both ends.
	warmUp = 2 * time.Second

	unanswered = time.Duration(math.MaxInt64)
)

// oldLookups offers each of the rates in lookups of old states, open loop, beside a load of spends.
func oldLookups(ctx context.Context, n *network) error {
	if n.public.Generated.Leaves == 0 || n.duration <= 2*warmUp {
		return fmt.Errorf("it needs --leaves, and a -duration over %v", 2*warmUp)
	}
	for text := range strings.SplitSeq(n.rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil {
			return fmt.Errorf("-rates: %w", err)
		}
		var spends figures
		waits, errs := make([][]time.Duration, streams), make([]error, streams+1)
		hot, start := rand.Uint64(), time.Now().Add(warmUp)
		var group sync.WaitGroup
		group.Go(func() { spends, errs[streams] = n.bench(ctx, n.rate) })
		for i := range streams {
			group.Go(func() { waits[i], errs[i] = n.offerOld(ctx, start, time.Second*streams/time.Duration(rate), hot) })
		}
		group.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
		fmt.Printf("old lookups at %d/s: %s; spends at %d/s: %s\n", rate, describeWaits(slices.Concat(waits...)), n.rate, spends)
	}
	return nil
}

// offerOld sends a lookup at every interval on one stream, and returns each one's wait from when it was due.
func (n *network) offerOld(ctx context.Context, start time.Time, interval time.Duration, firstHot uint64) ([]time.Duration, error) {
	old := genesis.Generated{Leaves: n.public.Generated.Leaves, Seed: n.public.Generated.Seed}
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, hotStates-1)
	leaves := make([]proof.Leaf, (n.duration-2*warmUp)/interval)
	waits := slices.Repeat([]time.Duration{unanswered}, len(leaves))
	for i := range leaves {
		number := rand.Uint64()
		if rand.Float64() < hotShare {
			number = firstHot + popularity.Uint64()
		}
		leaves[i] = old.Leaf(number % old.Leaves)
	}
	due := func(tag uint64) time.Time { return start.Add(time.Duration(tag) * interval) }

	var wrong error
	s, err := n.client.OpenStream(ctx, client.StreamOptions{OnResult: func(r *client.Result) {
		switch {
		case r.Outcome == client.Spent && r.Payload == leaves[r.Tag].Payload:
			waits[r.Tag] = time.Since(due(r.Tag))
		case r.Outcome != client.Refused && r.Outcome != client.Unknown || r.Err != nil:
			wrong = fmt.Errorf("a lookup of %v was wrongly %s", r.StateID, r.Outcome)
		}
	}})
	if err != nil {
		return nil, err
	}
	for tag := range uint64(len(leaves)) {
		time.Sleep(time.Until(due(tag)))
		_ = s.Lookup(tag, leaves[tag].ID, 0) // one that is not taken stays unanswered
	}
	err = s.Drain(ctx)
	s.Close()
	return waits, errors.Join(err, wrong)
}

func describeWaits(waits []time.Duration) string {
	slices.Sort(waits)
	percentile := func(p int) string {
		wait := waits[len(waits)*p/100]
		if wait == unanswered {
			return "unanswered"
		}
		return strconv.FormatInt(wait.Milliseconds(), 10)
	}
	answered, _ := slices.BinarySearch(waits, unanswered)
	return fmt.Sprintf("%.1f%% answered, p50 %s p99 %s ms", 100*float64(answered)/float64(len(waits)), percentile(50), percentile(99))
}
