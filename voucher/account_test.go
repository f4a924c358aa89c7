package voucher

import (
	"bytes"
	"maps"
	"reflect"
	"testing"
	"time"
)

func TestAnIssuerCreditsOnlyWhatItOwes(t *testing.T) {
	inTown(t, sideBySide(
		thePaymentIsTheReport, aTillsDevicesKnowItsReports, noLatePaymentIsCredited, aTillReleasesNothingForALatePayment,
		aLatePaymentEarnsNoRefund, anotherStoresVouchersAreSetApart, noSerialIsOverdrawn, unreadBooksGiveNoVerdict,
	))
}

// lapsing returns terms that lapse soon, and the way to wait for that.
func (n *town) lapsing() (terms Terms, lapse func()) {
	terms = Terms{n.euro.Issuer, "Happy hour", time.Now().Unix() + 20}
	return terms, func() { time.Sleep(time.Until(time.Unix(terms.Lapses, 0))) }
}

// payTo has a payer pay a till's account, and returns the report.
func (n *town) payTo(payer *Wallet, account string, price Value) []byte {
	n.Helper()
	s := must(n.wallet().InvoiceTo(n.ctx, price, account))
	payment := n.sign(payer, s)
	want(n, s.Collect(n.ctx, payment), nil)
	want(n, payer.Await(n.ctx, payment), nil)
	return payment
}

func (n *town) totals(what string, got, wanted map[string]uint64) {
	n.Helper()
	if !maps.Equal(got, wanted) {
		n.Errorf("%s is %v, want %v", what, got, wanted)
	}
}

func thePaymentIsTheReport(n *town) {
	alice, till := n.wallet(n.tickets.Of(10), n.tickets.Of(5)), n.wallet()
	serials := map[uint64]Serial{}
	for _, v := range alice.Vouchers() {
		serials[v.Amount] = v.Serial
	}
	want(n, second(till.InvoiceTo(n.ctx, n.tickets.Of(12), "")), ErrMalformed)
	sale := must(till.InvoiceTo(n.ctx, n.tickets.Of(12), "Shop 7"))
	if account := must(ParseInvoice(sale.Invoice())).Account(); account != "Shop 7" || n.trySign(till, sale) == nil {
		n.Errorf("the invoice is to %q, or its own till has signed it", account)
	}
	report, began := n.sign(alice, sale), time.Now()
	want(n, second(n.issuer.Check(n.ctx, report)), ErrUnsettled)
	want(n, sale.Collect(n.ctx, report), nil)
	ended := time.Now()
	want(n, sale.Collect(n.ctx, report), ErrClosed)
	n.settled(till, n.tickets.Of(0))
	n.settled(alice, n.tickets.Of(3))

	time.Sleep(5 * time.Second)
	p, c := must(parsePayment(report)), must(n.issuer.Check(n.ctx, report))
	parts := []Part{{serials[10], 10, 10}, {serials[5], 2, 5}}
	if !reflect.DeepEqual(c, Credit{Key: p.deal.payload(), Sale: sale.ID(), Account: "Shop 7", Value: n.tickets.Of(12), Parts: parts, Time: c.Time}) {
		n.Errorf("the credit is %+v", c)
	}
	if c.Time.Before(began.Add(-time.Second)) || c.Time.After(ended) {
		n.Errorf("a payment between %v and %v is dated %v", began, ended, c.Time)
	}
	p.paid[0] = must(parseStoredVoucher(must(n.issuer.Restate(n.ctx, p.paid[0].encode())))) // the same deal in other bytes
	if again := must(n.restart(n.issuer).Check(n.ctx, p.encode())); !reflect.DeepEqual(again, c) {
		n.Errorf("a repeat gives %+v", again)
	}
	n.totals("the tally", must(n.issuer.Tally(n.ctx, n.tickets, [][]byte{report, p.encode()})).Redeemed, map[string]uint64{"Shop 7": 12})

	want(n, second(n.issuer.Check(n.ctx, bytes.Replace(report, []byte("Shop 7"), []byte("Shop 9"), 1))), ErrCounterfeit)
	want(n, second(till.Check(n.ctx, report)), ErrForeign)
	want(n, second(n.issuer.Check(n.ctx, n.pay(alice, till, n.tickets.Of(1)))), ErrForeign)
}

