package voucher

import (
	"cmp"
	"context"
	"slices"
)

// Receipt is a wallet's record of a deal that has ended.
type Receipt struct {
	Sale         string // the sale's ID
	Price, Goods Value
	Incoming     bool   // this wallet made the invoice, on any of its devices
	Paid         bool   // the deal committed, and if it paid this till's account, before the lapse
	RedeemedFor  string // the account, if the payment is to one
	LastRound    uint64
	// Payment is for the Import of a party that missed or lost it. If it is to an account, it is the report.
	Payment []byte

	record string
}

// id covers the whole bill, or a payer could pay a cheaper one of its own making, and get a receipt for the sale.
func (b *bill) id() string { return hash("keelstone/voucher/sale1", b.append(nil)).String()[:32] }

// putReceipt stores a deal's one receipt. With no guard, a deal's hash does not cover the
// bill, so a party can make up a second bill for it, which gets no receipt.
func (w *Wallet) putReceipt(ctx context.Context, name string, p *payment) error {
	w.mu.Lock()
	first := w.noteEnded(name)
	w.mu.Unlock()
	if first != name {
		return nil
	}
	return w.records.put(ctx, name, p.encode())
}

// noteEnded notes a receipt, unless its deal has one, and returns the deal's. The caller holds mu.
func (w *Wallet) noteEnded(receipt string) string {
	if w.ended[dealTagIn(receipt)] == "" {
		w.ended[dealTagIn(receipt)] = receipt
		w.endedOf[tagIn(receipt)] = append(w.endedOf[tagIn(receipt)], receipt)
	}
	return w.ended[dealTagIn(receipt)]
}

// isRelabelled reports a bill in this wallet's name that offers another's vouchers. The wallet cannot have made it.
func (w *Wallet) isRelabelled(b *bill) bool {
	return slices.ContainsFunc(b.offered, func(h *history) bool { return !w.owns(h.owner, h.nonce) }) && w.isPayee(b)
}

// isIncoming reports whether the wallet was the payee in one of its receipts. Either party's key may be
// in a chip that this device lacks, but a guard always follows from the payer's seed.
func (w *Wallet) isIncoming(p *payment) bool {
	if r := w.rolesIn(p); r.payee || r.payer {
		return r.payee
	}
	if p.guard != nil {
		return p.guard.owner != w.guardKey(&p.bill).owner
	}
	// A redemption has no guard, nor has an earlier release's payment. Only chips have P-256 keys.
	_, toChip := p.payee.P256()
	_, fromChip := p.payer.P256()
	return toChip && !fromChip
}

// Receipts reads the ended deals from the store, oldest first. After a crash they show which sales were paid.
// Whether the goods were released is for your own records to say. It skips a damaged receipt, which Sync reports.
func (w *Wallet) Receipts(ctx context.Context) (receipts []Receipt, err error) {
	own, err := w.look(ctx)
	if err != nil {
		return nil, err
	}
	store, omit := shelves{own}, map[string]bool{} // by the deal's tag
	for _, name := range store.named(doneRecord+paidRecord, doneRecord+abortedRecord) {
		omit[dealTagIn(name[1:])] = true
	}
	names := slices.DeleteFunc(store.named(paidRecord, abortedRecord), func(name string) bool { return omit[dealTagIn(name)] })
	payments, err := load(ctx, store, names, parseStoredPayment)
	w.mu.Lock()
	for name := range own.unread {
		delete(w.finished, dealTagIn(name)) // so that Sync reads it again
	}
	w.mu.Unlock()
	if err := cmp.Or(err, own.hiddenMarkers(), own.problems(ctx, ErrDamaged)); err != nil {
		return nil, err
	}
	for _, name := range names {
		p := payments[name]
		if p == nil || omit[dealTagIn(name)] || w.isRelabelled(&p.bill) {
			continue
		}
		omit[dealTagIn(name)] = true
		receipts = append(receipts, Receipt{
			Sale: p.id(), Price: p.price, Goods: p.goodsValue(), Incoming: w.isIncoming(p), Paid: name[:1] == paidRecord,
			RedeemedFor: accountIn(p.payee), LastRound: p.last, Payment: p.encode(), record: name,
		})
	}
	slices.SortStableFunc(receipts, func(a, b Receipt) int { return cmp.Compare(a.LastRound, b.LastRound) })
	return receipts, nil
}

// Forget deletes receipts that Receipts returned. Each leaves a small marker, so that no backup brings it back and its
// invoice is not paid again. One that the wallet's vouchers may depend on is only hidden, until Sync has made sure of them.
func (w *Wallet) Forget(ctx context.Context, receipts ...Receipt) error {
	return each(ctx, receipts, func(_ int, r Receipt) error {
		if r.record == "" {
			return ErrForeign
		}
		w.mu.Lock()
		part, finished := w.finished[dealTagIn(r.record)]
		w.mu.Unlock()
		if err := w.records.markDone(ctx, r.record); err != nil || !finished || part.leavesRefunds {
			return err
		}
		return w.records.delete(ctx, r.record, signedRecord+tagIn(r.record))
	})
}
