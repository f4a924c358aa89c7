package voucher

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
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
	if err := h.checkSteps(known, func(*deal) error { return nil }); err != nil {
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

// checkSteps follows the history. It calls learn before each deal, which may add facts about it.
func (h *history) checkSteps(known facts, learn func(*deal) error) error {
	at := h.first
	for i, s := range h.steps {
		if err := learn(s.deal); err != nil {
			return err
		}
		id := at.id()
		if !s.yields(known, id, s.side) {
			return fmt.Errorf("%w: the proofs do not bear out deal %d of a voucher's history", ErrCounterfeit, i+1)
		}
		at = s.output(at, id, s.side)
	}
	return nil
}

// restsOn lists the legs of the histories' deals in order, each once.
func restsOn(histories ...*history) (ids []proof.Hash) {
	listed := map[proof.Hash]bool{}
	for _, h := range histories {
		for _, s := range h.steps {
			for _, l := range s.legs {
				if !listed[l.id] {
					listed[l.id], ids = true, append(ids, l.id)
				}
			}
		}
	}
	return ids
}

// rateLimitTries is how many of the client's timeouts a bundle may wait. A phone's token earns a full one in 32 s, which is over two.
const rateLimitTries = 4

func (w *Wallet) bundle(ctx context.Context, ids []proof.Hash, minRound uint64) (*proof.Bundle, []proof.Answer, error) {
	for try := 1; ; try++ {
		bundle, answers, err := w.client.Prove(ctx, ids, minRound)
		if err == nil {
			return bundle, answers, nil
		} else if !errors.Is(err, client.ErrRateLimited) || try == rateLimitTries {
			return nil, nil, fmt.Errorf("look vouchers up: %w", err)
		}
	}
}

// prove adds what the network says of some states to the facts.
func (w *Wallet) prove(ctx context.Context, known facts, ids []proof.Hash, minRound uint64) error {
	for some := range slices.Chunk(ids, proof.MaxBundleStates) {
		_, answers, err := w.bundle(ctx, some, minRound)
		if err != nil {
			return err
		}
		known.add(answers...)
	}
	return nil
}

// checkHistories checks vouchers against the network. It fetches a bundle only when it gets to
// a deal that needs it, so a long history that is made up costs one call.
func (w *Wallet) checkHistories(ctx context.Context, histories ...*history) error {
	known, ahead := facts{}, restsOn(histories...)
	learn := func(d *deal) error {
		if len(ahead) == 0 || !slices.Contains(d.ids(), ahead[0]) {
			return nil
		}
		next := ahead[:min(len(ahead), proof.MaxBundleStates)] // which is more than a deal has legs
		ahead = ahead[len(next):]
		return w.prove(ctx, known, next, 0)
	}
	for _, h := range histories {
		if err := h.checkStatement(w.network); err != nil {
			return err
		}
		if err := h.checkSteps(known, learn); err != nil {
			return err
		}
	}
	return nil
}

// checkPayment checks the payer's signatures, and the histories of some of the inputs.
func (w *Wallet) checkPayment(ctx context.Context, p *payment, inputs []*history) error {
	for _, spend := range p.spends() {
		if spend.Verify(w.network) != nil {
			return fmt.Errorf("%w: a voucher's owner did not sign this payment, or signed it for another network", ErrCounterfeit)
		}
	}
	return w.checkHistories(ctx, inputs...)
}
