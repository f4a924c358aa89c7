package voucher

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Export returns one of the wallet's vouchers with bundles that prove its history, for Verify or Restate. It holds no secret.
func (w *Wallet) Export(ctx context.Context, id proof.Hash) ([]byte, error) {
	w.mu.Lock()
	h, held := w.held[id]
	w.mu.Unlock()
	if !held {
		return nil, fmt.Errorf("%w: this wallet holds no voucher %s", ErrForeign, id)
	}
	ids, err := w.inquire().restsOn(ctx, h.history)
	if err != nil {
		return nil, unsettled(err)
	}
	// Answers that are older than a deal would have Verify call the voucher counterfeit.
	for _, o := range []client.ProveOptions{asOf(0), confirmed()} {
		q := w.inquire()
		bundles, err := q.bundles(ctx, ids, o)
		switch {
		case err != nil:
			return nil, unsettled(err)
		case len(bundles) > h.maxBundles():
			return nil, fmt.Errorf("%w: the token allows too few states in a bundle for this history", ErrTooLarge)
		case h.checkSteps(q.known) == nil:
			return h.encode(bundles...), nil
		}
	}
	return nil, errUnproved
}

// restsOn lists the fewest states whose proofs bear a history out.
func (q *inquiry) restsOn(ctx context.Context, h *history) (ids []proof.Hash, err error) {
	for input, s := range h.path() {
		if ids = append(ids, s.spends(input)...); s.side != refund {
			continue
		}
		q.recall(s.deal)
		if err := q.findAbort(ctx, s.deal); err != nil {
			return nil, err
		}
		shows := func(l leg) bool { return s.decide(facts{l.id: q.known[l.id]}) == aborted }
		if i := slices.IndexFunc(s.legs, shows); i >= 0 {
			ids = append(ids, s.legs[i].id)
		}
	}
	return distinct(ids), nil
}

// bundles proves some states, in as few encoded bundles as the token allows.
func (q *inquiry) bundles(ctx context.Context, ids []proof.Hash, o client.ProveOptions) (bundles [][]byte, err error) {
	for len(ids) > 0 {
		bundle, rest, err := q.next(ctx, ids, o)
		if err != nil {
			return nil, err
		}
		data, err := bundle.Encode()
		if err != nil {
			return nil, err
		}
		bundles, ids = append(bundles, data), rest
	}
	return bundles, nil
}

// Import takes a voucher of this wallet's, such as one that its issuer has restated, or a payment that the wallet was
// party to and has missed or lost. It keeps what is true and unspent. It can be repeated, so nil is no reason to release goods.
func (w *Wallet) Import(ctx context.Context, data []byte) error {
	if isPayment(data) {
		return w.importPayment(ctx, data)
	}
	h, _, err := parseVoucher(data)
	if err != nil {
		return err
	}
	if !w.owns(h.owner, h.nonce) {
		return fmt.Errorf("%w: the voucher is another wallet's; have it pay an invoice", ErrForeign)
	}
	if err := w.checkHistories(ctx, h); err != nil {
		return err
	}
	if err := w.admit(ctx, w.inquire(), []*history{h}); err != nil {
		return unsettled(err)
	}
	return nil
}

// importPayment only looks on. Anyone can make up a bill in this wallet's name, so it signs, sends and locks nothing.
func (w *Wallet) importPayment(ctx context.Context, data []byte) error {
	p, err := parsePayment(data)
	if err != nil {
		return err
	}
	if !w.rolesIn(p).payee && len(w.ownLegs(p)) == 0 { // anyone can name this wallet as the payer
		return fmt.Errorf("%w: the payment is between other wallets", ErrForeign)
	}
	if w.isRelabelled(&p.bill) {
		return fmt.Errorf("%w: the payment's bill offers vouchers that are not this wallet's", ErrForeign)
	}
	if err := w.checkPayment(ctx, p, p.inputs()); err != nil {
		return err
	}
	if err := w.readStore(ctx); err != nil {
		return unsettled(err)
	}
	q := w.inquire()
	if own, _ := w.recall(p); own != nil { // which has the true bill
		p = own
	} else if w.givesNothing(ctx, q, p) {
		return nil
	}
	if over, err := w.catchUp(ctx, q, p); err != nil {
		return unsettled(err)
	} else if !over {
		return ErrUnsettled
	}
	return nil
}

// givesNothing reports whether another's payment is proved to have aborted, with
// no refund for this wallet. It gets no receipt, as a stranger can make any number.
func (w *Wallet) givesNothing(ctx context.Context, q *inquiry, p *payment) bool {
	if slices.ContainsFunc(p.paid, func(h *history) bool { return w.owns(h.owner, h.nonce) }) {
		return false
	}
	_ = q.standing(ctx, p.deal, w.ownLegs(p), 0) // catchUp asks again about what is still unknown
	return p.deal.decide(q.known) == aborted && w.isOver(p, q.known) && len(w.proceeds(p, q.known)) == 0
}
