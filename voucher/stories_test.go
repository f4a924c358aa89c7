package voucher

import (
	"context"
	"maps"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// The stories of kills_test.go. Each sets its scene, and then calls begin. The seed chooses
// the prices, and the order in which devices sync after a death.
var stories = []plot{
	{"pay and collect", func(p *play) {
		phone, till := p.phone(10, 10), p.till()
		p.begin()
		p.pay(phone, till, 10+p.price())
	}},
	{"pay to an account, and lose the till", func(p *play) {
		phone, till := p.phone(10, 10), p.shop.device(newMemory(), nil)
		var sale *Sale
		expect(p.on(till, func(ctx context.Context, w *Wallet) (err error) {
			sale, err = w.InvoiceTo(ctx, p.euro.Of(10+p.price()), p.shop.name)
			return err
		}), nil)
		p.begin()
		p.complete(phone, till, sale)
		must(p.sync(till))
		till.lose()
	}},
	{"check a report", func(p *play) {
		phone := p.phone(10, 10)
		report := must(p.open(p.alice, phone.store, nil).Redeem(p.ctx, p.euro, p.alice.name))[0]
		p.begin()
		expect(p.on(phone, func(ctx context.Context, w *Wallet) error { return second(w.Check(ctx, report)) }), nil)
	}},
	{"swap", func(p *play) {
		phone, till := p.phone(10), p.till()
		sale := p.offer(till)
		p.begin()
		p.complete(phone, till, sale)
	}},
	{"abort", func(p *play) {
		phone, till := p.phone(10), p.till()
		sale := p.offer(till)
		p.begin()
		payment := p.bindAndLeave(phone, sale)
		expect(p.on(phone, func(ctx context.Context, w *Wallet) error { return w.Await(ctx, payment.encode()) }), ErrAborted)
	}},
	{"redeem", func(p *play) {
		phone := p.phone(10, 10)
		p.begin()
		expect(p.on(phone, func(ctx context.Context, w *Wallet) error { return second(w.Redeem(ctx, p.euro, "alice")) }), nil)
	}},
	{"a full sale declines a payment that commits", func(p *play) {
		phone, till := p.phone(10), p.till()
		sale := p.invoice(till, p.price())
		for i := range byte(maxPayments) {
			sale.kept[proof.Hash{i}] = nil
		}
		signed := p.sign(phone, sale).encode()
		expect(p.on(phone, func(ctx context.Context, w *Wallet) error { return w.Submit(ctx, signed) }), nil)
		p.retry = func() { // as after any death before Collect has stored a payment
			if len(till.store.backup().records) == 0 {
				expect(p.on(till, func(ctx context.Context, w *Wallet) error { return w.Import(ctx, signed) }), nil)
			}
		}
		p.begin()
		expect(p.on(till, func(ctx context.Context, _ *Wallet) error { return sale.Collect(ctx, signed) }), ErrClosed)
		must(p.sync(till))
	}},
	{"two devices pay one invoice", func(p *play) {
		phone, laptop, till := p.phone(10), p.phone(10), p.till()
		sale := p.invoice(till, p.price())
		p.retry = func() {
			for _, d := range []*gadget{phone, laptop} {
				p.submit(d, till, sale)
			}
		}
		p.begin()
		p.retry()
	}},
	{"sync settles and backs up", func(p *play) {
		phone, till := p.phone(10, 10), p.till()
		sale := p.invoice(till, p.price())
		p.collect(till, sale, p.sign(phone, sale))
		p.begin()
		must(p.sync(phone))
	}},
	{"restore", func(p *play) {
		old := p.phone(10, 10)
		p.pay(old, p.till(), p.price())
		must(p.sync(old))
		old.lose()
		p.begin()
		must(p.sync(p.alice.device(newMemory(), nil)))
	}},
	{"forget, and pay again", func(p *play) {
		phone, till := p.phone(10, 10), p.till()
		sale := p.invoice(till, p.price())
		p.complete(phone, till, sale)
		must(p.sync(phone))
		p.retry = func() { p.submit(phone, till, sale) }
		p.begin()
		p.forget(phone)
		must(p.sync(phone))
		p.retry()
	}},
	{"a store goes back", func(p *play) {
		phone := p.phone(10)
		earlier := phone.store.backup()
		p.pay(phone, p.till(), p.price())
		must(p.sync(phone))
		phone.store.records = earlier.records
		p.begin()
		must(p.sync(phone))
	}},
	{"a lost phone has spent a voucher", func(p *play) {
		laptop := p.phone(10, 10)
		phone := p.alice.device(laptop.store.backup(), nil)
		p.pay(phone, p.till(), 10)
		phone.lose()
		p.begin()
		must(p.sync(laptop))
	}},
	{"sync with no gateway after another device has paid", func(p *play) {
		laptop := p.phone(10)
		phone := p.alice.device(laptop.store, nil)
		must(p.sync(laptop))
		p.pay(phone, p.till(), p.price())
		p.forget(phone)
		laptop.wallet.client = p.offline
		defer func() { laptop.wallet = nil }()
		p.begin()
		_, _ = p.sync(laptop)
	}},
	{"restore with a shard down", func(p *play) {
		old := p.alice.device(newMemory(), nil)
		p.issue(old, p.euro.Of(1), 0)
		p.issue(old, p.euro.Of(10), 1)
		p.issue(old, p.euro.Of(10), 1)
		must(p.sync(old))
		old.lose()
		phone := p.alice.device(newMemory(), nil)
		p.withAShardDown(func() {
			p.begin()
			if _, err := p.sync(phone); err == nil || phone.wallet.Balance(p.euro) != 1 {
				p.fail("%d is restored, and 1 is on the shard that is up: %v", phone.wallet.Balance(p.euro), err)
			}
		})
	}},
	{"a tablet forgets a chip's aborted swap", func(p *play) {
		phone, tablet := p.chipAndTablet(p.alice.server, p.alice.server)
		payment := p.bindAndLeave(phone, p.offer(p.till()))
		p.awaitRound(payment.last)
		p.withAShardDown(func() {
			p.begin()
			_, _ = p.sync(phone) // it learns of the abort, but not of its refund
			must(p.sync(tablet))
			p.forget(tablet)
			must(p.sync(tablet))
		})
	}},
	{"a tablet brings a chip's forgotten deal back", func(p *play) {
		phone, tablet := p.chipAndTablet(newMemory(), newMemory())
		till, price := p.till(), p.price()
		sale := p.invoice(till, price)
		p.sign(phone, sale)
		must(p.sync(phone))
		must(p.sync(tablet)) // it copies the open record, which it may never delete
		p.complete(phone, till, sale)
		p.pay(phone, till, 10-price)
		p.forget(phone)
		must(p.sync(phone))
		phone.wallet = nil
		p.begin()
		must(p.sync(tablet))
		must(p.sync(phone))
	}},
}

// begin starts the count of kill points.
func (p *play) begin() { p.counting.Store(true) }

func (p *play) price() uint64 { return 1 + p.random.Uint64N(9) }

// issue gives a device that has not started a voucher on one of the two shards.
func (p *play) issue(d *gadget, v Value, shard byte) {
	for {
		w := p.open(d.family, newMemory(), d.chip)
		if must(w.Issue(p.ctx, v, 1)); firstVoucher(w).id[0]>>7 == shard {
			maps.Copy(d.store.records, storeOf(w).records)
			d.family.due[v.Terms] += v.Amount
			return
		}
	}
}

// phone returns a device of Alice's with a store of its own, and vouchers that no other has.
func (p *play) phone(amounts ...uint64) *gadget {
	d := p.alice.device(newMemory(), nil)
	for i, amount := range amounts {
		p.issue(d, p.euro.Of(amount), byte(i%2))
	}
	return d
}

func (p *play) till() *gadget { return p.shop.device(p.shop.server, nil) }

// chipAndTablet gives Alice a phone whose chip has a voucher of 10 on the second shard, and a tablet with no chip.
func (p *play) chipAndTablet(phones, tablets *memory) (phone, tablet *gadget) {
	p.alice.chip = chaintest.P256Key("phone")
	phone = p.alice.device(phones, p.alice.chip)
	p.issue(phone, p.euro.Of(10), 1)
	return phone, p.alice.device(tablets, nil)
}

func (p *play) invoice(till *gadget, price uint64) (sale *Sale) {
	expect(p.on(till, func(ctx context.Context, w *Wallet) (err error) {
		sale, err = w.Invoice(ctx, p.euro.Of(price))
		return err
	}), nil)
	return sale
}

// offer has a till that has not started offer a ticket on the first shard.
func (p *play) offer(till *gadget) (sale *Sale) {
	p.issue(till, p.tickets.Of(1), 0)
	expect(p.on(till, func(ctx context.Context, w *Wallet) (err error) {
		sale, err = w.Offer(ctx, p.tickets.Of(1), p.euro.Of(p.price()))
		return err
	}), nil)
	sale.invoice.last -= invoiceRounds - 20 // for shorter waits
	return sale
}

// sign returns nil if the call ends in one of some refusals.
func (p *play) sign(d *gadget, sale *Sale, refusals ...error) (signed *payment) {
	expect(p.on(d, func(ctx context.Context, w *Wallet) error {
		data, err := w.Sign(ctx, must(ParseInvoice(sale.Invoice())))
		if err == nil {
			signed = must(parsePayment(data))
			p.deals[signed.deal.payload()] = signed
		}
		return err
	}), append(refusals, nil)...)
	return signed
}

func (p *play) collect(till *gadget, sale *Sale, signed *payment) {
	expect(p.on(till, func(ctx context.Context, _ *Wallet) error { return sale.Collect(ctx, signed.encode()) }), nil)
}

func (p *play) complete(d, till *gadget, sale *Sale) {
	signed := p.sign(d, sale)
	p.collect(till, sale, signed)
	expect(p.on(d, func(ctx context.Context, w *Wallet) error { return w.Await(ctx, signed.encode()) }), nil)
	for _, h := range signed.paid {
		p.spent.Store(d.wallet.records.tag(h.id[:]), nil)
	}
}

func (p *play) pay(d, till *gadget, price uint64) { p.complete(d, till, p.invoice(till, price)) }

// submit has a device pay an invoice that may be paid already, send the payment itself, and then hand it to the till.
func (p *play) submit(d, till *gadget, sale *Sale) {
	if signed := p.sign(d, sale, ErrClosed); signed != nil {
		expect(p.on(d, func(ctx context.Context, w *Wallet) error { return w.Submit(ctx, signed.encode()) }), nil, ErrClosed)
		expect(p.on(till, func(ctx context.Context, w *Wallet) error { return w.Import(ctx, signed.encode()) }), nil)
	}
}

// bindAndLeave has the seller in a swap send the buyer's spends, and never its own.
func (p *play) bindAndLeave(d *gadget, sale *Sale) *payment {
	signed := p.sign(d, sale)
	expect(d.wallet.send(p.ctx, facts{}, signed.spends()), nil)
	return signed
}

func (p *play) forget(d *gadget) {
	expect(p.on(d, func(ctx context.Context, w *Wallet) error {
		receipts, err := w.Receipts(ctx)
		if err != nil {
			return err
		}
		return w.Forget(ctx, receipts...)
	}), nil)
}
