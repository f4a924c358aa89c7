package voucher

import (
	"context"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/testnet"
)

// One lookup that fails must not decide the fate of other vouchers.

// within returns a context that lasts for some simulated time.
func (n *town) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(n.ctx, limit)
	n.Cleanup(cancel)
	return ctx
}

// abandoned returns a payment that its payee never collects, and whose last round is near.
func (n *town) abandoned(payer *Wallet, price Value) *payment {
	sale := must(n.wallet().Invoice(n.ctx, price))
	sale.invoice.last -= invoiceRounds - 15
	return must(parsePayment(n.sign(payer, sale)))
}

func aWithheldProofLocksNoVoucher(n *town, tokenless *client.Client) {
	n.withNeighbour()()
	phone := n.issuer
	must(phone.Issue(n.ctx, n.euro.Of(1), 2))
	phone.client = tokenless
	p := n.abandoned(phone, n.euro.Of(3))
	synced := n.reopen(phone, storeOf(phone).backup())
	want(n, phone.Await(n.ctx, p.encode()), ErrAborted)
	want(n, second(synced.Sync(n.ctx)), client.ErrRefused)
	for _, w := range []*Wallet{phone, synced} {
		n.has(w, n.euro.Of(3))
		n.has(n.restart(w), n.euro.Of(3))
		if want(n, w.Forget(n.ctx, must(w.Receipts(n.ctx))...), nil); len(storeOf(w).named(abortedRecord)) != 1 {
			n.Error("the deal's last record has gone, with no proof that it owes no refund")
		}
	}
}

func aDealThatOnlyAWithheldProofDecidesStaysOpen(n *town, tokenless *client.Client) {
	n.withNeighbour()()
	phone := n.issuer
	p := n.abandoned(phone, n.euro.Of(1))
	want(n, phone.send(n.ctx, facts{}, p.spends()[1:]), nil) // the payee binds the guard alone
	phone.client = tokenless
	want(n, second(phone.Sync(n.ctx)), client.ErrRefused)
	n.has(phone, n.euro.Of(0))
	want(n, phone.Await(n.ctx, p.encode()), ErrUnsettled)
	if open, _ := phone.Sync(n.ctx); open != 1 {
		n.Error("a gateway's word has decided a deal")
	}
	n.pay(phone, n.wallet(), n.euro.Of(1))
	n.settled(phone, n.euro.Of(0))
}

func aWithheldProofEndsNoAwait(n *town, tokenless *client.Client) {
	n.withNeighbour()()
	phone, sale := n.issuer, must(n.wallet().Invoice(n.ctx, n.euro.Of(1)))
	phone.client = tokenless
	payment, collected := n.sign(phone, sale), make(chan error, 1)
	time.AfterFunc(3*time.Second, func() { collected <- sale.Collect(n.ctx, payment) })
	want(n, phone.Await(n.ctx, payment), nil)
	want(n, <-collected, nil)
}

func aRationedProofHoldsUpNoOtherVoucher(n *town, limited *client.Client) {
	for range 16 { // more than the ration holds
		n.withNeighbour()()
	}
	tablet := n.issuer
	must(tablet.Issue(n.ctx, n.tickets.Of(1), 20))
	must(tablet.Sync(n.ctx))
	n.pay(n.reopen(tablet, storeOf(tablet).backup()), n.wallet(), n.tickets.Of(20))
	tablet.client = limited
	want(n, second(tablet.Sync(n.within(20*time.Second))), client.ErrRateLimited)
	n.has(tablet, n.euro.Of(16), n.tickets.Of(0))
}

func syncGivesWayToASale(n *town, limited *client.Client) {
	payer, till := n.purse(n.euro.Of(1), 3*MaxLegs), n.wallet()
	must(till.Issue(n.ctx, Terms{Issuer: till.Issuer()}.Of(1), 400))
	till.client = limited
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	go func() { _, _ = till.Sync(ctx) }()
	time.Sleep(time.Second)
	sale := must(till.Invoice(n.ctx, n.euro.Of(12)))
	want(n, sale.Collect(n.ctx, n.sign(payer, sale)), nil)
}

