package voucher

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Export returns one of the wallet's vouchers with bundles that prove its history, for Verify or Restate. It holds no secret.
func (w *Wallet) Export(ctx context.Context, id proof.Hash) ([]byte, error) {
	w.mu.Lock()
	h := w.held[id]
	w.mu.Unlock()
	if h == nil {
		return nil, fmt.Errorf("%w: this wallet holds no voucher %s", ErrForeign, id)
	}
	var bundles [][]byte
	for ids := range slices.Chunk(restsOn(h), proof.MaxBundleStates) {
		bundle, _, err := w.bundle(ctx, ids, 0)
		if err != nil {
			return nil, err
		}
		data, err := bundle.Encode()
		if err != nil {
			return nil, err
		}
		bundles = append(bundles, data)
	}
	return h.encode(bundles...), nil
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
	known := facts{}
	if err := w.prove(ctx, known, []proof.Hash{h.id}, 0); err != nil || known[h.id].Spent {
		return err
	}
	return w.keep(ctx, []*history{h})
}

// importPayment only looks on. Anyone can make up a bill in this wallet's name, so it signs, sends and locks nothing.
func (w *Wallet) importPayment(ctx context.Context, data []byte) error {
	p, err := parsePayment(data)
	if err != nil {
		return err
	}
	if !w.hasStake(p) {
		return fmt.Errorf("%w: the payment is between other wallets", ErrForeign)
	}
	if err := w.checkPayment(ctx, p, p.inputs()); err != nil {
		return err
	}
	if over, err := w.catchUp(ctx, p); err != nil {
		return unsettled(err)
	} else if !over {
		return ErrUnsettled
	}
	return nil
}
