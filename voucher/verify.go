package voucher

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Verify checks what Wallet.Export returned, offline: that it is this issuer's, has not lapsed, and has a true history.
// If it is proof.ErrNeedsRefresh, export it again.
//
// That shows neither that the voucher is unspent, nor that whoever shows it owns it. Release goods only for a Sale.
func Verify(verifier *proof.Verifier, issuer proof.Owner, voucher []byte) (Voucher, error) {
	h, bundles, err := parseVoucher(voucher)
	if err != nil {
		return Voucher{}, err
	}
	if err := h.checkIssuer(issuer); err != nil {
		return Voucher{}, err
	}
	if err := h.checkLapse(); err != nil {
		return Voucher{}, err
	}
	if err := h.checkStatement(verifier.NetworkID()); err != nil {
		return Voucher{}, err
	}
	known := facts{}
	for _, data := range bundles {
		bundle, err := proof.ParseBundle(data)
		if err != nil {
			return Voucher{}, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		// An "unspent" counts only as of a deal's last round, and that stays true.
		answers, err := verifier.VerifyBundle(bundle, proof.Freshness{MaxAge: proof.AnyAge})
		if errors.Is(err, proof.ErrInvalid) {
			return Voucher{}, fmt.Errorf("%w: %w", ErrCounterfeit, err)
		} else if err != nil {
			return Voucher{}, err
		}
		known.add(answers...)
	}
	if err := h.checkSteps(known); err != nil {
		return Voucher{}, err
	}
	return h.describe(), nil
}

func (t Terms) checkIssuer(issuer proof.Owner) error {
	if t.Issuer != issuer {
		return fmt.Errorf("%w: the issuer is %s, not %s", ErrForeign, t.Issuer, issuer)
	}
	return nil
}

func (h *history) checkStatement(network proof.Hash) error {
	if !h.Issuer.Verify(h.first.statement(network), h.signature) {
		return fmt.Errorf("%w: the issuer did not sign this voucher, or signed it for another network", ErrCounterfeit)
	}
	return nil
}

// path yields each step of the history, with the leg by which it enters the deal.
func (h *history) path() iter.Seq2[proof.Hash, step] {
	return func(yield func(proof.Hash, step) bool) {
		at := h.first
		for _, s := range h.steps {
			input := at.id()
			if !yield(input, s) {
				return
			}
			at = s.output(at, input, s.side)
		}
	}
}

var errUnproved = fmt.Errorf("%w: the proofs do not bear out a deal in a voucher's history", ErrCounterfeit)

func (h *history) checkSteps(known facts) error {
	for input, s := range h.path() {
		if !s.yields(known, input, s.side) {
			return errUnproved
		}
	}
	return nil
}

// spends lists the legs that are spent if the step is true. A refund also rests on one leg that shows the abort.
func (s step) spends(input proof.Hash) []proof.Hash {
	if s.side == refund {
		return []proof.Hash{input}
	}
	return s.ids()
}

// distinct drops the repeats from a list, and keeps its order.
func distinct(ids []proof.Hash) []proof.Hash {
	listed := map[proof.Hash]bool{}
	return slices.DeleteFunc(ids, func(id proof.Hash) (repeat bool) {
		repeat, listed[id] = listed[id], true
		return repeat
	})
}

// findAbort looks for a leg that shows that a deal has aborted. It gives up only on confirmed answers.
func (q *inquiry) findAbort(ctx context.Context, d *deal) error {
	if err := q.search(ctx, d, 0, func() bool { return false }); err != nil || d.decide(q.known) != undecided {
		return err
	}
	return q.all(ctx, q.known.unspent(d.ids()), confirmed())
}

// checkHistories checks vouchers against the network, and is ErrUnsettled if that does not say. It fetches
// a bundle only when it gets to a deal that needs it, so a long history that is made up costs two calls.
func (w *Wallet) checkHistories(ctx context.Context, histories ...*history) (err error) {
	q := w.inquire()
	var ahead []proof.Hash
	for _, h := range histories {
		if err := h.checkStatement(w.network); err != nil {
			return err
		}
		for input, s := range h.path() {
			q.recall(s.deal)
			ahead = append(ahead, s.spends(input)...)
		}
	}
	ahead = distinct(ahead)
	for _, h := range histories {
		for input, s := range h.path() {
			if len(q.known.unspent(s.spends(input))) > 0 {
				ahead = q.known.unspent(ahead)
				if _, _, err = q.next(ctx, ahead, asOf(0)); err == nil {
					err = q.allSpent(ctx, s.spends(input))
				}
			}
			if err == nil && s.side == refund && q.known.bound(input, s.payload()) {
				err = q.findAbort(ctx, s.deal)
			}
			if err != nil {
				return unsettled(err)
			}
			if !s.yields(q.known, input, s.side) {
				return errUnproved
			}
		}
	}
	return nil
}

// checkPayment checks the payer's signatures, and the histories of some of the inputs.
func (w *Wallet) checkPayment(ctx context.Context, p *payment, inputs []*history) error {
	if err := p.checkSignatures(w.network); err != nil {
		return err
	}
	return w.checkHistories(ctx, inputs...)
}

func (p *payment) checkSignatures(network proof.Hash) error {
	for _, spend := range p.spends() {
		if spend.Verify(network) != nil {
			return fmt.Errorf("%w: a voucher's owner did not sign this payment, or signed it for another network", ErrCounterfeit)
		}
	}
	return nil
}
