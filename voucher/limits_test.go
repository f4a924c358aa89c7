package voucher

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

func TestATillTakesOnlyWhatItCanRedeem(t *testing.T) {
	inTown(t, sideBySide(aLapsedVoucherIsDeclined, aWornVoucherCanStillBeRedeemed, goodsOverTheLimitAreRefused, redeemEndsAtABusyTill))
}

func aLapsedVoucherIsDeclined(n *town) {
	brief := Terms{n.euro.Issuer, "Happy hour", time.Now().Unix() + 20}.Of(1)
	alice, till := n.purse(brief, 2), n.wallet()
	late, taken, store := must(till.Invoice(n.ctx, brief)), must(till.Invoice(n.ctx, brief)), till.records.store
	payment, inTime := n.sign(alice, late), n.sign(alice, taken)
	till.records.store = unsure{Store: store}
	want(n, taken.Collect(n.ctx, inTime), ErrUnsettled)
	till.records.store = store
	time.Sleep(20 * time.Second)
	want(n, taken.Collect(n.ctx, inTime), nil)
	want(n, late.Collect(n.ctx, payment), ErrLapsed)
	want(n, alice.Submit(n.ctx, payment), nil)
	n.settled(n.restart(till), brief.Of(2))
	for _, payer := range []*Wallet{alice, n.restart(alice)} { // the lapse does not change what was paid
		again, err := payer.Sign(n.ctx, must(ParseInvoice(taken.Invoice())))
		if want(n, err, nil); !slices.Equal(again, inTime) || payer.Await(n.ctx, again) != nil {
			n.Error("a payment is not the same after its lapse")
		}
	}
	want(n, n.trySign(n.issuer, late), ErrLapsed)
}

// throughAbort takes a wallet's one voucher through a deal with some other legs, which the wallet knows to have aborted.
func (n *town) throughAbort(w *Wallet, last uint64, others ...proof.Hash) *Wallet {
	h := firstVoucher(w)
	d := &deal{nonce: newNonce(), last: last, legs: []leg{{id: h.id}}}
	for _, id := range others {
		d.legs = append(d.legs, leg{id: id})
	}
	key, _ := w.find(h.owner, h.nonce)
	must(n.client.SpendSigned(n.ctx, must(proof.Sign(w.network, key.Signer, h.source(), d.payload(), 0))))
	w = n.reopen(w, newMemory())
	want(n, w.Import(n.ctx, h.after(d, refund).encode()), nil)
	return w
}

func madeUpIDs(count int) []proof.Hash {
	ids := make([]proof.Hash, count)
	for i := range ids {
		rand.Read(ids[i][:])
	}
	return ids
}

func aWornVoucherCanStillBeRedeemed(n *town) {
	alice := n.wallet(n.euro.Of(5))
	for room := MaxHistory - MaxLegs - firstVoucher(alice).cost; room > 0; room -= MaxLegs {
		alice = n.throughAbort(alice, 1, madeUpIDs(min(room, MaxLegs)-1)...)
	}
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(3)))
	want(n, n.trySign(alice, sale), ErrTooLarge)
	want(n, sale.Collect(n.ctx, forge(alice, sale.invoice.bill, firstVoucher(alice)).encode()), ErrTooLarge)
	must(alice.Redeem(n.ctx, n.euro, "alice"))
	n.has(alice, n.euro.Of(0))
}

func goodsOverTheLimitAreRefused(n *town) {
	must(n.issuer.Issue(n.ctx, n.tickets.Of(MaxAmount-1), 2))
	invoice := must(n.issuer.Offer(n.ctx, n.tickets.Of(MaxAmount), n.euro.Of(1))).invoice
	invoice.goods++
	want(n, second(ParseInvoice(invoice.encode())), ErrMalformed)
}

// busy is a till's store. A customer pays whenever the till has begun a deal of its own.
type busy struct {
	Store
	customer chan func()
}

func (b busy) Put(ctx context.Context, account, name string, data []byte) error {
	if name[:1] == openRecord {
		select {
		case pay := <-b.customer:
			pay()
		default:
		}
	}
	return b.Store.Put(ctx, account, name, data)
}

