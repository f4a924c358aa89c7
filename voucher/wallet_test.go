package voucher

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestWallets(t *testing.T) {
	inTown(t, sideBySide(
		tenVouchersPayInOneRound, aStaleVoucherSpoilsNoOther, aSwapMovesBothOrNeither, anAbandonedPaymentIsNeverMade,
		aSaleIsPaidOnce, aPhoneSignsWithNoSignal, aRestatedTicketFitsACode, aWalletDiesAtEachWrite, aLostRecordComesBackFromTheOtherParty,
		cheatsGetNoGoods, badInvoicesCostNothing, aChipSigns, anIssuerTallies, vouchersLapse, smallChangeIsMerged,
		aFullHistoryIsRestated, aSecondStoreRestoresAPhone, aFailedWriteMakesNoSecondPayment, aLeafHasTheFirstRoundThatHoldsIt,
		aDeclinedPaymentIsNotLost, aLostChipTakesNoRefundWithIt, aDealThatSettlesDuringABackupIsInIt,
		aDeclinedPaymentNeverBuys, aTicketThatIsSoldCanBeUsed, spentChangeDoesNotComeBack, aLaggingMirrorMakesNoVoucherCounterfeit,
	))
}

// purse returns a wallet with count vouchers of one value.
func (n *town) purse(each Value, count int) *Wallet {
	w := n.wallet()
	must(n.issuer.Issue(n.ctx, each, count))
	for ; count > 0; count -= MaxLegs {
		n.pay(n.issuer, w, each.Of(each.Amount*uint64(min(count, MaxLegs))))
	}
	return w
}

func tenVouchersPayInOneRound(n *town) {
	alice, shop := n.purse(n.euro.Of(10), 10), n.wallet()
	began := time.Now()
	payment := n.pay(alice, shop, n.euro.Of(97))
	n.Logf("ten vouchers paid in %v of simulated time, with %d bytes", time.Since(began), len(payment))
	_, answers, err := n.client.Prove(n.ctx, must(parsePayment(payment)).deal.ids(), 0)
	want(n, err, nil)
	for _, a := range answers {
		if len(answers) != 10+1 || a.Round != answers[0].Round { // with the guard
			n.Errorf("of %d legs, one is in round %d and one in %d", len(answers), answers[0].Round, a.Round)
		}
	}
	n.settled(n.reopen(alice, alice.records.store), n.euro.Of(3))
	n.settled(n.reopen(shop, shop.records.store), n.euro.Of(97))
}

func aStaleVoucherSpoilsNoOther(n *town) {
	alice, shop := n.wallet(n.euro.Of(20), n.euro.Of(10), n.euro.Of(9)), n.wallet()
	stale := n.reopen(alice, alice.records.store)
	n.pay(alice, n.wallet(), n.euro.Of(10))
	sale := must(shop.Invoice(n.ctx, n.euro.Of(30)))
	payment := n.sign(stale, sale)
	want(n, sale.Collect(n.ctx, payment), ErrAborted)
	want(n, stale.Await(n.ctx, payment), ErrAborted)
	n.settled(shop, n.euro.Of(0))
	n.settled(stale, n.euro.Of(29))
	n.fund(stale, n.euro.Of(1))
	want(n, n.trySign(stale, sale), ErrAborted)
	n.pay(stale, shop, n.euro.Of(30)) // which spends the refund
}

func aSwapMovesBothOrNeither(n *town) {
	seller, buyer := n.wallet(n.tickets.Of(3)), n.wallet(n.euro.Of(50))
	offer := must(seller.Offer(n.ctx, n.tickets.Of(2), n.euro.Of(40)))
	want(n, second(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(40))), ErrFunds)
	want(n, buyer.Submit(n.ctx, n.sign(buyer, offer)), ErrAborted) // the seller has walked away
	n.settled(buyer, n.euro.Of(50), n.tickets.Of(0))

	offer = must(seller.Offer(n.ctx, n.tickets.Of(2), n.euro.Of(40)))
	if shown := must(ParseInvoice(offer.Invoice())); shown.Goods() != n.tickets.Of(2) || shown.Price() != n.euro.Of(40) {
		n.Errorf("the invoice shows %v for %v", shown.Goods(), shown.Price())
	}
	want(n, offer.Collect(n.ctx, n.sign(buyer, offer)), nil)
	n.settled(buyer, n.euro.Of(10), n.tickets.Of(2))
	n.settled(seller, n.euro.Of(40), n.tickets.Of(1))
	for _, v := range seller.Vouchers() { // the money's history has a refund that rests on an "unspent"
		must(Verify(n.client.Verifier(), n.euro.Issuer, must(seller.Export(n.ctx, v.ID))))
	}
}

