package main

import (
	"context"
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// These run under TestOnARealNetwork, where Alice has vouchers of 5 and 3.

// loseSignal leaves a payment ordered and saved, with nothing sent.
func loseSignal(t *testing.T, w *Wallet, invoice Invoice) {
	t.Helper()
	must(t, w.plan(t.Context(), invoice, false))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	want(t, w.send(cancelled, invoice), ErrUnsettled)
}

// deliver sends an order's spend, and tells its wallet nothing.
func deliver(t *testing.T, w *Wallet, o order) client.Result {
	t.Helper()
	result, err := w.spend(t.Context(), w.keyOf(o.Invoice), o.Holding.Source, o.payload(), o.For.LastRound)
	must(t, err)
	return result
}

func abandonedPayment(t *testing.T, town *town) {
	ctx, alice, invoice := t.Context(), town.alice, bill(t, town.bob, 5)
	loseSignal(t, alice, invoice)
	abandoned := alice.Orders[0]
	want(t, alice.Settle(ctx), ErrUnsettled) // unspent, but the signature is alive
	must(t, town.pay(ctx, alice, town.carol, 2))
	wantBalance(t, alice, 1, 1)

	lapsed := errors.New("lapsed")
	want(t, alice.Client.WatchRounds(ctx, invoice.LastRound, func(proof.Checkpoint) error { return lapsed }), lapsed)
	retrying := fromDisk(t, alice)
	_, err := retrying.Pay(ctx, invoice)
	want(t, err, ErrLapsed)
	wantBalance(t, retrying, 6, 0)
	must(t, alice.Settle(ctx))
	if result := deliver(t, alice, abandoned); !result.Dead {
		t.Errorf("the abandoned signature is %v", result.Outcome)
	}
	must(t, town.pay(ctx, fromDisk(t, alice), town.carol, 6))
}

func lostAnswer(t *testing.T, town *town) {
	alice, invoice := town.alice, bill(t, town.bob, 4)
	loseSignal(t, alice, invoice)
	deliver(t, alice, alice.Orders[0])
	must(t, alice.Settle(t.Context()))
	wantBalance(t, alice, 4, 0)
	must(t, town.pay(t.Context(), alice, town.carol, 4))
	must(t, town.bob.Receive(invoice, pay(t, alice, invoice)))
}

// interruptedPayment keeps what a crash would leave at each step. Each must finish as the same payment, with the same change.
func interruptedPayment(t *testing.T, town *town) {
	alice, invoice := town.alice, bill(t, town.bob, 7)
	unplanned := fromDisk(t, alice)
	loseSignal(t, alice, invoice)
	deliver(t, alice, alice.Orders[1])
	halfSent, settling, allSent := fromDisk(t, alice), fromDisk(t, alice), fromDisk(t, alice)
	want(t, settling.Settle(t.Context()), ErrUnsettled)
	must(t, town.bob.Receive(invoice, pay(t, halfSent, invoice)))
	for _, restarted := range []*Wallet{unplanned, fromDisk(t, settling), allSent, fromDisk(t, halfSent)} {
		paid := pay(t, restarted, invoice)
		want(t, town.bob.Receive(invoice, paid), ErrClosed)
		wantBalance(t, restarted, 1, 0)
		if len(paid) != 2 {
			t.Errorf("it hands over %d vouchers", len(paid))
		}
	}
	wantBalance(t, town.bob, 7, 0)
	must(t, town.pay(t.Context(), unplanned, town.carol, 1))
}

func restoredWallet(t *testing.T, town *town) {
	restored := fromDisk(t, town.alice)
	slices.Reverse(town.alice.Held)
	must(t, town.pay(t.Context(), town.alice, town.carol, 3))
	paid, err := restored.Pay(t.Context(), bill(t, town.bob, 7))
	if !errors.Is(err, ErrConflict) || len(paid) != 0 {
		t.Fatalf("%v, with %d vouchers paid", err, len(paid))
	}
	must(t, town.pay(t.Context(), fromDisk(t, restored), town.bob, 5))
}

// partPayment has a copy of the wallet spend a voucher after the lookup that found it unspent.
func partPayment(t *testing.T, town *town) {
	alice, tablet, invoice := town.alice, fromDisk(t, town.alice), bill(t, town.bob, 7)
	loseSignal(t, alice, invoice)
	must(t, town.pay(t.Context(), tablet, town.carol, 5))
	paid, err := alice.Pay(t.Context(), invoice)
	want(t, err, ErrConflict)
	wantBalance(t, alice, 1, 0)
	want(t, town.bob.Receive(invoice, paid), ErrShort)
	must(t, town.issue(t.Context(), alice, 4))
	must(t, town.bob.Receive(invoice, pay(t, alice, invoice)))
	wantBalance(t, town.bob, 7, 0)
}

func restoredTill(t *testing.T, town *town) {
	must(t, town.bob.save())
	beforeTheInvoice := fromDisk(t, town.bob)
	invoice := bill(t, town.bob, 7)
	must(t, town.bob.save())
	beforeThePayment := fromDisk(t, town.bob)
	paid := pay(t, town.alice, invoice)
	must(t, town.bob.Receive(invoice, paid))
	for _, till := range []*Wallet{beforeTheInvoice, beforeThePayment, fromDisk(t, town.bob)} {
		if till.Receive(bill(t, till, 7), paid) == nil {
			t.Error("an old payment pays a new invoice")
		}
		want(t, till.Receive(invoice, paid), ErrDoubtful)
		wantBalance(t, till, 7, 0)
	}
	must(t, town.pay(t.Context(), beforeTheInvoice, town.carol, 7))
}

func badInvoices(t *testing.T, town *town) {
	good := bill(t, town.bob, 5)
	notCanonical := proof.PublicKey(append(append([]byte{0xf0}, slices.Repeat([]byte{0xff}, 30)...), 0x7f))
	outputs := map[string]Output{
		"an unset owner":       {proof.Owner{}, 5},
		"a key of zeros":       {proof.PublicKey{}.Owner(), 5},
		"the identity":         {proof.PublicKey{1}.Owner(), 5},
		"no Ed25519 point":     {proof.PublicKey{2}.Owner(), 5},
		"a second encoding":    {notCanonical.Owner(), 5},
		"no P-256 point":       {proof.Owner{0: 2, 32: 1}, 5},
		"an unknown scheme":    {proof.Owner(append([]byte{4}, good.Owner[1:]...)), 5},
		"an amount of nothing": {good.Owner, 0},
	}
	invoices := map[string]Invoice{
		"no last round":        {Output: good.Output},
		"a distant last round": {Output: good.Output, LastRound: good.LastRound + 10_000},
		"too high an amount":   {Output: Output{good.Owner, 9}, LastRound: good.LastRound},
	}
	for name, output := range outputs {
		invoices[name] = Invoice{Output: output, LastRound: good.LastRound}
		if _, err := town.cafe.Issue(t.Context(), name, output); err == nil {
			t.Errorf("a voucher is issued to %s", name)
		}
	}
	for name, invoice := range invoices {
		if _, err := town.alice.Pay(t.Context(), invoice); err == nil {
			t.Errorf("an invoice with %s is paid", name)
		}
		wantBalance(t, town.alice, 8, 0)
	}
	good.Owner, _ = proof.NewOwner(chaintest.P256Key("a phone's chip").Public())
	pay(t, town.alice, good)
}

func failedSaves(t *testing.T, town *town) {
	carol, path := town.carol, town.carol.path
	unmounted, invoice := path+"-unmounted/carol", bill(t, carol, 2)
	paid := pay(t, town.alice, invoice)
	carol.path = unmounted
	if _, err := carol.Invoice(t.Context(), 1); err == nil || carol.Receive(invoice, paid) == nil {
		t.Fatal("a wallet that is not saved asks for a payment, or counts one")
	}
	carol.path = path
	must(t, carol.Receive(invoice, paid))
	wantBalance(t, fromDisk(t, carol), 2, 0)

	carol.path, invoice = unmounted, bill(t, town.bob, 1)
	_, err := carol.Pay(t.Context(), invoice)
	want(t, err, ErrUnsettled)
	carol.path = path
	want(t, carol.Settle(t.Context()), ErrUnsettled) // so nothing was sent
	must(t, town.bob.Receive(invoice, pay(t, carol, invoice)))
	wantBalance(t, carol, 1, 0)
}
