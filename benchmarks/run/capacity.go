package main

import (
	"context"
	"errors"
	"fmt"
	"math"
)

const (
	// A load is carried if it gets all its proofs, with a p99 a second above the round and its certification.
	carriedMs = 3500
	// Loads of rungSeconds find the rates that are worth trying for longer.
	rungSeconds = 10
	// The capacity is found to within precision, by steps of stride at most.
	stride, precision = 1.4, 1.1
	leastCapacity     = 100
)

var errNoCapacity = fmt.Errorf("the network does not carry %d spends a second", leastCapacity)

// measureCapacity finds the highest rate that an idle network carries for as long as a case lasts. A short
// load alone would overstate it, since queues absorb an excess for some seconds, and the stores' upkeep comes later.
func (s *stage) measureCapacity(ctx context.Context) (float64, error) {
	length := max(int(s.duration.Seconds()), rungSeconds)
	rate, err := s.briefCapacity(ctx)
	for carried := length == rungSeconds; err == nil && !carried; {
		if carried, err = s.carries(ctx, rate, length); !carried {
			rate /= precision
		}
		if rate < leastCapacity {
			err = errors.Join(err, errNoCapacity)
		}
	}
	if err != nil {
		return 0, err
	}
	fmt.Printf("capacity C by %s: %.0f spends/s, for %d s\n", s.carrier.name, rate, length)
	return rate, nil
}

// briefCapacity is the highest rate that is carried for rungSeconds.
func (s *stage) briefCapacity(ctx context.Context) (float64, error) {
	best, tooMuch := 0.0, math.Inf(1)
	for rate := float64(s.rate) * s.carrier.share; tooMuch > precision*best; {
		carried, err := s.carries(ctx, rate, rungSeconds)
		switch {
		case err != nil:
			return 0, err
		case carried:
			best = rate
		default:
			tooMuch = rate
		}
		if rate = min(max(math.Sqrt(best*tooMuch), rate/stride), rate*stride); rate < leastCapacity {
			return 0, errNoCapacity
		}
	}
	return best, nil
}

// carries tries a rate on a new network, for so many seconds.
func (s *stage) carries(ctx context.Context, rate float64, length int) (carried bool, err error) {
	err = s.afresh(ctx, func() error {
		t, err := s.offer(ctx, rate, length, nil)
		if err != nil {
			return err
		}
		fmt.Printf("  %s at %.0f/s for %d s: %s; %s\n", s.carrier.name, rate, length, t.waits(), t.cores)
		carried = t.Certified+t.Conflicts == t.Offered && *t.P99 <= carriedMs
		s.voidIfBehind(fmt.Sprintf("the rung of %.0f/s", rate), &t.figures)
		return nil
	})
	return carried, err
}