func anAbandonedPaymentIsNeverMade(n *town) {
	alice, shop := n.wallet(n.euro.Of(20), n.euro.Of(10)), n.wallet()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(20)))
	payment := n.sign(alice, sale)
	n.pay(alice, n.wallet(), n.euro.Of(10))
	if open := must(alice.Sync(n.ctx)); open != 1 || alice.Balance(n.euro) != 0 {
		n.Errorf("%d deals are open, and %d are free", open, alice.Balance(n.euro))
	}
	n.outlastInvoices()
	want(n, sale.Collect(n.ctx, payment), ErrAborted)
	n.settled(alice, n.euro.Of(20))
	want(n, alice.Submit(n.ctx, payment), ErrAborted)
}

func aSaleIsPaidOnce(n *town) {
	alice, bob, shop := n.purse(n.euro.Of(5), 9), n.wallet(n.euro.Of(5)), n.wallet()
	backup := shop.records.store.(*memory).backup()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(5)))
	var released atomic.Int32
	want(n, each(n.ctx, make([]int, 8), func(int, int) error {
		if err := sale.Collect(n.ctx, n.sign(alice, sale)); err == nil {
			released.Add(1)
		} else if !errors.Is(err, ErrClosed) {
			return err
		}
		return nil
	}), nil)
	if released.Load() != 1 {
		n.Errorf("the goods were released %d times", released.Load())
	}
	payment := n.sign(alice, sale)
	n.settled(alice, n.euro.Of(40))
	if !bytes.Equal(payment, n.sign(n.reopen(alice, alice.records.store), sale)) {
		n.Error("a restarted wallet paid an invoice again")
	}
	want(n, alice.Await(n.ctx, payment), nil)
	want(n, sale.Collect(n.ctx, n.sign(bob, sale)), ErrClosed)
	want(n, must(n.reopen(shop, backup).Invoice(n.ctx, n.euro.Of(5))).Collect(n.ctx, payment), ErrForeign)

	receipts := must(n.reopen(shop, shop.records.store).Receipts(n.ctx))
	if len(receipts) != 1 || receipts[0].Sale != sale.ID() || !receipts[0].Paid || !receipts[0].Incoming {
		n.Errorf("the till's receipts are %+v", receipts)
	}
	want(n, shop.Forget(n.ctx, receipts...), nil)
	if len(must(shop.Receipts(n.ctx))) > 0 {
		n.Error("a receipt was not forgotten")
	}
	n.outlastInvoices() // until then Bob could submit his payment
	n.settled(n.reopen(shop, shop.records.store), n.euro.Of(5))

	cancelled := must(shop.Invoice(n.ctx, n.euro.Of(5)))
	cancelled.Cancel()
	want(n, cancelled.Collect(n.ctx, n.sign(alice, cancelled)), ErrClosed)
}

func aPhoneSignsWithNoSignal(n *town) {
	alice, shop := n.wallet(n.euro.Of(5)), n.wallet()
	offline := must(Open(n.ctx, Config{Client: n.connect(client.Options{Dial: noSignal}), Seed: alice.seed, Store: alice.records.store}))
	sale := must(shop.Invoice(n.ctx, n.euro.Of(4)))
	n.Logf("an invoice has %d bytes", len(sale.Invoice()))
	payment := n.sign(offline, sale)
	want(n, sale.Collect(n.ctx, payment), nil)
	want(n, offline.Await(n.ctx, payment), ErrUnsettled)
	n.settled(alice, n.euro.Of(1))
}

