package voucher

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// MaxIssue is the most vouchers that one call issues, so that their serials fit a record.
const MaxIssue = 100_000

// Issuer returns the key that names this wallet in the terms of what it issues. It follows from the seed.
func (w *Wallet) Issuer() proof.Owner { return w.fromSeed("issuer", nil).owner }

// vouchFor returns a history that starts at a state, on the word of this wallet's issuer key.
func (k keys) vouchFor(issuer key, s state) *history {
	return newHistory(s, proof.Signature(ed25519.Sign(issuer.Signer.(ed25519.PrivateKey), s.statement(k.network))))
}

// batch is the record of one call of Issue.
type batch struct {
	value   Value
	serials []Serial
}

func (b *batch) encode() []byte {
	data := b.value.append(nil)
	for _, s := range b.serials {
		data = append(data, s[:]...)
	}
	return data
}

func parseBatch(data []byte) (*batch, error) {
	r := &reader{rest: data}
	b := &batch{value: r.value()}
	for len(r.rest) > 0 {
		b.serials = append(b.serials, Serial(r.nonce()))
	}
	return b, r.finish()
}

// Issue puts count new vouchers, each of one value, into the issuer's own wallet, which then pays or offers
// them as any other does. It does not use the network. If the store fails, Sync shows how many were made.
func (w *Wallet) Issue(ctx context.Context, value Value, count int) ([]Serial, error) {
	issuer := w.fromSeed("issuer", nil)
	if err := value.checkIssuer(issuer.owner); err != nil {
		return nil, err
	}
	if err := checkTradable(value); err != nil {
		return nil, err
	}
	if count < 1 || count > MaxIssue {
		return nil, fmt.Errorf("one call issues 1 to %d vouchers, not %d", MaxIssue, count)
	}
	b, vouchers := batch{value, make([]Serial, count)}, make([]*history, count)
	err := each(ctx, vouchers, func(i int, _ *history) error {
		n := newNonce()
		b.serials[i], vouchers[i] = Serial(n), w.vouchFor(issuer, state{Value: value, serial: Serial(n), owner: w.receiver(n), nonce: n})
		return nil
	})
	if err == nil { // the serials first, so that Tally knows of every voucher that exists
		data := b.encode()
		err = w.records.put(ctx, issuedRecord+w.records.tag(data), data)
	}
	if err == nil {
		err = w.keep(ctx, vouchers)
	}
	if err != nil {
		return nil, err
	}
	return b.serials, nil
}

// Restate checks an exported voucher of this issuer's, and returns it with the issuer's signature in place of its
// history, in at most 300 bytes, for its holder's Import. The state is the same, and can still be spent only
// once. So the holder gives nothing up, and the issuer may do this for anyone, any number of times.
func (w *Wallet) Restate(ctx context.Context, voucher []byte) ([]byte, error) {
	h, _, err := parseVoucher(voucher)
	if err != nil {
		return nil, err
	}
	issuer := w.fromSeed("issuer", nil)
	if err := h.checkIssuer(issuer.owner); err != nil {
		return nil, err
	}
	if err := w.checkHistories(ctx, h); err != nil {
		return nil, err
	}
	return w.vouchFor(issuer, h.state).encode(), nil
}
