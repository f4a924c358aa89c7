package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

const (
	// A replay's original is among the spends of the first replayAge, which by
	// then have left the replicas' memory, or else of the first maxOriginals.
	replayAge    = 10 * time.Second
	maxOriginals = 1 << 16
	// fullTries bounds the hashes for one "full" spend, which is ground during the run.
	fullTries = 512
	// hostileLaneRate keeps that grinding within one core a lane.
	hostileLaneRate = 5_000
)

// planHostile returns planners that share the hostile rate evenly among its kinds.
func (r *run) planHostile(ctx context.Context, newRand func() *rand.Rand) ([]planner, error) {
	chosen := r.hostileKinds()
	var planners []planner
	for _, k := range chosen {
		rate := r.Rate * r.Hostile / (1 - r.Hostile) / float64(len(chosen))
		newMaker, err := r.prepare(ctx, k, r.count(rate))
		if err != nil {
			return nil, fmt.Errorf("hostile kind %q: %w", k, err)
		}
		for _, count := range shares(r.count(rate), rate/hostileLaneRate) {
			times, makeSpend := newArrivals(newRand(), count, steady(r.Duration)), newMaker(newSigner(r.Network.ID).withP256(r.P256Share))
			planners = append(planners, func(q *request) bool {
				if times.next == never {
					return false
				}
				*q = request{expectation: expectation{kind: k, at: times.take()}}
				makeSpend(q)
				return true
			})
		}
	}
	return planners, nil
}

func (r *run) hostileKinds() (chosen []kind) {
	for k := firstHostile; k < firstUnruly && r.Hostile > 0; k++ {
		possible := k != clash || r.Network.Generated.Leaves > 0
		byDefault := len(r.HostileKinds) == 0 && possible
		if byDefault || slices.Contains(r.HostileKinds, k.String()) {
			chosen = append(chosen, k)
		}
	}
	return chosen
}

// A maker fills in the spend of a request whose time is set.
type maker func(*request)

// prepare does a kind's work before the clock starts, and returns what gives each lane its maker.
func (r *run) prepare(ctx context.Context, k kind, count uint64) (func(*signer) maker, error) {
	// Halfway through the run, the tree has about this many leaves.
	leaves := r.before.Leaves + r.count(r.Rate)/2
	switch k {
	case forged:
		return forge, nil
	case replayed:
		return replay, nil
	case full:
		r.fullBuckets = newFullBuckets(leaves)
		return r.aimAtFull, nil
	case prefix:
		common := randomHash()
		return r.grindAhead(ctx, k, count, math.Exp2(float64(r.PrefixBits)), func(id proof.Hash) bool {
			return id.SharesPrefix(&common, r.PrefixBits)
		})
	}
	if r.Network.Generated.Leaves == 0 {
		return nil, errors.New("it needs a network made with --leaves: leave it out of --hostile-kinds")
	}
	known, err := newKnownTags(ctx, genesis.Generated(r.Network.Generated), leaves)
	if err != nil {
		return nil, err
	}
	return r.grindAhead(ctx, k, count, known.cost(), known.clashes)
}

// forge makes the costliest forgery: only the whole signature check can refuse it.
func forge(s *signer) maker {
	return func(q *request) {
		q.spend = s.signNew()
		q.spend.Payload[proof.HashSize-1] ^= 1
	}
}

// replay sends new spends at first, and then the same ones over and over.
func replay(s *signer) maker {
	var originals []request
	next := 0
	return func(q *request) {
		if len(originals) == 0 || q.at < replayAge && len(originals) < maxOriginals {
			q.spend = s.signNew()
			q.contest = &contest{payloads: []proof.Hash{q.spend.Payload}}
			originals = append(originals, *q)
			return
		}
		q.spend, q.contest = originals[next].spend, originals[next].contest
		next = (next + 1) % len(originals)
	}
}

func (r *run) aimAtFull(s *signer) maker {
	return func(q *request) {
		owner := s.newPair()
		for range fullTries {
			if source := s.newHash(); r.fullBuckets.take(proof.StateID(owner.public, source)) {
				q.spend = s.sign(&owner, source)
				return
			}
		}
		atomic.AddUint64(&r.report.Unground, 1)
		q.spend = s.signNew()
	}
}