func aRestatedTicketFitsACode(n *town) {
	ticket := Terms{n.euro.Issuer, strings.Repeat("x", MaxText), n.tickets.Lapses}.Of(1)
	holder := n.wallet(ticket)
	var payment []byte
	for range 20 {
		next := n.wallet()
		payment, holder = n.pay(holder, next, ticket), next
	}
	before := holder.Vouchers()[0]
	long := must(holder.Export(n.ctx, before.ID))
	want(n, second(n.wallet().Restate(n.ctx, long)), ErrForeign)
	want(n, n.wallet().Import(n.ctx, long), ErrForeign)
	want(n, holder.Import(n.ctx, must(n.issuer.Restate(n.ctx, long))), nil)
	want(n, holder.Import(n.ctx, long), nil)
	short := must(n.reopen(holder, holder.records.store).Export(n.ctx, before.ID))
	n.Logf("after 20 handovers a payment has %d bytes, the ticket with its proofs %d, and restated %d", len(payment), len(long), len(short))
	for _, data := range [][]byte{long, short} {
		if v := must(Verify(n.client.Verifier(), ticket.Issuer, data)); v.ID != before.ID || v.Serial != before.Serial || v.Value != ticket || len(short) > 300 {
			n.Errorf("%d bytes show %+v", len(data), v)
		}
	}
	n.pay(holder, n.wallet(), ticket)
	holder = n.reopen(holder, holder.records.store)
	want(n, holder.Import(n.ctx, short), nil)
	n.has(holder, ticket.Of(0))
}

func aWalletDiesAtEachWrite(n *town) {
	for fuse, died := int64(1), true; died; fuse++ {
		died = false
		for doomed := range 2 {
			parties := []*Wallet{n.purse(n.euro.Of(10), 2), n.wallet(n.tickets.Of(1))}
			lives := []*life{newLife(n.ctx, parties[0].records.store), newLife(n.ctx, parties[1].records.store)}
			buyer, seller := n.reopen(parties[0], lives[0]), n.reopen(parties[1], lives[1])
			lives[doomed].fuse.Store(fuse)
			offer := must(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(15)))
			offer.invoice.last -= 45 // for a shorter wait
			payment, err := buyer.Sign(lives[0].ctx, must(ParseInvoice(offer.Invoice())))
			if err == nil {
				_ = offer.Collect(lives[1].ctx, payment)
				_ = buyer.Await(lives[0].ctx, payment)
			}
			died = died || lives[doomed].ctx.Err() != nil
			sold := uint64(1)
			if writesBeforeSigning := []int64{2, 1}; fuse <= 2*writesBeforeSigning[doomed] { // the buyer first marks the bill as signed
				sold = 0
				n.awaitRound(offer.invoice.last)
			}
			n.settled(n.reopen(buyer, lives[0].Store), n.euro.Of(20-15*sold), n.tickets.Of(sold))
			n.settled(n.reopen(seller, lives[1].Store), n.euro.Of(15*sold), n.tickets.Of(1-sold))
		}
	}
}

// unsure is a Store whose writes fail, and may be made all the same.
type unsure struct {
	Store
	writes bool
}

func (u unsure) Put(ctx context.Context, account, name string, data []byte) error {
	if u.writes {
		_ = u.Store.Put(ctx, account, name, data)
	}
	return context.DeadlineExceeded
}

func aFailedWriteMakesNoSecondPayment(n *town) {
	for _, writes := range []bool{false, true} {
		alice, sale := n.purse(n.euro.Of(1), 20), must(n.wallet().Invoice(n.ctx, n.euro.Of(5)))
		store, twin := alice.records.store, n.reopen(alice, alice.records.store)
		n.settled(twin, n.euro.Of(20))
		alice.records.store = unsure{store, writes}
		want(n, second(alice.Sign(n.ctx, must(ParseInvoice(sale.Invoice())))), context.DeadlineExceeded)
		alice.records.store = store
		payment := n.sign(alice, sale)
		if open := n.reopen(alice, store).outbox(); len(open) != 1 {
			n.Errorf("the store has %d payments of one invoice", len(open))
		}
		want(n, alice.Submit(n.ctx, payment), nil)
		want(n, sale.Collect(n.ctx, payment), nil)
		n.settled(twin, n.euro.Of(15))
	}
}

