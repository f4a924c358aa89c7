package voucher

import (
	"context"
	"sync/atomic"
	"testing"
)

// overtaken is a store in which something happens just after a record is first read.
type overtaken struct {
	Store
	meanwhile atomic.Pointer[func()]
}

func (o *overtaken) Get(ctx context.Context, account, name string) ([]byte, error) {
	if happen := o.meanwhile.Swap(nil); happen != nil {
		defer (*happen)()
	}
	return o.Store.Get(ctx, account, name)
}

func TestADeviceThatAnotherOvertakesIsRightOrSaysSo(t *testing.T) {
	inTown(t, sideBySide(aSyncReadsWhatWasPaidDuringIt, aBackupIsReadAgainToo, awaitingAnothersPaymentIsNoSync))
}

func (n *town) isUpToDate(w *Wallet, v Value) {
	n.Helper()
	if !w.UpToDate() || w.Balance(v.Terms) != v.Amount {
		n.Errorf("a wallet has %d of %d, and is up to date: %v", w.Balance(v.Terms), v.Amount, w.UpToDate())
	}
}

func aSyncReadsWhatWasPaidDuringIt(n *town) {
	phone := n.wallet(n.euro.Of(1000))
	store := &overtaken{Store: storeOf(phone)}
	laptop := n.reopen(phone, store)
	store.meanwhile.Store(new(func() { n.pay(phone, n.wallet(), n.euro.Of(370)) }))
	must(laptop.Sync(n.ctx))
	n.isUpToDate(laptop, n.euro.Of(630))
}

func aBackupIsReadAgainToo(n *town) {
	phone := n.wallet(n.euro.Of(1000))
	own := &overtaken{Store: storeOf(phone).backup()}
	laptop := n.reopen(phone, own)
	own.meanwhile.Store(new(func() { n.pay(phone, n.wallet(), n.euro.Of(370)) }))
	must(laptop.SyncWith(n.ctx, storeOf(phone)))
	n.isUpToDate(laptop, n.euro.Of(630))
}

func awaitingAnothersPaymentIsNoSync(n *town) {
	phone, shop := n.wallet(n.euro.Of(1000)), n.wallet()
	early, late, last := n.restart(phone), n.restart(phone), n.restart(phone)
	must(late.Sync(n.ctx))
	must(last.Sync(n.ctx))
	sale := must(shop.Invoice(n.ctx, n.euro.Of(370)))
	payment := n.sign(phone, sale)
	must(early.Sync(n.ctx))
	want(n, sale.Collect(n.ctx, payment), nil)
	want(n, phone.Await(n.ctx, payment), nil)
	next := must(shop.Invoice(n.ctx, n.euro.Of(30)))
	nextPayment := n.sign(phone, next)
	want(n, next.Collect(n.ctx, nextPayment), nil)
	want(n, last.Await(n.ctx, nextPayment), nil) // it gets the change of a voucher that it never had
	want(n, early.Await(n.ctx, payment), nil)    // it gets change that is spent
	want(n, late.Await(n.ctx, payment), nil)     // it sees only the receipt
	for _, w := range []*Wallet{early, late, last} {
		if w.UpToDate() {
			n.isUpToDate(w, n.euro.Of(600))
		}
	}
	for _, w := range []*Wallet{early, late, last} {
		must(w.Sync(n.ctx))
		n.isUpToDate(w, n.euro.Of(600))
	}
}
