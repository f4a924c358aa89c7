package voucher

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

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
	for len(r.rest) > 0 || len(b.serials) == 0 {
		b.serials = append(b.serials, Serial(r.nonce()))
	}
	return b, r.finish()
}

// Issue puts count new vouchers, each of one value, into the issuer's own wallet, which then pays or offers
// them as any other does. It does not use the network. If it fails, the next Sync leaves all of them made, or none.
func (w *Wallet) Issue(ctx context.Context, value Value, count int) ([]Serial, error) {
	if err := w.checkIssue(value, count, MaxIssue); err != nil {
		return nil, err
	}
	b := batch{value, make([]Serial, count)}
	for i := range b.serials {
		b.serials[i] = Serial(newNonce())
	}
	name := w.batchName(&b, w.keys)
	vouchers, err := w.mint(ctx, value, b.serials)
	if err == nil { // the serials first, so that Tally knows of every voucher that exists
		err = w.records.put(ctx, name, b.encode())
	}
	if err == nil {
		err = w.keep(ctx, vouchers)
	}
	if err == nil {
		err = w.records.markDone(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	return b.serials, nil
}

func (w *Wallet) checkIssue(value Value, count, limit int) error {
	if count < 1 || count > limit {
		return fmt.Errorf("%w: one call issues 1 to %d vouchers, not %d", ErrMalformed, limit, count)
	}
	return cmp.Or(value.checkIssuer(w.Issuer()), w.checkTradable(value))
}

// issued returns the first state of a voucher that these keys own.
func (k keys) issued(value Value, s Serial) state {
	return state{Value: value, serial: s, owner: k.receiver(nonce(s)), nonce: nonce(s)}
}

// mint returns vouchers as they are issued. The same keys and serial always give the same one.
func (k keys) mint(ctx context.Context, value Value, serials []Serial) ([]*history, error) {
	issuer, vouchers := k.fromSeed("issuer", nil), make([]*history, len(serials))
	return vouchers, each(ctx, serials, func(i int, s Serial) error {
		vouchers[i] = k.vouchFor(issuer, k.issued(value, s))
		return nil
	})
}

// batchName covers the first voucher's owner, and so tells whether the seed or a chip owns the batch.
func (w *Wallet) batchName(b *batch, owner keys) string {
	first := owner.receiver(nonce(b.serials[0]))
	return issuedRecord + w.records.tag(append(b.encode(), first[:]...))
}

// finishBatches makes the vouchers that an interrupted Issue has listed for Tally, and not stored.
func (r *reconciliation) finishBatches(ctx context.Context) error {
	names := slices.DeleteFunc(r.stores.named(issuedRecord), func(name string) bool { return r.stores[0].has(doneRecord + name) })
	batches, err := load(ctx, r.stores, names, parseBatch)
	failures, owners := []error{err}, slices.Compact([]keys{r.keys, {seed: r.seed, network: r.network}})
	for name, b := range batches {
		for _, owner := range owners {
			failures = append(failures, r.finishBatch(ctx, name, b, owner))
		}
	}
	return errors.Join(failures...)
}

// finishBatch does nothing unless these keys own the batch: with others, it would issue each serial a second time.
// Where an earlier release has named the batch, only one of the vouchers that it stored first can show that.
func (r *reconciliation) finishBatch(ctx context.Context, name string, b *batch, owner keys) error {
	if name != r.batchName(b, owner) {
		first, err := owner.mint(ctx, b.value, b.serials[:min(len(b.serials), storeCalls)])
		if err == nil {
			err = r.sift(ctx, r.q, r.mislaid(idsOf(first)), func([]proof.Hash) error { return nil })
		}
		if err != nil || len(r.mislaid(idsOf(first))) == len(first) {
			return err
		}
	}
	vouchers, err := owner.mint(ctx, b.value, b.serials)
	if err != nil {
		return err
	}
	r.mu.Lock()
	vouchers = slices.DeleteFunc(vouchers, func(h *history) bool { return r.accountsFor(h.id) })
	r.mu.Unlock()
	if err := r.admit(ctx, r.q, vouchers); err != nil {
		return err
	}
	return r.records.markDone(ctx, name)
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