func aSecondStoreRestoresAPhone(n *town) {
	alice, shop, server := n.purse(n.euro.Of(10), 2), n.wallet(), newMemory()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(3)))
	payment := n.sign(alice, sale)
	must(alice.SyncWith(n.ctx, server))
	want(n, sale.Collect(n.ctx, payment), nil)
	early := server.backup()
	want(n, alice.Await(n.ctx, payment), nil)
	must(alice.SyncWith(n.ctx, server))
	if left := n.reopen(alice, server); len(left.held) != 2 || len(left.open) > 0 {
		n.Errorf("the backup has %d vouchers and %d open deals", len(left.held), len(left.open))
	}
	for _, backup := range []*memory{early, server} {
		phone := n.reopen(alice, newMemory())
		must(phone.SyncWith(n.ctx, backup))
		n.has(phone, n.euro.Of(17))
		n.has(n.reopen(alice, backup), n.euro.Of(17)) // an empty phone does not empty its backup
	}
}

func aLostRecordComesBackFromTheOtherParty(n *town) {
	alice, shop := n.wallet(n.euro.Of(50)), n.wallet()
	backup := alice.records.store.(*memory).backup()
	n.pay(alice, shop, n.euro.Of(1))
	alice = n.reopen(alice, backup)
	n.settled(alice, n.euro.Of(0))
	want(n, alice.Import(n.ctx, must(shop.Receipts(n.ctx))[0].Payment), nil)
	n.pay(alice, shop, n.euro.Of(49))
}

// forge returns a payment of any bill with any vouchers, which the wallet signs and does not check.
func forge(w *Wallet, b bill, paid ...*history) *payment {
	p := &payment{bill: b, payer: w.receiver(b.nonce), paid: paid}
	_ = p.plan()
	for _, spend := range must(w.signLegs(p.deal, paid)) {
		p.signatures = append(p.signatures, spend.Signature)
	}
	return p
}

func cheatsGetNoGoods(n *town) {
	cheat, shop := n.wallet(n.euro.Of(5)), n.wallet(n.tickets.Of(1))
	five, ticket := firstVoucher(cheat), firstVoucher(shop)
	sale := must(shop.Invoice(n.ctx, n.euro.Of(10)))
	b := sale.invoice.bill
	ten := five.state
	ten.Amount = 10
	homemade := ten
	homemade.Issuer = cheat.Issuer()
	cheaper := b
	cheaper.price.Amount = 5
	for kind, payments := range map[error][]*payment{
		ErrMalformed:   {forge(cheat, b, five), forge(cheat, b, five, five), forge(cheat, b)},
		ErrForeign:     {forge(cheat, cheaper, five), forge(cheat, b, cheat.vouchFor(cheat.fromSeed("issuer", nil), homemade))},
		ErrCounterfeit: {forge(cheat, b, newHistory(ten, five.signature)), forge(cheat, b, five, five.after(&deal{last: 1, legs: []leg{{five.id, 5}}}, refund))},
	} {
		for _, p := range payments {
			want(n, sale.Collect(n.ctx, p.encode()), kind)
		}
	}
	victim := n.wallet(n.euro.Of(10))
	want(n, sale.Collect(n.ctx, forge(cheat, b, firstVoucher(victim)).encode()), ErrCounterfeit)

	// A bill that the cheat made up in the shop's name gets no signature from it, and no receipt for the sale.
	gift := cheaper
	gift.goods, gift.offered = 1, []*history{ticket}
	want(n, shop.Import(n.ctx, forge(cheat, gift, five).encode()), ErrUnsettled)
	want(n, shop.Submit(n.ctx, forge(cheat, gift, five).encode()), ErrForeign)
	short := forge(cheat, cheaper, five)
	want(n, cheat.drive(n.ctx, short, short.spends()), nil)
	want(n, shop.Import(n.ctx, short.encode()), nil)
	for _, r := range must(shop.Receipts(n.ctx)) {
		if r.Sale == sale.ID() {
			n.Error("half the price got a receipt for the sale")
		}
	}
	n.settled(shop, n.euro.Of(5), n.tickets.Of(1))
}

