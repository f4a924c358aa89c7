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
	Incoming     bool   // this wallet made the invoice
	Paid         bool   // the deal committed
	RedeemedFor  string // the account, if this is a redemption
	LastRound    uint64
	// Payment is for the Import of a party that missed or lost it. Of a redemption, it is the report.
	Payment []byte

	record string
}

// id covers the whole bill, or a payer could pay a cheaper one of its own making, and get a receipt for the sale.
func (b *bill) id() string { return hash("keelstone/voucher/sale1", b.append(nil)).String()[:32] }

// Receipts reads the ended deals from the store, oldest first. After a crash they show
// which sales were paid. Whether the goods were released is for your own records to say.
func (w *Wallet) Receipts(ctx context.Context) (receipts []Receipt, err error) {
	names, err := w.records.list(ctx)
	if err != nil {
		return nil, err
	}
	for _, kind := range []string{paidRecord, abortedRecord} {
		payments, err := load(ctx, w.records, names[kind], parsePayment)
		if err != nil {
			return nil, err
		}
		for _, p := range payments {
			receipts = append(receipts, Receipt{
				Sale: p.id(), Price: p.price, Goods: p.goodsValue(), Incoming: w.owns(p.payee, p.nonce), Paid: kind == paidRecord,
				RedeemedFor: accountIn(p.payee), LastRound: p.last, Payment: p.encode(), record: w.records.paymentName(kind, p),
			})
		}
	}
	slices.SortFunc(receipts, func(a, b Receipt) int {
		return cmp.Or(cmp.Compare(a.LastRound, b.LastRound), cmp.Compare(a.record, b.record))
	})
	return receipts, nil
}

// Forget deletes receipts that Receipts returned. The wallet's vouchers do not depend on them.
func (w *Wallet) Forget(ctx context.Context, receipts ...Receipt) error {
	return each(ctx, receipts, func(_ int, r Receipt) error {
		if r.record == "" {
			return ErrForeign
		}
		return w.records.delete(ctx, r.record)
	})
}