func redeemEndsAtABusyTill(n *town) {
	till, customer := n.wallet(n.euro.Of(5)), make(chan func(), 1)
	till.records.store = busy{till.records.store, customer}
	customer <- func() { n.fund(till, n.euro.Of(1)) }
	if reports := must(till.Redeem(n.ctx, n.euro, "shop")); len(reports) != 1 {
		n.Error("Redeem went on with what came in meanwhile")
	}
}

func TestEveryCallEndsWithinItsToken(t *testing.T) {
	inTown(t, func(n *town) {
		tokens := map[string]string{
			"all":      n.addToken("all", "--rate", "10000"),
			"shop":     n.addToken("shop", "--rate", "5"),
			"buyer":    n.addToken("buyer", "--rate", "2", "--burst", "100"),
			"holder":   n.addToken("holder", "--rate", "2", "--burst", "100"),
			"saver":    n.addToken("saver", "--rate", "10", "--burst", "1000"),
			"hoarder":  n.addToken("hoarder", "--rate", "10", "--burst", "1000"),
			"phone":    n.addToken("phone", "--rate", "2", "--burst", "100"),
			"entrance": n.addToken("entrance"),
			"patient":  n.addToken("patient"),
			"quota":    n.addToken("quota", "--quota", "4"),
			"half":     n.addToken("half", "--quota", "34"),
			"mailer":   n.addToken("mailer", "--quota", "5"),
		}
		time.Sleep(3 * time.Second)
		n.client = n.connect(client.Options{Token: tokens["all"]})
		with := func(token string, scene func(*town, *client.Client)) func(*town) {
			return func(n *town) { scene(n, n.connect(client.Options{Token: tokens[token]})) }
		}
		sideBySide(
			with("shop", aSmallBurstStopsNothing), with("buyer", aSellerCannotLockABuyer), with("holder", aFormerHolderCannotStopAnExport),
			with("entrance", aFormerHolderCannotStopASale), with("patient", aRepeatedCallGetsFurther), with("quota", aQuotaWearsNoVoucherTwice),
			with("half", aRedemptionThatIsHalfDoneHasNotAborted), with("mailer", onlyLiveLinksUseAQuota),
			with("none", aWithheldProofHoldsUpNoRestore), with("none", aWithheldProofLocksNoVoucher),
			with("none", aDealThatOnlyAWithheldProofDecidesStaysOpen), with("none", aWithheldProofEndsNoAwait),
			with("saver", aRationedProofHoldsUpNoOtherVoucher), with("phone", syncGivesWayToASale), with("hoarder", bundlesGrowAgainAfterARationedProof),
		)(n)
	}, "--replicas", "1")
}

func aSmallBurstStopsNothing(n *town, limited *client.Client) {
	alice, till := n.purse(n.euro.Of(1), 24), n.wallet()
	till.client = limited
	payment := n.sign(alice, must(till.Invoice(n.ctx, n.euro.Of(23))))
	want(n, alice.Submit(n.ctx, payment), nil)
	n.pay(alice, till, n.euro.Of(1))
	want(n, till.Import(n.ctx, payment), nil)
	n.settled(n.restart(till), n.euro.Of(24))
	longest := slices.MaxFunc(till.Vouchers(), func(a, b Voucher) int { return a.History - b.History })
	must(Verify(n.client.Verifier(), n.euro.Issuer, must(till.Export(n.ctx, longest.ID))))
}

// rationed returns unspent states, and the way to make each one's proof show another state.
func (n *town) rationed(count int) (ids []proof.Hash, spoil func()) {
	var spends []proof.SignedSpend
	for _, source := range madeUpIDs(count) {
		spend := chaintest.Sign(n.issuer.network, chaintest.Key("stranger"), source, source, 0)
		id := spend.StateID()
		id[16]++
		ids, spends = append(ids, id), append(spends, spend)
	}
	return ids, func() { want(n, n.issuer.send(n.ctx, facts{}, spends), nil) }
}