func badInvoicesCostNothing(n *town) {
	alice, shop := n.wallet(n.euro.Of(5)), n.wallet(n.tickets.Of(1))
	offer := must(shop.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(5)))
	for kind, change := range map[error]func(*Invoice){
		ErrMalformed:   func(i *Invoice) { i.last++ },
		ErrCounterfeit: func(i *Invoice) { i.offered = []*history{newHistory(i.offered[0].state, i.offered[0].signature)} },
		proof.ErrInvalid: func(i *Invoice) {
			i.last += 1000
			i.checkpoint.Round += 1000
		},
		ErrForeign: func(i *Invoice) { i.checkpoint.Network[0]++ },
		ErrFunds:   func(i *Invoice) { i.price.Amount++ },
	} {
		invoice := offer.invoice
		change(&invoice)
		want(n, second(alice.Sign(n.ctx, must(ParseInvoice(invoice.encode())))), kind)
	}
	want(n, second(alice.Sign(n.ctx, &Invoice{})), ErrForeign)
	want(n, second(shop.Invoice(n.ctx, n.euro.Of(0))), ErrMalformed)
	want(n, second(shop.Invoice(n.ctx, Terms{Text: "EUR"}.Of(1))), ErrMalformed)
	n.settled(alice, n.euro.Of(5))
}

func aChipSigns(n *town) {
	config := Config{Client: n.client, Seed: NewSeed(), Store: newMemory(), Chip: chaintest.P256Key("chip")}
	n.fund(must(Open(n.ctx, config)), n.euro.Of(5))
	phone := must(Open(n.ctx, config))
	n.pay(phone, n.wallet(), n.euro.Of(2))
	n.settled(n.reopen(phone, config.Store), n.euro.Of(0))
	n.settled(must(Open(n.ctx, config)), n.euro.Of(3))
}

func anIssuerTallies(n *town) {
	alice, friend, shop := n.purse(n.euro.Of(10), 3), n.wallet(), n.wallet()
	gift := n.pay(alice, friend, n.euro.Of(10))
	n.pay(alice, shop, n.euro.Of(14))
	want(n, second(shop.Redeem(n.ctx, n.euro, strings.Repeat("x", 33))), ErrMalformed)
	stale := n.reopen(shop, shop.records.store.(*memory).backup())
	reports := must(shop.Redeem(n.ctx, n.euro, "Shop 7"))
	want(n, second(stale.Redeem(n.ctx, n.euro, "Shop 8")), ErrAborted)
	var again []byte
	for _, r := range must(stale.Receipts(n.ctx)) {
		if r.RedeemedFor == "Shop 8" {
			again = r.Payment
		}
	}
	stolen := bytes.Replace(reports[0], []byte("Shop 7"), []byte("Shop 9"), 1)
	tally := must(n.issuer.Tally(n.ctx, n.euro, [][]byte{gift, again, stolen, nil, reports[0], reports[0]}))
	for i, kind := range []error{ErrForeign, ErrAborted, ErrCounterfeit, ErrMalformed, nil, nil} {
		want(n, tally.Refused[i], kind)
	}
	left := tally.Unredeemed
	if len(tally.Redeemed) != 1 || tally.Redeemed["Shop 7"] != 14 || len(left) != 2 || left[friend.Vouchers()[0].Serial] != 10 || left[alice.Vouchers()[0].Serial] != 6 {
		n.Errorf("the tally is %+v", tally)
	}
	n.settled(shop, n.euro.Of(0))
}

func vouchersLapse(n *town) {
	brief := Terms{n.euro.Issuer, "Happy hour", time.Now().Unix() + 20}.Of(1)
	alice, shop := n.wallet(brief), n.wallet()
	sale := must(shop.Invoice(n.ctx, brief))
	time.Sleep(20 * time.Second)
	want(n, second(alice.Sign(n.ctx, must(ParseInvoice(sale.Invoice())))), ErrLapsed)
	want(n, second(shop.Invoice(n.ctx, brief)), ErrLapsed)
	want(n, second(alice.Offer(n.ctx, brief, n.euro.Of(1))), ErrLapsed)
}