// The till's chip is on another device, and the payer sends the payment itself.
func aTillsDevicesKnowItsReports(n *town) {
	alice, till := n.wallet(n.euro.Of(5)), n.wallet()
	sale := must(n.withChip(till, "till").InvoiceTo(n.ctx, n.euro.Of(5), "shop"))
	report := n.sign(alice, sale)
	want(n, alice.Submit(n.ctx, report), nil)
	want(n, n.wallet().Import(n.ctx, report), ErrForeign)
	want(n, till.Import(n.ctx, report), nil)
	if r := must(n.restore(till, storeOf(till)).Receipts(n.ctx)); len(r) != 1 || !r[0].Paid || !r[0].Incoming || r[0].RedeemedFor != "shop" || !bytes.Equal(r[0].Payment, report) {
		n.Errorf("the till's receipts are %+v", r)
	}
}

func noLatePaymentIsCredited(n *town) {
	brief, lapse := n.lapsing()
	holders := map[string]*Wallet{}
	for _, way := range []string{"in time", "redeemed", "passed on", "held back", "kept by a till"} {
		holders[way] = n.wallet(brief.Of(1))
	}
	shop, till := n.wallet(), n.wallet()
	reports := [][]byte{n.payTo(holders["in time"], "in time", brief.Of(1))}
	n.pay(holders["kept by a till"], till, brief.Of(1))
	passed := n.sign(holders["passed on"], must(shop.Invoice(n.ctx, brief.Of(1))))
	held := must(parsePayment(n.sign(holders["held back"], must(shop.InvoiceTo(n.ctx, brief.Of(1), "held back")))))
	want(n, shop.send(n.ctx, facts{}, held.spends()[:1]), nil) // all but the guard
	lapse()
	time.Sleep(time.Second)

	want(n, holders["held back"].Submit(n.ctx, held.encode()), nil)
	want(n, holders["passed on"].Submit(n.ctx, passed), nil)
	want(n, shop.Import(n.ctx, passed), nil)
	reports = append(reports, held.encode())
	for account, w := range map[string]*Wallet{"redeemed": holders["redeemed"], "passed on": shop, "kept by a till": till} {
		reports = append(reports, must(w.Redeem(n.ctx, brief, account))...)
	}
	tally := must(n.issuer.Tally(n.ctx, brief, append(reports, reports...)))
	n.totals("what is owed", tally.Redeemed, map[string]uint64{"in time": 1})
	n.totals("what is late", tally.Late, map[string]uint64{"redeemed": 1, "passed on": 1, "held back": 1, "kept by a till": 1})
	if len(tally.Unredeemed) != 4 || must(n.issuer.Check(n.ctx, reports[0])).Amount != 1 {
		n.Errorf("the tally is %+v, or a report that came late is not credited", tally)
	}
	for i := 1; i < len(reports); i++ {
		want(n, tally.Refused[i], ErrLapsed)
		c, err := n.issuer.Check(n.ctx, reports[i])
		if want(n, err, ErrLapsed); c.Amount != 0 || len(c.Parts) > 0 || c.Late != 1 {
			n.Errorf("the credit is %+v", c)
		}
	}
}

func aTillReleasesNothingForALatePayment(n *town) {
	brief, lapse := n.lapsing()
	alice, till := n.purse(brief.Of(1), 2), n.wallet()
	late, slow := must(till.InvoiceTo(n.ctx, brief.Of(1), "shop")), must(till.InvoiceTo(n.ctx, brief.Of(1), "shop"))
	unsent, sent, store := n.sign(alice, late), n.sign(alice, slow), till.records.store
	want(n, alice.Submit(n.ctx, sent), nil)
	till.records.store = unsure{Store: store}
	want(n, late.Collect(n.ctx, unsent), ErrUnsettled)
	want(n, slow.Collect(n.ctx, sent), ErrUnsettled)
	till.records.store = store
	lapse()
	want(n, slow.Collect(n.ctx, sent), nil)
	for range 2 {
		want(n, late.Collect(n.ctx, unsent), ErrLapsed)
	}
	n.paidOnly(till, slow, 2)
}

// paidOnly checks which of a till's receipts would get its goods, or a refund, after a restart.
func (n *town) paidOnly(till *Wallet, paid *Sale, count int) {
	n.Helper()
	restarted := n.restart(till)
	n.settled(restarted, paid.invoice.price.Of(0))
	receipts := must(restarted.Receipts(n.ctx))
	for _, r := range receipts {
		if r.Paid != (r.Sale == paid.ID()) {
			n.Errorf("a receipt says that Paid is %v", r.Paid)
		}
	}
	if len(receipts) != count {
		n.Errorf("the till has %d receipts, want %d", len(receipts), count)
	}
}