func bundlesGrowAgainAfterARationedProof(n *town, limited *client.Client) {
	ids, spoil := n.rationed(12) // more than the ration holds
	spoil()
	w, bundles := n.wallet(), 0
	w.client = limited
	count := func([]proof.Hash, error) error { bundles++; return nil }
	want(n, w.inquireBy(newDetour(limited)).survey(n.ctx, append(ids, madeUpIDs(400)...), 0, count), nil)
	if bundles > 100 {
		n.Errorf("412 states took %d bundles", bundles)
	}
}

func aSellerCannotLockABuyer(n *town, limited *client.Client) {
	buyer := n.wallet(n.euro.Of(5))
	sale := must(n.wallet().Invoice(n.ctx, n.euro.Of(5)))
	sale.invoice.last -= invoiceRounds - 1
	// Made-up legs stand for the seller's vouchers, as finding neighbours for true ones takes millions of hashes.
	p := forge(buyer, sale.invoice.bill, firstVoucher(buyer))
	ids, spoil := n.rationed(16)
	for _, id := range ids {
		p.deal.legs = append(p.deal.legs, leg{id: id})
	}
	buyer.open[p.deal.payload()], buyer.client = p, limited
	spoil()
	n.awaitRound(p.last)
	soon, cancel := context.WithTimeout(n.ctx, 10*time.Second)
	defer cancel()
	must(buyer.Sync(soon))
	n.has(buyer, n.euro.Of(5))
}

// boobyTrapped returns the holder of a ticket that has been through a deal in which only the last of many legs shows the abort.
func (n *town) boobyTrapped() *Wallet {
	seller, holder := n.wallet(n.tickets.Of(1)), n.wallet()
	ids, spoil := n.rationed(MaxLegs - 2)
	seller = n.throughAbort(seller, proof.MaxLastRound, append(ids, firstVoucher(seller).first.id())...)
	n.pay(seller, holder, n.tickets.Of(1))
	spoil()
	return n.restart(holder)
}

func aFormerHolderCannotStopAnExport(n *town, limited *client.Client) {
	holder := n.boobyTrapped()
	holder.client = limited
	soon, cancel := context.WithTimeout(n.ctx, 20*time.Second)
	defer cancel()
	must(Verify(n.client.Verifier(), n.euro.Issuer, must(holder.Export(soon, holder.Vouchers()[0].ID))))
}

func aFormerHolderCannotStopASale(n *town, limited *client.Client) {
	holder, entrance := n.boobyTrapped(), n.wallet()
	entrance.client, n.issuer.client = limited, limited
	n.pay(holder, entrance, n.tickets.Of(1))
	if tally := must(n.issuer.Tally(n.ctx, n.tickets, must(entrance.Redeem(n.ctx, n.tickets, "door")))); tally.Redeemed["door"] != 1 {
		n.Errorf("the tally is %+v", tally)
	}
}

// Each of the history's deals takes a rationed proof, and no call lasts long enough for them all.
func aRepeatedCallGetsFurther(n *town, limited *client.Client) {
	holder := n.wallet(n.tickets.Of(1))
	h := firstVoucher(holder)
	ids, spoil := n.rationed(12)
	last := must(n.client.Latest(n.ctx)).Round + invoiceRounds
	for _, id := range ids {
		d := &deal{last: last, legs: []leg{{id: h.id}, {id: id}}}
		want(n, holder.send(n.ctx, facts{}, must(holder.signLegs(d, []*history{h}))), nil)
		h = h.after(d, refund)
	}
	spoil()
	n.awaitRound(last)
	holder.client = limited
	err := ErrUnsettled
	for try := 0; try < 10 && errors.Is(err, ErrUnsettled); try++ {
		brief, cancel := context.WithTimeout(n.ctx, 4*time.Second)
		err = holder.Import(brief, h.encode())
		cancel()
	}
	want(n, err, nil)
	must(Verify(n.client.Verifier(), n.euro.Issuer, must(holder.Export(n.ctx, h.id))))
}