func smallChangeIsMerged(n *town) {
	alice, shop := n.purse(n.euro.Of(1), 40), n.wallet()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(40)))
	want(n, second(alice.Sign(n.ctx, must(ParseInvoice(sale.Invoice())))), ErrTooLarge)
	must(n.issuer.Issue(n.ctx, n.euro.Of(30), 1))
	swap := must(n.issuer.Offer(n.ctx, n.euro.Of(30), n.euro.Of(30)))
	want(n, swap.Collect(n.ctx, n.sign(alice, swap)), nil)
	n.settled(alice, n.euro.Of(40))
	want(n, sale.Collect(n.ctx, n.sign(alice, sale)), nil)
}

func aFullHistoryIsRestated(n *town) {
	from, to := n.purse(n.euro.Of(1), MaxLegs), n.wallet()
	for from.Vouchers()[0].History < MaxHistory { // behind the wallets' backs, as Sign and Collect refuse the last deal
		var all []*history
		for _, h := range from.held {
			all = append(all, h.history)
		}
		p := forge(from, must(to.Invoice(n.ctx, n.euro.Of(MaxLegs))).invoice.bill, all...)
		want(n, from.drive(n.ctx, p, p.spends()), nil)
		want(n, to.Import(n.ctx, p.encode()), nil)
		from, to = to, from
	}
	sale := must(to.Invoice(n.ctx, n.euro.Of(1)))
	want(n, second(from.Sign(n.ctx, must(ParseInvoice(sale.Invoice())))), ErrTooLarge)
	long := must(from.Export(n.ctx, from.Vouchers()[0].ID))
	must(Verify(n.client.Verifier(), n.euro.Issuer, long))
	want(n, from.Import(n.ctx, must(n.issuer.Restate(n.ctx, long))), nil)
	want(n, sale.Collect(n.ctx, n.sign(from, sale)), nil)
}

// The rule for deals rests on this. Every round is asked about every state, while they are spent at all moments of a round.
func aLeafHasTheFirstRoundThatHoldsIt(n *town) {
	var ids []proof.Hash
	for i := range 40 {
		spend := chaintest.Sign(n.issuer.network, chaintest.Key("leaf"), chaintest.Hash(i), chaintest.Hash("payload"), 0)
		ids = append(ids, spend.StateID())
		time.AfterFunc(time.Second+time.Duration(i)*173*time.Millisecond, func() { _, _ = n.client.SpendSigned(n.ctx, spend) })
	}
	firstHeld := map[proof.Hash]uint64{}
	for round := must(n.client.Latest(n.ctx)).Round + 1; len(firstHeld) < len(ids); round++ {
		_, answers, err := n.client.Prove(n.ctx, ids, round)
		want(n, err, nil)
		for _, a := range answers {
			if a.Spent && firstHeld[a.ID] == 0 {
				firstHeld[a.ID] = round
			}
			if a.AsOf != round || a.Round != firstHeld[a.ID] {
				n.Fatalf("asked about round %d, a leaf that was first held in %d is %+v", round, firstHeld[a.ID], a)
			}
		}
	}
}

// A phone's token allows two requests a second, in bursts of 100, and each state in a bundle is one.
func TestAPhoneKeepsToItsToken(t *testing.T) {
	inTown(t, func(n *town) {
		alice, shop := n.purse(n.euro.Of(1), 200), n.wallet()
		till := n.addToken("till")
		phone := n.addToken("phone", "--rate", "2", "--burst", "100")
		time.Sleep(3 * time.Second)
		alice.client, shop.client = n.connect(client.Options{Token: phone}), n.connect(client.Options{Token: till})
		sale := must(shop.Invoice(n.ctx, n.euro.Of(10)))
		payment := n.sign(alice, sale)
		collected := make(chan error, 1)
		time.AfterFunc(40*time.Second, func() { collected <- sale.Collect(n.ctx, payment) })
		soon, cancel := context.WithTimeout(n.ctx, 43*time.Second)
		defer cancel()
		want(n, alice.Await(soon, payment), nil)
		want(n, <-collected, nil)
		n.settled(alice, n.euro.Of(190))
	}, "--replicas", "1")
}
