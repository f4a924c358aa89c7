package gate

import (
	"context"
	"errors"
	"strconv"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	aliveEvery = 2 * time.Second
	overtime   = 15 * time.Second
)

// sendReceipt is send, and shows other scans meanwhile that this one is alive, so that they do not doubt it.
// With late, an earlier scan ran out of time at this step. So would every rescan, as each needs a receipt
// of its own, so this one may go on past its deadline.
func (s *scan) sendReceipt(ctx context.Context, receipt proof.SignedSpend, late bool) (proved bool, err error) {
	if deadline, ok := ctx.Deadline(); late && ok && time.Until(deadline) < overtime {
		caller := ctx
		longer, cancel := context.WithTimeout(context.WithoutCancel(caller), overtime)
		defer cancel()
		defer context.AfterFunc(caller, func() {
			if errors.Is(caller.Err(), context.Canceled) {
				cancel()
			}
		})()
		ctx = longer
	}
	began, answered := time.Now(), make(chan struct{})
	go func() {
		defer close(answered)
		proved, err = s.send(ctx, receipt)
		if !proved && err == nil {
			proved, err = s.sendAgain(ctx, receipt, late, began.Add(overtime))
		}
	}()
	for signs := 0; ; {
		select {
		case <-time.After(max(lookEvery, time.Until(began.Add(time.Duration(signs+1)*aliveEvery)))):
			if s.ensure(s.signOfLife(s.payload, signs+1)) == nil {
				signs++
			}
		case <-answered:
			for ; proved && signs > 0; signs-- {
				_, _ = s.Scans.Take(s.signOfLife(s.payload, signs)) // only tidying
			}
			return proved, err
		}
	}
}

// sendAgain waits out a rate limit, as a rescan sends every earlier receipt at once, and no burst fits any number.
// With late it also goes on if there has been no answer, as its client's own timeout may be shorter than certification.
func (s *scan) sendAgain(ctx context.Context, receipt proof.SignedSpend, late bool, until time.Time) (proved bool, err error) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for err == nil && !proved {
		limited := s.last.Refusal == client.RateLimited && s.last.RetryAfter < time.Until(until)
		unanswered := s.last.Outcome == client.Unknown && s.last.Refusal == 0 || s.last.Refusal == client.Unreachable
		if !limited && (!late || !unanswered) {
			break
		}
		select {
		case <-ctx.Done():
			return false, nil
		case <-time.After(max(lookEvery, s.last.RetryAfter)):
			proved, err = s.send(ctx, receipt)
		}
	}
	return proved, err
}

// countSigns returns how many signs of life a scan has given, of which some are known already.
func (s *scan) countSigns(payload proof.Hash, known int) (int, error) {
	for ; ; known++ {
		if found, err := s.Scans.Has(s.signOfLife(payload, known+1)); !found || err != nil {
			return known, err
		}
	}
}

func (s *scan) signOfLife(payload proof.Hash, count int) string {
	return s.record(payload, alive+strconv.Itoa(count))
}