func TestADeadShardHoldsUpOnlyItsOwnVouchers(t *testing.T) {
	inTown(t, func(n *town) {
		old, server := n.issuer, newMemory()
		must(old.Issue(n.ctx, n.tickets.Of(1), MaxLegs))
		p := n.abandoned(old, n.tickets.Of(MaxLegs))
		must(old.Issue(n.ctx, n.euro.Of(1), 200))
		till := n.wallet()
		n.pay(old, till, n.euro.Of(MaxLegs))
		storeOf(till).lose(heldRecord)
		must(old.SyncWith(n.ctx, server))
		testnet.Kill(n.nodes.Replicas(1)...)
		n.awaitRound(p.last)

		for w, backup := range map[*Wallet]*memory{old: server, till: storeOf(till)} {
			n.restoresWhatShardZeroHas(w, backup)
		}
		phone, restored := n.reopen(old, newMemory()), make(chan error)
		go func() { restored <- second(phone.SyncWith(n.ctx, server)) }()
		time.Sleep(3 * time.Second)
		n.nodes.Replicas(1)[0].Start()
		want(n, <-restored, nil)
		n.has(phone, n.euro.Of(200-MaxLegs), n.tickets.Of(MaxLegs))
	})
}

// The deal ends while a shard is down, so only its receipt shows that shard's refunds.
func TestASyncThatOutlastsADeadShardCollectsItsRefunds(t *testing.T) {
	const legs = 24
	inTown(t, func(n *town) {
		phone := n.issuer
		var p *payment
		for p == nil || p.spends()[legs].StateID()[0]>>7 == 1 { // the guard must be on the shard that stays up
			must(phone.Issue(n.ctx, n.euro.Of(1), legs))
			p = n.abandoned(phone, n.euro.Of(legs))
		}
		want(n, phone.send(n.ctx, facts{}, p.spends()[:legs]), nil) // all but the guard
		n.awaitRound(p.last)
		down, synced, all := n.nodes.Replicas(1)[0], make(chan error), uint64(len(phone.Vouchers()))
		testnet.Kill(down)
		n.awaitRound(p.last + 10)
		go func() { synced <- second(phone.Sync(n.ctx)) }()
		time.Sleep(3 * time.Second)
		down.Start()
		if want(n, <-synced, nil); !phone.UpToDate() || phone.Balance(n.euro) != all {
			n.Errorf("it has %d of %d, and is up to date: %v", phone.Balance(n.euro), all, phone.UpToDate())
		}
	})
}

// The phone's legs are bound to a swap that aborts, and it cannot look them all up before the tablet syncs.
func TestAnotherDeviceForgetsNoRefundThatAChipHasYetToCollect(t *testing.T) {
	inTown(t, func(n *town) {
		tablet, seller := n.wallet(), n.wallet(n.tickets.Of(1))
		for i := 0; i < 64 && firstVoucher(seller).id[0]>>7 == 1; i++ { // the goods must be on the shard that stays up
			seller = n.wallet(n.tickets.Of(1))
		}
		phone := n.withChip(tablet, "phone")
		must(n.issuer.Issue(n.ctx, n.euro.Of(1), 24))
		n.pay(n.issuer, phone, n.euro.Of(24))
		sale := must(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(24)))
		sale.invoice.last -= invoiceRounds - 15
		p := must(parsePayment(n.sign(phone, sale)))
		want(n, phone.send(n.ctx, facts{}, p.spends()), nil)
		n.awaitRound(p.last)

		down := n.nodes.Replicas(1)[0]
		testnet.Kill(down)
		time.Sleep(5 * time.Second)
		if open, err := phone.Sync(n.within(10 * time.Second)); open != 0 || err == nil {
			n.Fatalf("the deal should have ended with legs unproved: %d are open, %v", open, err)
		}
		must(tablet.Sync(n.ctx))
		want(n, tablet.Forget(n.ctx, must(tablet.Receipts(n.ctx))...), nil)
		must(tablet.Sync(n.ctx))
		down.Start()

		phone = n.withChip(tablet, "phone")
		if n.settled(phone, n.euro.Of(24)); len(storeOf(phone).named(abortedRecord)) > 0 {
			n.Error("the phone has its refunds, and keeps the forgotten receipt")
		}
	})
}

// restoresWhatShardZeroHas restores a wallet while the second of two shards is down.
func (n *town) restoresWhatShardZeroHas(w *Wallet, backup Store) {
	phone := n.reopen(w, newMemory())
	_, err := phone.SyncWith(n.within(10*time.Second), backup)
	live := slices.DeleteFunc(w.Vouchers(), func(v Voucher) bool { return v.ID[0]>>7 == 1 })
	if !slices.EqualFunc(phone.Vouchers(), live, func(got, v Voucher) bool { return got.ID == v.ID && !got.Locked }) {
		n.Errorf("%d vouchers are restored, or some are locked, and %d are on the shard that is up: %v", len(phone.Vouchers()), len(live), err)
	}
	if err == nil && len(live) < len(w.Vouchers()) {
		n.Error("part of a restore reports success")
	}
}
