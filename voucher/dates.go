package voucher

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

// A round's date is never far ahead, but may lag. While a certifier with a slow clock is needed, dates stand
// still until that clock has reached them, and then follow it. Rounds keep their pace, so counting them shows the lag.
const (
	// The count begins at rounds from nearestCounted to farthestCounted before the payment's, each twice as far as the last.
	nearestCounted, farthestCounted = 8, 1 << 16
	// extraRounds allows for one round in so many that comes out of turn, as after a change of leader.
	extraRounds = 256
	maxDates    = 1 << 16
)

// dateCache keeps rounds' dates, which never change.
type dateCache struct {
	mu      sync.Mutex
	byRound map[uint64]time.Time
}

func (c *dateCache) get(round uint64) (time.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, known := c.byRound[round]
	return at, known
}

func (c *dateCache) add(round uint64, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byRound == nil || len(c.byRound) >= maxDates {
		c.byRound = map[uint64]time.Time{}
	}
	c.byRound[round] = at
}

func (w *Wallet) dateOf(ctx context.Context, round uint64) (time.Time, error) {
	if at, known := w.dates.get(round); known {
		return at, nil
	}
	checkpoint, err := w.client.Round(ctx, round)
	if err != nil {
		return time.Time{}, unsettled(fmt.Errorf("fetch the date of round %d: %w", round, err))
	}
	at := time.UnixMilli(checkpoint.Time)
	w.dates.add(round, at)
	return at, nil
}

// checkRound is nil if a round was certified before some terms lapsed, ErrLapsed if not, and ErrUnsettled if that is not known yet.
func (w *Wallet) checkRound(ctx context.Context, terms Terms, round uint64) error {
	if terms.Lapses == 0 {
		return nil
	}
	at, err := w.dateOf(ctx, round)
	if err == nil {
		err = terms.checkLapseAt(at)
	}
	if err != nil || terms.checkLapse() == nil { // it is certified by now, so it is in time if now is
		return err
	}
	if err := w.countFromEarlier(ctx, terms, round, at); err != nil {
		return err
	}
	if parent, err := w.dateOf(ctx, round-1); err != nil || parent.Before(at) {
		return err
	}
	return w.countFromLater(ctx, terms, round, at)
}

// span returns the time that a number of rounds take at least.
func (w *Wallet) span(rounds uint64) time.Duration {
	return time.Duration(rounds-rounds/extraRounds) * w.client.Network().RoundLength
}

// countFromEarlier is ErrLapsed if so many rounds have passed since an earlier date that they reach the lapse.
func (w *Wallet) countFromEarlier(ctx context.Context, terms Terms, round uint64, at time.Time) error {
	for step := uint64(nearestCounted); step <= min(farthestCounted, round); step *= 2 {
		earlier := max((round/step-1)*step, 1) // a multiple, which other payments share
		passed := w.span(round - earlier)
		if terms.checkLapseAt(at.Add(passed)) == nil { // too few, whatever its date
			continue
		}
		then, err := w.dateOf(ctx, earlier)
		if err != nil {
			return err
		}
		// Dates of a sound network differ from the count too, but by less than they may be ahead.
		if counted := then.Add(passed); counted.Sub(at) > proof.MaxClockLead && terms.checkLapseAt(counted) != nil {
			return terms.errLagging(round)
		}
	}
	return nil
}

// countFromLater judges a round that only repeats its parent's date. Rounds may
// have paused before it for any time, so only the next date that moves can vouch for it.
func (w *Wallet) countFromLater(ctx context.Context, terms Terms, round uint64, at time.Time) error {
	newest, err := w.latest(ctx)
	if err != nil {
		return unsettled(err)
	}
	still, moved := round, newest.Round
	next, err := w.dateOf(ctx, moved)
	if err == nil && !next.After(at) {
		return unsettled(errors.New("the rounds' dates stand still, so they do not show yet whether the payment came before the lapse"))
	}
	for err == nil && moved-still > 1 {
		middle := still + (moved-still)/2
		var date time.Time
		if date, err = w.dateOf(ctx, middle); date.After(at) {
			moved, next = middle, date
		} else {
			still = middle
		}
	}
	if err == nil && terms.checkLapseAt(next.Add(-w.span(moved-round))) != nil {
		return terms.errLagging(round)
	}
	return err
}

func (t Terms) errLagging(round uint64) error {
	return fmt.Errorf("%w; round %d has an earlier date, but the network's dates lagged then", t.errLapsed(), round)
}
