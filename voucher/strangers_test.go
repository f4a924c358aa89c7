package voucher

import (
	"cmp"
	"strconv"
	"testing"
	"time"
)

func TestAStrangerCannotFillATillsStore(t *testing.T) {
	inTown(t, sideBySide(
		spentVouchersLeaveNothing, aLiveVoucherLeavesFewRecords, aPaymentPastTheBoundIsNotLost,
		importsThatGiveNothingLeaveNothing, aStalePhoneSoonHearsOfItsAbort, manySalesLeaveOneReceiptForEachRefund,
	))
}

// variant returns one of any number of true payments of a sale, which differ in the payer's key.
func (n *town) variant(cheat *Wallet, i int, s *Sale, paid ...*history) *payment {
	return forge(n.withChip(cheat, strconv.Itoa(i)), s.invoice.bill, paid...)
}

// cheat returns a wallet, and a voucher of 5 that it has spent.
func (n *town) cheat() (*Wallet, *history) {
	w := n.wallet(n.euro.Of(5))
	spent := firstVoucher(w)
	n.pay(w, n.wallet(), spent.Value)
	return w, spent
}

func (n *town) grows(w *Wallet, most int, act func()) {
	n.Helper()
	before := len(storeOf(w).backup().records)
	if act(); len(storeOf(w).backup().records) > before+most {
		n.Errorf("a stranger has left %d records, and the bound is %d", len(storeOf(w).backup().records)-before, most)
	}
}

func spentVouchersLeaveNothing(n *town) {
	cheat, spent := n.cheat()
	till := n.wallet(n.tickets.Of(1))
	ticket := firstVoucher(till)
	sale, offer := must(till.Invoice(n.ctx, spent.Value)), must(till.Offer(n.ctx, ticket.Value, spent.Value))
	n.grows(till, 0, func() {
		for i := range 10 {
			cancelled := must(till.Invoice(n.ctx, spent.Value))
			cancelled.Cancel()
			for s, end := range map[*Sale]error{sale: ErrAborted, offer: ErrAborted, cancelled: ErrClosed} {
				want(n, s.Collect(n.ctx, n.variant(cheat, i, s, spent).encode()), end)
			}
		}
	})
	for _, s := range []*Sale{sale, offer} { // neither is spoilt
		want(n, s.Collect(n.ctx, n.sign(n.wallet(spent.Value), s)), nil)
	}
}

// The till binds the live voucher each time, so it keeps a receipt from which its owner can get the refund.
func aLiveVoucherLeavesFewRecords(n *town) {
	cheat, spent := n.cheat()
	n.fund(cheat, n.euro.Of(1))
	till, live, backup := n.wallet(), firstVoucher(cheat), storeOf(cheat).backup()
	sale := must(till.Invoice(n.ctx, n.euro.Of(6)))
	n.grows(till, maxPayments, func() {
		for i := range 2 * maxPayments {
			p := n.variant(cheat, i, sale, spent, live)
			if i >= maxPayments {
				want(n, sale.Collect(n.ctx, p.encode()), ErrClosed)
				continue
			}
			want(n, sale.Collect(n.ctx, p.encode()), ErrAborted)
			live = live.after(p.deal, refund)
		}
	})
	restored := n.reopen(cheat, backup)
	for _, r := range must(till.Receipts(n.ctx)) {
		want(n, restored.Import(n.ctx, r.Payment), nil)
	}
	n.settled(restored, n.euro.Of(1))
}

func aPaymentPastTheBoundIsNotLost(n *town) {
	cheat, alice, till := n.wallet(n.euro.Of(5)), n.wallet(n.euro.Of(5)), n.wallet()
	sale := must(till.Invoice(n.ctx, n.euro.Of(5)))
	sale.invoice.last -= invoiceRounds - 30
	sale.Cancel()
	n.grows(till, maxPayments, func() {
		for i := range 2 * maxPayments {
			end := map[bool]error{true: ErrClosed, false: ErrUnsettled}[i < maxPayments]
			want(n, sale.Collect(n.within(time.Second), n.variant(cheat, i, sale, firstVoucher(cheat)).encode()), end)
		}
	})
	payment := n.sign(alice, sale)
	time.AfterFunc(3*time.Second, func() { _ = alice.Submit(n.ctx, payment) })
	want(n, sale.Collect(n.ctx, payment), ErrClosed)
	n.grows(till, 0, func() {
		want(n, sale.Collect(n.ctx, n.variant(cheat, -1, sale, firstVoucher(cheat)).encode()), ErrClosed)
	})
	n.settled(n.restart(till), n.euro.Of(5))
}

func importsThatGiveNothingLeaveNothing(n *town) {
	cheat, spent := n.cheat()
	till := n.wallet(n.tickets.Of(1))
	sale, offer := must(till.Invoice(n.ctx, spent.Value)), must(till.Offer(n.ctx, n.tickets.Of(1), spent.Value))
	offer.invoice.last = 1
	n.grows(till, 0, func() {
		for i, s := range []*Sale{sale, sale, offer, offer} {
			want(n, till.Import(n.ctx, n.variant(cheat, i, s, spent).encode()), nil)
		}
	})
}

func aStalePhoneSoonHearsOfItsAbort(n *town) {
	alice, till := n.wallet(n.euro.Of(5)), n.wallet()
	stale := n.restart(alice)
	n.pay(alice, till, n.euro.Of(5))
	sale := must(till.Invoice(n.ctx, n.euro.Of(5)))
	payment := n.sign(stale, sale)
	want(n, sale.Collect(n.ctx, payment), ErrAborted)
	want(n, stale.Await(n.within(5*time.Second), payment), ErrAborted)
}

// The stranger pays each of many sales with a spent voucher and a live one, and then does so again with the refund.
func manySalesLeaveOneReceiptForEachRefund(n *town) {
	cheat, spent := n.cheat()
	n.fund(cheat, n.euro.Of(1))
	till, server, live, old := n.wallet(), newMemory(), firstVoucher(cheat), storeOf(cheat).backup()
	for range 4 {
		var first *payment
		for i := range 3 {
			sale := must(till.Invoice(n.ctx, n.euro.Of(6)))
			p := n.variant(cheat, i, sale, spent, live)
			open, _ := till.openName(p)
			want(n, newRecords(till.keys, server).put(n.ctx, open, p.encode()), nil) // as if backed up during the sale
			want(n, sale.Collect(n.ctx, p.encode()), ErrAborted)
			first = cmp.Or(first, p)
		}
		live = live.after(first.deal, refund)
		must(till.Sync(n.ctx))
		must(till.SyncWith(n.ctx, server))
	}
	till = n.restart(till)
	must(till.SyncWith(n.ctx, server))
	if own, backup := len(storeOf(till).records), len(server.records); own != 1 || backup != 1 {
		n.Fatalf("a stranger with one voucher has left %d records, and %d in the backup", own, backup)
	}
	restored := n.reopen(cheat, old)
	want(n, restored.Import(n.ctx, must(till.Receipts(n.ctx))[0].Payment), nil)
	n.settled(restored, n.euro.Of(1))
}