// withNeighbour gives the issuer a voucher of 1, and returns the way to make its proof show another state.
func (n *town) withNeighbour() (spoil func()) {
	// Among this many vouchers and spends, some pair has one bucket and one tag.
	place := func(id proof.Hash) [3]byte { return [3]byte{id[0], id[30], id[31]} }
	bank, stranger, places := n.issuer, chaintest.Key("stranger"), map[[3]byte]state{}
	first := state{Value: n.euro.Of(1), owner: bank.receiver(nonce{})}
	for range 4096 {
		first.serial = Serial(newNonce())
		places[place(first.id())] = first
	}
	owner, source := chaintest.Sign(bank.network, stranger, proof.Hash{}, proof.Hash{}, 0).Owner, proof.Hash{1}
	for places[place(owner.StateID(source))].Amount == 0 {
		source = madeUpIDs(1)[0]
	}
	want(n, bank.Import(n.ctx, bank.vouchFor(bank.fromSeed("issuer", nil), places[place(owner.StateID(source))]).encode()), nil)
	return func() { must(n.client.SpendSigned(n.ctx, chaintest.Sign(bank.network, stranger, source, source, 0))) }
}

func aWithheldProofHoldsUpNoRestore(n *town, tokenless *client.Client) {
	bank, spoil := n.issuer, n.withNeighbour()
	must(bank.Issue(n.ctx, n.euro.Of(1), 9))
	server := newMemory()
	must(bank.SyncWith(n.ctx, server))
	spoil()
	phone := n.reopen(bank, newMemory())
	phone.client = tokenless
	want(n, second(phone.SyncWith(n.ctx, server)), client.ErrRefused)
	n.has(n.restart(phone), n.euro.Of(10))
}

func aQuotaWearsNoVoucherTwice(n *town, limited *client.Client) {
	till := n.purse(n.euro.Of(1), 6)
	till.client = limited
	_, err := till.Redeem(n.ctx, n.euro, "shop")
	want(n, err, ErrAborted)
	want(n, err, client.ErrRateLimited)
	till.client = n.client
	// The four that came back go alone, where no quota can cut their deals short.
	if reports := must(n.restart(till).Redeem(n.ctx, n.euro, "shop")); len(reports) != 4+1 {
		n.Errorf("there are %d reports", len(reports))
	}
}

func aRedemptionThatIsHalfDoneHasNotAborted(n *town, limited *client.Client) {
	till := n.purse(n.euro.Of(1), MaxLegs+4)
	till.client = limited
	reports, err := till.Redeem(n.ctx, n.euro, "shop")
	if want(n, err, client.ErrRateLimited); len(reports) != 1 || errors.Is(err, ErrAborted) || !errors.Is(err, ErrUnsettled) {
		n.Errorf("Redeem made %d reports, and says: %v", len(reports), err)
	}
}

func onlyLiveLinksUseAQuota(n *town, limited *client.Client) {
	links := n.links(n.euro.Of(1), 30)
	want(n, n.wallet().Claim(n.ctx, links[0]), nil)
	want(n, errors.Join(n.issuer.TakeBack(n.ctx, links[1:25]...)...), nil)
	n.issuer.client = limited
	outcomes := n.issuer.TakeBack(n.ctx, links...)
	want(n, outcomes[0], ErrClaimed)
	want(n, errors.Join(outcomes[1:]...), nil)
}

func TestAReportThatCannotBeCheckedFailsAlone(t *testing.T) {
	inTown(t, func(n *town) {
		var reports [2][]byte // by the shard of its voucher
		must(n.issuer.Issue(n.ctx, n.euro.Of(1), 200))
		for _, v := range n.issuer.Vouchers() {
			b := bill{nonce: newNonce(), last: 1000, payee: proof.Owner{1: 'a'}, price: v.Value}
			reports[v.ID[0]>>7] = forge(n.issuer, b, n.issuer.held[v.ID].history).encode()
		}
		want(n, n.issuer.send(n.ctx, facts{}, must(parsePayment(reports[0])).spends()), nil)
		testnet.Kill(n.nodes.Replicas(1)...)
		tally := must(n.restart(n.issuer).Tally(n.ctx, n.euro, reports[:]))
		if want(n, tally.Refused[1], ErrUnsettled); tally.Redeemed["a"] != 1 {
			n.Errorf("the tally is %+v", tally.Redeemed)
		}
	})
}
