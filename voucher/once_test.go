package voucher

import (
	"bytes"
	"context"
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestOneBillHasOnePaymentAndOneReceipt(t *testing.T) {
	inTown(t, sideBySide(
		aSecondDeviceFindsThePayment, aRestoredWalletFindsThePayment, aForgottenBillIsNotPaidAgain, aDamagedPaymentIsNotMadeAgain,
		copiesPickTheSameVouchers, aRelabelledPaymentGetsNoReceipt, aRestatedOfferGetsNoSecondReceipt, anAbortedPaymentIsNotSignedAgain,
		devicesThatSignAtOncePayOnce, aGuardCannotBeTakenOff, theDeviceThatLosesAsksForNoNewInvoice, otherInvoicesPickOtherVouchers,
	))
}

func (n *town) signsTheSame(w *Wallet, sale *Sale, payment []byte) {
	n.Helper()
	if !bytes.Equal(n.sign(w, sale), payment) {
		n.Fatal("an invoice got a second payment")
	}
}

func aSecondDeviceFindsThePayment(n *town) {
	phone := n.wallet(n.euro.Of(9))
	early, late := n.restart(phone), n.restart(phone)
	n.fund(phone, n.euro.Of(5))
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(5)))
	payment := n.sign(phone, sale)
	n.signsTheSame(early, sale, payment)
	want(n, early.Submit(n.ctx, payment), nil)
	n.signsTheSame(late, sale, payment)
	n.settled(late, n.euro.Of(9))
}

func aRestoredWalletFindsThePayment(n *town) {
	alice, server := n.backedUp(n.euro.Of(9))
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	payment := n.sign(alice, sale)
	want(n, sale.Collect(n.ctx, payment), nil)
	must(alice.SyncWith(n.ctx, server))
	phone := n.restore(alice, server)
	n.signsTheSame(phone, sale, payment)
	want(n, phone.Await(n.ctx, payment), nil)
}

func aForgottenBillIsNotPaidAgain(n *town) {
	alice := n.wallet(n.euro.Of(9))
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	want(n, alice.Submit(n.ctx, n.sign(alice, sale)), nil)
	want(n, alice.Forget(n.ctx, must(alice.Receipts(n.ctx))...), nil)
	want(n, n.trySign(n.restart(alice), sale), ErrClosed)
}

func aDamagedPaymentIsNotMadeAgain(n *town) {
	alice := n.wallet(n.euro.Of(9))
	twin, sale := n.restart(alice), must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	n.sign(alice, sale)
	storeOf(alice).records[storeOf(alice).named(openRecord)[0]] = []byte("damaged")
	want(n, n.trySign(twin, sale), ErrDamaged)
}

func copiesPickTheSameVouchers(n *town) {
	alice := n.purse(n.euro.Of(1), 20)
	twin, sale := n.reopen(alice, storeOf(alice).backup()), must(n.wallet().Invoice(n.ctx, n.euro.Of(10)))
	n.signsTheSame(twin, sale, n.sign(alice, sale))
}

func (n *town) hasReceipts(w *Wallet, count int) {
	n.Helper()
	if got := len(must(w.Receipts(n.ctx))); got != count || len(storeOf(w).named(paidRecord)) != count {
		n.Errorf("the wallet shows %d receipts and stores %d, want %d", got, len(storeOf(w).named(paidRecord)), count)
	}
}

// relabel moves a payment's last voucher to its bill. With no guard, the deal and so each signature stay the same.
func relabel(payment []byte) []byte {
	p := must(parsePayment(payment))
	last := len(p.paid) - 1
	share := p.deal.legs[last].share
	p.price.Amount, p.goods = p.price.Amount-share, p.paid[last].Amount-share
	p.paid, p.offered, p.signatures = p.paid[:last], p.paid[last:], p.signatures[:last]
	return p.encode()
}

func aRelabelledPaymentGetsNoReceipt(n *town) {
	alice, till := n.purse(n.euro.Of(5), 2), n.wallet()
	sale := must(till.Invoice(n.ctx, n.euro.Of(9)))
	payment := forge(alice, sale.invoice.bill, firstVoucher(alice), alice.held[alice.Vouchers()[1].ID].history).encode()
	want(n, sale.Collect(n.ctx, payment), nil)
	want(n, till.Import(n.ctx, relabel(payment)), ErrForeign)
	n.hasReceipts(till, 1)
}

