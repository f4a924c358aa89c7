package rounds

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

const (
	maxUnverified = 4 * wire.MaxRounds
	maxVerifiers  = 8
	noSeat        = -1
)

// candidate is a round that someone says is certified.
type candidate struct {
	chain.Round
	handovers []proof.Handover
	seat      int    // of the certifier that gave it in answer to a poll, or noSeat
	nonce     uint64 // of that poll
}

func byRound(a, b candidate) int { return cmp.Compare(a.Header.Round, b.Header.Round) }

// byRoundThenFullest puts a copy that has its subtree roots before a thin one.
func byRoundThenFullest(a, b candidate) int {
	thin := func(c candidate) int {
		if c.Thin() {
			return 1
		}
		return 0
	}
	return cmp.Or(byRound(a, b), thin(a)-thin(b))
}

// takeLatest takes a node's newest round. Once a few are waiting it takes only
// one from each certifier, so that a liar cannot fill the queue.
func (k *Keeper) takeLatest(from roster.Node, m *wire.Latest) {
	// Only a replica that is catching up has no better. But a certifier that knows
	// of no round gives round 0 without its roots, and that answers a poll.
	if m.Round.Thin() && m.Round.Header.Round != 0 {
		return
	}
	c := candidate{Round: m.Round, handovers: m.Handovers, seat: noSeat, nonce: m.ID}
	answersPoll := from.Role == roster.Certifier && m.ID == k.poll.nonce && !k.poll.answered.Has(from.Index)
	if answersPoll {
		c.seat = from.Index
	}
	repeated := slices.ContainsFunc(k.unverified, func(other candidate) bool { return other.seat == c.seat })
	if len(k.unverified) < proof.CommitteeSize || answersPoll && !repeated {
		k.take(c)
	}
}

func (k *Keeper) take(c candidate) {
	number := c.Header.Round
	wanted := number > k.Number() || number == k.damaged && number != 0
	switch {
	case !wanted:
		k.count(c)
	case len(k.unverified) < maxUnverified:
		k.unverified = append(k.unverified, c)
	}
}

// store verifies the waiting candidates, and stores those that come next.
func (k *Keeper) store() {
	if k.storing || len(k.unverified) == 0 {
		return
	}
	candidates, unsaved, damaged, before := k.unverified, k.unsaved, k.damaged, k.Number()
	k.unverified, k.storing, k.storingSince = nil, true, k.env.Elapsed()
	var err error
	k.env.Go(func() {
		candidates = k.verified(candidates)
		candidates = append(candidates, unsaved...)
		slices.SortStableFunc(candidates, byRoundThenFullest)
		err = k.write(candidates, damaged)
	}, func() {
		k.storing, k.latest = false, k.history.Latest()
		for _, c := range candidates {
			k.heardOf = max(k.heardOf, c.Header.Round)
			k.count(c)
			if c.Header.Round == k.damaged && damaged == k.damaged {
				k.damaged = 0
			}
		}
		k.keep(candidates)
		passing := err == nil || errors.Is(err, disk.ErrFull) || k.NoteDamage(err)
		if !passing {
			k.env.Fail(fmt.Errorf("store certified rounds: %w", err))
			return
		}
		if k.Number() > before {
			k.learnedAt = k.env.Elapsed()
			if k.heardOf > k.Number() {
				k.fetchNext()
			}
		}
		k.cfg.Changed()
		k.store()
	})
}

// verified runs in a job. It returns the candidates that are certified. A replica
// that is rebuilt checks millions, so they share the cores, once those that
// bring a new committee have been checked in order.
func (k *Keeper) verified(candidates []candidate) (good []candidate) {
	bringsCommittee := func(c candidate) bool { return c.Next != nil || len(c.handovers) > 0 }
	errs := make([]error, len(candidates))
	for i, c := range candidates {
		if bringsCommittee(c) {
			errs[i] = k.verify(c)
		}
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxVerifiers))
	for i, c := range candidates {
		if !bringsCommittee(c) {
			group.Go(func() error {
				errs[i] = k.verify(c)
				return nil
			})
		}
	}
	_ = group.Wait() // the errors are in errs
	for i, c := range candidates {
		if errs[i] == nil {
			good = append(good, c)
		}
	}
	return good
}

// verify runs in a job.
func (k *Keeper) verify(c candidate) error {
	if err := k.verifier.Learn(c.handovers...); err != nil {
		return err
	}
	return c.VerifyThin(k.verifier)
}

// keep holds on to the oldest of the verified, sorted rounds that were not stored.
func (k *Keeper) keep(verified []candidate) {
	verified = slices.DeleteFunc(verified, func(c candidate) bool { return c.Header.Round <= k.Number() })
	verified = slices.CompactFunc(verified, func(a, b candidate) bool { return byRound(a, b) == 0 })
	k.unsaved = slices.Clone(verified[:min(len(verified), wire.MaxRounds)])
}

// write runs in a job. verified is sorted by round.
func (k *Keeper) write(verified []candidate, damaged uint64) error {
	repair := slices.IndexFunc(verified, func(c candidate) bool { return c.Header.Round == damaged })
	if repair >= 0 && damaged != 0 {
		if err := k.history.Repair(verified[repair].Round); err != nil {
			return err
		}
	}
	var run []chain.Round
	next := k.history.Latest().Header.Round + 1
	for _, c := range verified {
		if c.Header.Round == next {
			run = append(run, c.Round)
			next++
		}
	}
	if len(run) == 0 {
		return nil
	}
	fault.Point("kill.before-round-stored")
	return k.history.Append(run...)
}
