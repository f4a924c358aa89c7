package voucher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Redeem ends the vouchers on some terms that are free when it is called, lapsed or not, in favour of an account with their
// issuer: a name of up to 32 bytes. It returns reports for the issuer's Tally, one for each deal of up to
// MaxLegs vouchers. With an error it returns those that committed; Sync and Receipts find any others.
// It is ErrAborted only if none did.
// If the token's rate or quota was the cause, the error is also client.ErrRateLimited: call again later.
//
// The issuer credits only what is certified before the lapse, and sets the rest apart as late. Vouchers that have
// lapsed by the network's date, and not by this device's clock, are kept, and the call is ErrLapsed.
func (w *Wallet) Redeem(ctx context.Context, terms Terms, account string) (reports [][]byte, err error) {
	payee, err := accountOwner(account)
	if err != nil {
		return nil, err
	}
	alone, together, tooLong := w.sortTakings(terms)
	for width := 1; len(alone)+len(together) > 0; width = min(2*width, MaxLegs) {
		var deals [][]*history
		if count := min(width, len(alone)); count > 0 {
			deals, alone = slices.Collect(slices.Chunk(alone[:count], 1)), alone[count:]
		} else {
			count = mostInOneDeal(together)
			deals, together = [][]*history{together[:count]}, together[count:]
		}
		made, failures := atOnce(deals, func(vouchers []*history) ([]byte, error) { return w.redeem(ctx, payee, vouchers) })
		reports = append(reports, slices.DeleteFunc(made, func(report []byte) bool { return report == nil })...)
		if err := redemptionFailure(failures, len(reports)); err != nil {
			w.overLimit.CompareAndSwap(false, errors.Is(err, client.ErrRateLimited))
			return reports, err
		}
	}
	if len(reports) > 0 {
		w.overLimit.Store(false)
	}
	if tooLong {
		return reports, errLongHistory
	}
	return reports, nil
}

// redemptionFailure speaks for the whole call. ErrAborted says that nothing was paid, so it
// stands only if that is true of every deal. Otherwise the call is unsettled, and must be repeated.
func redemptionFailure(failures []error, committed int) error {
	var limited error
	if errors.Is(errors.Join(failures...), client.ErrRateLimited) {
		limited = client.ErrRateLimited
	}
	for _, err := range failures {
		if err != nil && !errors.Is(err, ErrAborted) {
			return errors.Join(err, limited)
		}
	}
	if err := cmp.Or(failures...); err == nil || committed == 0 {
		return err
	}
	return unsettled(errors.Join(fmt.Errorf("%d of its deals have committed, and one has aborted: redeem the rest", committed), limited))
}

// sortTakings lists the free vouchers, shortest history first. A deal of several that the token's quota cuts short
// aborts, having used the quota up and lengthened its vouchers' histories. A deal of one cannot be cut short.
// So a voucher goes alone if it has come back from a redemption, and all do after a call that the token has failed.
func (w *Wallet) sortTakings(terms Terms) (alone, together []*history, tooLong bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	locked := w.locked()
	for id, h := range w.held {
		switch {
		case h.Terms != terms || locked[id]:
		case !h.hasRoom():
			tooLong = true
		case w.overLimit.Load() || h.cameBackFromAccount():
			alone = append(alone, h.history)
		default:
			together = append(together, h.history)
		}
	}
	slices.SortFunc(together, func(a, b *history) int { return cmp.Or(cmp.Compare(a.cost, b.cost), a.id.Compare(b.id)) })
	return alone, together, tooLong
}

func (h *history) cameBackFromAccount() bool {
	last := len(h.steps) - 1
	return last >= 0 && h.steps[last].side == refund && accountIn(h.steps[last].payee) != ""
}

// mostInOneDeal counts the first vouchers that fit a deal, and could still be redeemed if it aborted.
func mostInOneDeal(vouchers []*history) (count int) {
	var total uint64
	for _, h := range vouchers[:min(len(vouchers), MaxLegs)] {
		if total += h.Amount; total > MaxAmount || !h.outlasts(count+1) {
			break
		}
		count++
	}
	return max(count, 1)
}

// redeem makes one deal of those of some vouchers that are still free, if any is.
func (w *Wallet) redeem(ctx context.Context, payee proof.Owner, vouchers []*history) (report []byte, err error) {
	latest, err := w.latest(ctx)
	if err == nil {
		err = w.now().checkAhead(vouchers[0].Terms)
	}
	if err != nil {
		return nil, err
	}
	b := bill{nonce: newNonce(), last: latest.Round + w.invoiceRounds(), payee: payee}
	var paid []*history
	w.mu.Lock()
	locked := w.locked()
	for _, h := range vouchers {
		if _, held := w.held[h.id]; held && !locked[h.id] {
			paid, b.price, w.reserved[h.id] = append(paid, h), h.Of(b.price.Amount+h.Amount), &b
		}
	}
	w.mu.Unlock()
	if len(paid) == 0 {
		return nil, nil
	}
	p, err := w.pay(ctx, &payment{bill: b, paid: paid})
	if w.release(b.is); err == nil {
		err = w.drive(ctx, p, p.spends())
	}
	if err != nil {
		return nil, err
	}
	return p.encode(), nil
}
