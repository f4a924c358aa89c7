package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// listQueue is how long a list lets its answers queue.
const listQueue = time.Second

// SpendAll sends any number of spends on a stream of its own, at the pace of its token and of the network, and
// returns their results in order. Read each outcome: a list is not all or nothing, and is safe to send again.
// If ctx ends, the error comes with the results so far, and the rest are Unknown.
// Unless Options.Timeout is set, a minority that has run out of time behind the rest is sent again.
func (c *Client) SpendAll(ctx context.Context, spends []proof.SignedSpend) ([]Result, error) {
	return c.streamAll(ctx, len(spends), c.network.RoundLength+listQueue, func(s *Stream, i uint64) error { return s.SpendSigned(i, &spends[i]) })
}

// LookupAll is SpendAll for lookups. One that fails is Refused or Unknown, and the answers may be from different rounds.
func (c *Client) LookupAll(ctx context.Context, ids []proof.Hash, minRound uint64) ([]Result, error) {
	return c.streamAll(ctx, len(ids), listQueue, func(s *Stream, i uint64) error { return s.Lookup(i, ids[i], minRound) })
}

// ProveAll proves any number of states, in bundles by round and then by ID. It packs the answers of LookupAll, since each
// call of Prove waits for a confirmation of its own. So a bundle has a lookup's votes, which may be fewer than Prove's.
func (c *Client) ProveAll(ctx context.Context, ids []proof.Hash, minRound uint64) (bundles []*proof.Bundle, err error) {
	results, err := c.LookupAll(ctx, ids, minRound)
	if err != nil {
		return nil, err
	}
	// Neighbours share the most hashes.
	slices.SortFunc(results, func(a, b Result) int {
		return cmp.Or(cmp.Compare(a.AsOfRound, b.AsOfRound), a.StateID.Compare(b.StateID))
	})
	var states []proof.ProvedState
	for i, r := range results {
		if r.Outcome != Spent && r.Outcome != Unspent {
			return nil, cmp.Or(r.Err, fmt.Errorf("no proof for state %v: %s", r.StateID, r.Reason))
		}
		states = append(states, proof.ProvedState{ID: r.StateID, Proof: r.Proof})
		if len(states) == proof.MaxBundleStates || i+1 == len(results) || results[i+1].AsOfRound != r.AsOfRound {
			bundles, states = append(bundles, c.Verifier().Bundle(*r.Checkpoint, states)), nil
		}
	}
	return bundles, nil
}

func (c *Client) streamAll(ctx context.Context, count int, slack time.Duration, send func(*Stream, uint64) error) ([]Result, error) {
	results, window := make([]Result, count), newWindow(slack)
	s, err := c.OpenStream(ctx, StreamOptions{retryOverloaded: true, OnResult: func(r *Result) {
		results[r.Tag] = *r
		results[r.Tag].Proof = slices.Clone(r.Proof)
		window.note(r)
	}})
	if err != nil {
		return results, err
	}
	defer s.Close()
	left := make([]uint64, count)
	for i := range left {
		left[i] = uint64(i)
	}
	for {
		for _, i := range left {
			if err := window.begin(ctx, i); err != nil {
				return results, err
			}
			if err := send(s, i); err != nil {
				return results, err
			}
		}
		if err := s.Drain(ctx); err != nil || !c.patient {
			return results, err
		}
		sent := len(left)
		left = slices.DeleteFunc(left, func(i uint64) bool { return !results[i].wasCrowdedOut() })
		if len(left) == 0 || len(left) > sent/2 { // or it is not the list that holds them up
			return results, nil
		}
	}
}

// wasCrowdedOut reports whether a request may only have run out of time behind the rest of its list.
func (r *Result) wasCrowdedOut() bool {
	return r.Err == nil && !r.Unproven && (r.Refusal == Overloaded || r.Refusal == Unreachable || r.Outcome == Unknown && r.Refusal == 0)
}

// WaitSpent returns a state's proof once it is Spent. Check the Payload, which may be anyone's.
// It costs a lookup each round, and fails when one of those does, unless only the token's rate is in the way.
func (c *Client) WaitSpent(ctx context.Context, id proof.Hash) (Result, error) {
	for next := uint64(0); ; {
		r, err := c.Lookup(ctx, id, next)
		if r.Refusal == RateLimited && pause(ctx, c.network.RoundLength) { // a list on the same token may be taking it all
			continue
		}
		if err != nil || r.Outcome == Spent {
			return r, err
		}
		next = r.AsOfRound + 1
	}
}

// RoundAt returns the last round that is dated at or before a time, or round 0 if none is. It fails until a
// later round exists. It checks one round for each binary digit of the newest's number.
func (c *Client) RoundAt(ctx context.Context, at time.Time) (proof.Checkpoint, error) {
	newest, err := c.Latest(ctx)
	if err != nil {
		return proof.Checkpoint{}, err
	}
	get := func(round uint64) (proof.Checkpoint, error) { return c.Round(ctx, round) }
	round, err := proof.RoundAt(at, newest.Header, get)
	if err != nil {
		return proof.Checkpoint{}, err
	}
	return get(round)
}
