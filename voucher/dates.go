package voucher

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

// A round's date is never far ahead, but may lag. While a certifier with a slow clock is needed, dates stand
// still until that clock has reached them, and then follow it. Counting rounds shows where to look for that. But changes of
// leader add rounds too, so only a standstill is evidence, and dates lag by no more than it lasted.
const (
	// The count begins at rounds from nearestCounted to farthestCounted before the payment's, each twice as far as the last.
	nearestCounted, farthestCounted = 8, 1 << 16
	maxDates                        = 1 << 16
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

// span returns the time that a number of rounds usually take.
func (w *Wallet) span(rounds uint64) time.Duration {
	return time.Duration(rounds) * w.client.Network().RoundLength
}

// countFromEarlier is ErrLapsed if the dates stood still before a round, and have since lagged by enough to reach the lapse.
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
		hidesLapse := func(lag time.Duration) bool {
			return lag > proof.MaxClockLead && terms.checkLapseAt(at.Add(lag)) != nil
		}
		if !hidesLapse(then.Add(passed).Sub(at)) {
			continue
		}
		stood, err := w.standstill(ctx, earlier, round)
		if err != nil {
			return err
		}
		if hidesLapse(w.span(stood)) {
			return terms.errLagging(round)
		}
	}
	return nil
}

// standstill looks where the dates between two rounds moved least, and returns for how many rounds they stood still there.
func (w *Wallet) standstill(ctx context.Context, from, to uint64) (rounds uint64, err error) {
	date := func(round uint64) (at time.Time) {
		if err == nil {
			at, err = w.dateOf(ctx, round)
		}
		return at
	}
	pace := func(a, b uint64) time.Duration { return date(b).Sub(date(a)) / time.Duration(b-a) }
	low, high := from, to
	for high-low > 1 && date(high).After(date(low)) {
		if middle := low + (high-low)/2; pace(low, middle) < pace(middle, high) {
			high = middle
		} else {
			low = middle
		}
	}
	still := date(low)
	first := sort.Search(int(low-from), func(i int) bool { return !date(from + uint64(i)).Before(still) })
	later := sort.Search(int(to-low), func(i int) bool { return date(low + 1 + uint64(i)).After(still) })
	return low - from - uint64(first) + uint64(later), err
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
