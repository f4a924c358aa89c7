package voucher

// Scenes of TestWallets in which every message is true, and a party could still be wronged.

// The till owes a refund for a payment that it has declined, so it must never release goods for it too.
func aDeclinedPaymentNeverBuys(n *town) {
	alice, bob, shop := n.wallet(n.euro.Of(3), n.euro.Of(2)), n.wallet(n.euro.Of(5)), n.wallet()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(5)))
	dud := n.sign(n.reopen(alice, alice.records.store.(*memory).backup()), sale)
	n.pay(alice, n.wallet(), n.euro.Of(3)) // with both spent, the till would not store the payment
	store := shop.records.store
	shop.records.store = unsure{Store: store} // which keeps the sale busy
	want(n, sale.Collect(n.ctx, dud), ErrUnsettled)
	shop.records.store = store
	declined := n.sign(bob, sale)
	want(n, sale.Collect(n.ctx, declined), ErrClosed)
	want(n, bob.Submit(n.ctx, declined), nil)
	want(n, sale.Collect(n.ctx, dud), ErrAborted)
	if sale.Collect(n.ctx, declined) == nil {
		n.Error("a declined payment got the goods")
	}
	n.settled(shop, n.euro.Of(5))
}

func aTicketThatIsSoldCanBeUsed(n *town) {
	seller, other, buyer := n.purse(n.tickets.Of(1), MaxLegs), n.wallet(), n.wallet(n.euro.Of(2))
	for seller.Vouchers()[0].History < MaxHistory-2*MaxLegs {
		n.pay(seller, other, n.tickets.Of(MaxLegs))
		seller, other = other, seller
	}
	offer := must(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(1)))
	want(n, offer.Collect(n.ctx, n.sign(buyer, offer)), nil)
	n.settled(buyer, n.tickets.Of(1))
	n.pay(buyer, other, n.tickets.Of(1))

	worn := must(other.Invoice(n.ctx, n.euro.Of(1))).invoice
	worn.goods, worn.offered = 1, []*history{firstVoucher(other)}
	want(n, second(buyer.Sign(n.ctx, must(ParseInvoice(worn.encode())))), ErrTooLarge)
	want(n, second(other.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(1))), ErrTooLarge)
}

func spentChangeDoesNotComeBack(n *town) {
	alice, shop := n.wallet(n.euro.Of(10)), n.wallet()
	payment := n.sign(alice, must(shop.Invoice(n.ctx, n.euro.Of(3))))
	restored := n.reopen(alice, alice.records.store.(*memory).backup())
	want(n, alice.Submit(n.ctx, payment), nil)
	n.pay(alice, shop, n.euro.Of(7))
	want(n, restored.Await(n.ctx, payment), nil)
	n.settled(restored, n.euro.Of(0))
}