func aRestatedOfferGetsNoSecondReceipt(n *town) {
	buyer, seller := n.wallet(n.euro.Of(5)), n.wallet(n.tickets.Of(1))
	office, offer := n.restart(seller), must(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(5)))
	p := must(parsePayment(forge(buyer, offer.invoice.bill, firstVoucher(buyer)).encode())) // with no guard, which would cover the bill
	want(n, offer.Collect(n.ctx, p.encode()), nil)
	p.offered[0], _, _ = parseVoucher(must(n.issuer.Restate(n.ctx, p.offered[0].encode())))
	want(n, office.Import(n.ctx, p.encode()), nil)
	n.hasReceipts(seller, 2) // of the ticket, and of its sale
}

func anAbortedPaymentIsNotSignedAgain(n *town) {
	alice, till := n.wallet(n.euro.Of(5), n.euro.Of(3)), n.wallet()
	n.pay(n.restart(alice), till, n.euro.Of(5))
	sale := must(till.Invoice(n.ctx, n.euro.Of(7)))
	payment := n.sign(alice, sale)
	must(alice.Sync(n.ctx)) // which sees the abort. But the guard is unspent, so another device's payment could still commit
	brief, cancel := context.WithTimeout(n.ctx, 3*time.Second)
	defer cancel()
	want(n, alice.Await(brief, payment), ErrUnsettled)
	want(n, n.trySign(alice, sale), ErrUnsettled)
	want(n, n.trySign(n.restart(alice), sale), ErrUnsettled)
	want(n, alice.Forget(n.ctx, must(alice.Receipts(n.ctx))...), nil)
	want(n, sale.Collect(n.ctx, payment), ErrAborted) // which binds the 3, so the wallet must still be watching
	want(n, n.trySign(alice, sale), ErrAborted)
	n.settled(n.restart(alice), n.euro.Of(3))

	alice = n.restart(alice)
	sale = must(till.Invoice(n.ctx, n.euro.Of(3)))
	sale.invoice.last -= invoiceRounds - 1
	want(n, alice.Await(n.ctx, n.sign(alice, sale)), ErrAborted)
	want(n, n.trySign(alice, sale), ErrAborted)
}

// Each has a store, a chip and a voucher of its own, and the till sends whatever it is given.
func devicesThatSignAtOncePayOnce(n *town) {
	alice, till := n.wallet(), n.wallet()
	devices := []*Wallet{n.withChip(alice, "phone"), n.withChip(n.reopen(alice, newMemory()), "tablet")}
	sale := must(till.Invoice(n.ctx, n.euro.Of(3)))
	var spends []proof.SignedSpend
	for _, w := range devices {
		n.fund(w, n.euro.Of(5))
		spends = append(spends, must(parsePayment(n.sign(w, sale))).spends()...)
	}
	want(n, till.send(n.ctx, facts{}, spends), nil)
	var left uint64
	for _, w := range devices {
		n.settled(w)
		left += w.Balance(n.euro)
		n.pay(w, till, n.euro.Of(w.Balance(n.euro)))
	}
	if left != 7 {
		n.Errorf("an invoice of 3 has left %d of 10", left)
	}
}

func aGuardCannotBeTakenOff(n *town) {
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	p := must(parsePayment(n.sign(n.wallet(n.euro.Of(5)), sale)))
	p.guard = nil
	want(n, sale.Collect(n.ctx, p.encode()), ErrCounterfeit)
}

func theDeviceThatLosesAsksForNoNewInvoice(n *town) {
	phone := n.wallet(n.euro.Of(5))
	tablet := n.withChip(n.reopen(phone, storeOf(phone).backup()), "tablet")
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	loser := n.sign(tablet, sale)
	want(n, sale.Collect(n.ctx, n.sign(phone, sale)), nil)
	want(n, tablet.Await(n.ctx, loser), ErrClosed)
	want(n, n.restart(tablet).Await(n.ctx, loser), ErrClosed)
	want(n, n.trySign(tablet, sale), ErrClosed)
}

// Otherwise a device that is one payment behind another always picks what that has just spent.
func otherInvoicesPickOtherVouchers(n *town) {
	must(n.issuer.Issue(n.ctx, n.euro.Of(1), 20))
	picked := map[proof.Hash]bool{}
	for i, w := range []*Wallet{n.issuer, n.restart(n.issuer)} {
		sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(1)))
		sale.invoice.nonce = nonce(bytes.Repeat([]byte{byte(-i)}, len(nonce{})))
		picked[must(parsePayment(n.sign(w, sale))).paid[0].id] = true
	}
	if len(picked) != 2 {
		n.Error("two invoices got the same voucher")
	}
}
