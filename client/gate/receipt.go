package gate

import (
	"context"
	"errors"
	"strconv"
	"time"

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

// countSigns returns how many signs of life a scan has given, of which some are known already.
func (s *scan) countSigns(payload proof.Hash, known int) (int, error) {
	for ; ; known++ {
		if found, err := has(s.Scans, s.signOfLife(payload, known+1)); !found || err != nil {
			return known, err
		}
	}
}

func (s *scan) signOfLife(payload proof.Hash, count int) string {
	return s.record(payload, alive+strconv.Itoa(count))
}