// A holder signs in time, sends the payment after the lapse, and asks the shop for its money back.
func aLatePaymentEarnsNoRefund(n *town) {
	brief, lapse := n.lapsing()
	alice, till := n.purse(brief.Of(1), 3), n.wallet()
	var sales [3]*Sale
	var payments [3][]byte
	for i := range sales {
		sales[i] = must(till.InvoiceTo(n.ctx, brief.Of(1), "shop"))
		payments[i] = n.sign(alice, sales[i])
	}
	want(n, alice.Submit(n.ctx, payments[0]), nil)
	lapse()
	time.Sleep(time.Second)
	want(n, sales[1].Collect(n.ctx, payments[1]), ErrLapsed)
	for _, payment := range payments {
		want(n, alice.Submit(n.ctx, payment), nil)
	}
	want(n, till.Import(n.ctx, payments[0]), nil)
	want(n, till.Import(n.ctx, payments[2]), nil)
	n.paidOnly(till, sales[0], 3)
}

func anotherStoresVouchersAreSetApart(n *town) {
	shop, elsewhere := n.wallet(n.euro.Of(50)), n.reopen(n.issuer, newMemory())
	must(elsewhere.Issue(n.ctx, n.euro.Of(1_000_000), 1))
	n.pay(elsewhere, shop, n.euro.Of(1_000_000))
	reports := must(shop.Redeem(n.ctx, n.euro, "shop")) // one, of both
	tally := must(n.issuer.Tally(n.ctx, n.euro, reports))
	n.totals("what is owed", tally.Redeemed, map[string]uint64{"shop": 50})
	n.totals("what was never issued", tally.Unissued, map[string]uint64{"shop": 1_000_000})
	want(n, tally.Refused[0], ErrUnissued)
	c, err := n.issuer.Check(n.ctx, reports[0])
	if want(n, err, ErrUnissued); c.Amount != 50 || c.Unissued != 1_000_000 {
		n.Errorf("the credit is %+v", c)
	}

	must(n.issuer.SyncWith(n.ctx, storeOf(elsewhere))) // the other store was the issuer's own
	if c := must(n.issuer.Check(n.ctx, reports[0])); c.Amount != 1_000_050 {
		n.Errorf("with both stores' books the credit is %+v", c)
	}
}

// A thief of the seed signs for more vouchers with a true serial.
func noSerialIsOverdrawn(n *town) {
	alice, thief := n.wallet(n.euro.Of(50)), n.reopen(n.issuer, newMemory())
	copyOf := func(amount uint64) {
		s := state{Value: n.euro.Of(amount), serial: firstVoucher(alice).serial, nonce: newNonce()}
		s.owner = thief.receiver(s.nonce)
		want(n, thief.Import(n.ctx, thief.vouchFor(thief.fromSeed("issuer", nil), s).encode()), nil)
	}
	copyOf(51)
	larger := n.payTo(thief, "larger", n.euro.Of(51))
	copyOf(30)
	copyOf(30)
	twice := n.payTo(thief, "twice", n.euro.Of(60))
	c, err := n.issuer.Check(n.ctx, twice)
	if want(n, err, ErrUnissued); len(c.Parts) != 1 || c.Parts[0].Amount != 50 || c.Unissued != 10 {
		n.Errorf("the credit is %+v", c)
	}
	tally := must(n.issuer.Tally(n.ctx, n.euro, [][]byte{larger, n.payTo(alice, "shop", n.euro.Of(45)), twice}))
	n.totals("what is owed", tally.Redeemed, map[string]uint64{"shop": 45, "twice": 5})
	n.totals("what was never issued", tally.Unissued, map[string]uint64{"larger": 51, "twice": 55})
}

func unreadBooksGiveNoVerdict(n *town) {
	report := n.payTo(n.wallet(n.euro.Of(5)), "shop", n.euro.Of(5))
	store := storeOf(n.issuer)
	name := store.named(issuedRecord)[0]
	sound := store.records[name]
	store.records[name] = []byte("damaged")
	want(n, second(n.issuer.Check(n.ctx, report)), ErrUnsettled)
	store.records[name] = sound
	want(n, second(n.issuer.Check(n.ctx, report)), nil)
}
