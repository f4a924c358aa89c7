package voucher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// Sign returns the payment of an invoice, for the payee's Collect. Signing an invoice again returns the same payment, even
// after a crash or a lapse, or on another device with the same store, or an error once that is known to have aborted. Devices that
// cannot see each other's records may make different payments, of which the network lets at most one commit.
// The vouchers are locked until Submit, Await or Sync sees that the payment can no longer spend them.
//
// It needs the store. It needs the network only to check goods, or to learn of a new committee.
func (w *Wallet) Sign(ctx context.Context, invoice *Invoice) (payment []byte, err error) {
	unfit := w.checkInvoice(ctx, invoice)
	if unfit != nil && !errors.Is(unfit, ErrLapsed) {
		return nil, unfit
	}
	p, err := w.answer(ctx, invoice.bill, unfit)
	if err != nil {
		return nil, w.unlessRival(ctx, &invoice.bill, err, false)
	}
	return p.encode(), nil
}

func (w *Wallet) checkInvoice(ctx context.Context, i *Invoice) error {
	if i.checkpoint.Network != w.network {
		return fmt.Errorf("%w: the invoice is for another network", ErrForeign)
	}
	if w.isPayee(&i.bill) {
		return errors.New("a wallet cannot pay its own invoice")
	}
	if err := i.checkTrade(w.now(), i.offered, MaxLegs); err != nil {
		return err
	}
	reached := i.checkpoint
	if _, err := w.client.Verifier().Verify(reached); errors.Is(err, proof.ErrInvalid) {
		return fmt.Errorf("%w: the invoice's round: %w", ErrCounterfeit, err)
	} else if err != nil { // one of the two has missed a change of committee
		if reached, err = w.latest(ctx); err != nil {
			return err
		}
	}
	// The wallet does not keep this date: a payee may show a round that a retired committee's keys have signed.
	if err := i.checkLapse(moment{w.clock(), reached.Time}); err != nil {
		return err
	}
	if i.last > reached.Round+w.invoiceRounds() {
		return fmt.Errorf("%w: the invoice could lock vouchers for over %d rounds", ErrMalformed, w.invoiceRounds())
	}
	return w.checkHistories(ctx, i.offered...)
}

// answer returns the wallet's one live payment of a bill, which is in the store by then.
// A lapse forbids only a new one: an earlier one may have committed in time.
func (w *Wallet) answer(ctx context.Context, b bill, lapsed error) (*payment, error) {
	if w.mayBeSigned(ctx, &b) {
		if err := w.readPayments(ctx, &b); err != nil {
			return nil, err
		}
	}
	select {
	case w.signing <- struct{}{}:
		defer func() { <-w.signing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	p, err := w.earlier(ctx, &b)
	if p != nil || err != nil {
		return p, err
	}
	if lapsed != nil {
		return nil, lapsed
	}
	paid, err := w.reserve(&b, b.price, MaxLegs-len(b.offered), func(picked int) int { return picked + len(b.offered) })
	if err != nil {
		return nil, err
	}
	defer w.release(b.is)
	if err := w.records.put(ctx, signedRecord+w.records.billTag(&b), []byte{version}); err != nil {
		return nil, err
	}
	return w.pay(ctx, &payment{bill: b, paid: paid, guard: &guard{owner: w.guardKey(&b).owner}})
}

// mayBeSigned is false if no device has put a payment of a bill in the store since it was last listed. That saves a listing.
func (w *Wallet) mayBeSigned(ctx context.Context, b *bill) bool {
	tag := w.records.billTag(b)
	marker, err := w.records.get(ctx, signedRecord+tag)
	w.mu.Lock()
	defer w.mu.Unlock()
	return marker != nil || err != nil || w.openBills[tag]
}

// pay signs a payment of reserved vouchers, and stores it.
func (w *Wallet) pay(ctx context.Context, p *payment) (*payment, error) {
	if _, err := until(ctx, func() (any, error) { return nil, w.signPayment(p) }); err != nil {
		return nil, err
	}
	return p, w.enter(ctx, p)
}

// readPayments asks the store for the wallet's payments of a bill, which another device may have made.
func (w *Wallet) readPayments(ctx context.Context, b *bill) error {
	own, err := w.look(ctx)
	if err != nil {
		return err
	}
	store := shelves{own}
	names := slices.DeleteFunc(store.named(openRecord+w.records.billTag(b)), func(name string) bool { return part(name, 2) == payeeSuffix })
	payments, err := load(ctx, store, names, parseStoredPayment)
	if err == nil && len(own.unread) > 0 { // if one was settled just now, its receipt is there
		_, err = w.look(ctx)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range payments {
		w.reopen(p)
	}
	for name, problem := range own.unread {
		if w.ended[dealTagIn(name)] == "" {
			return problem
		}
	}
	return err
}

// earlier returns the bill's payment that has committed or may yet, if there is one.
// One that has aborted may have used the bill's guard up, so no other is made.
func (w *Wallet) earlier(ctx context.Context, b *bill) (*payment, error) {
	tag := w.records.billTag(b)
	open := w.outbox() // first, as a deal has ended by the time that it leaves the outbox
	var paid string
	var refusal error
	w.mu.Lock()
	for _, receipt := range w.endedOf[tag] {
		if receipt[:1] == paidRecord {
			paid = receipt
		} else {
			refusal = fmt.Errorf("%w; ask for a new invoice", ErrAborted)
		}
	}
	w.mu.Unlock()
	for _, p := range open {
		if p.nonce != b.nonce || w.records.billTag(&p.bill) != tag {
			continue
		}
		if _, receipt := w.recall(p); receipt == paid || paid == "" && !strings.HasPrefix(receipt, abortedRecord) {
			return p, w.enter(ctx, p) // as the store may have failed last time
		}
	}
	if paid == "" {
		return nil, refusal
	}
	data, err := w.records.get(ctx, paid)
	if data == nil { // its receipt was forgotten
		return nil, cmp.Or(err, ErrClosed)
	}
	return parseStoredPayment(data)
}

// Submit sends a payment that Sign returned to the network, and waits for the deal's end: nil, ErrAborted or
// ErrUnsettled. The payee needs the payment all the same, to know what it was paid, and in a swap to sign its part.
//
// ErrClosed means that this payment has aborted, and that another device's may have paid the invoice.
func (w *Wallet) Submit(ctx context.Context, payment []byte) error {
	return w.follow(ctx, payment, true)
}

// Await is Submit for a payer that leaves the sending to the payee. If nobody sends it, it aborts at the invoice's last round.
func (w *Wallet) Await(ctx context.Context, payment []byte) error {
	return w.follow(ctx, payment, false)
}

func (w *Wallet) follow(ctx context.Context, payment []byte, send bool) error {
	given, err := parseStoredPayment(payment)
	if err != nil {
		return err
	}
	p, receipt := w.recall(given)
	if p == nil && receipt == "" {
		if err := w.readPayments(ctx, &given.bill); err != nil {
			return unsettled(err)
		}
		p, receipt = w.recall(given)
	}
	w.mu.Lock()
	if _, finished := w.finished[dealTagIn(receipt)]; p == nil && receipt != "" && !finished { // another device has settled it
		w.synced.Store(false)
	}
	w.mu.Unlock()
	switch {
	case p != nil && send:
		err = w.drive(ctx, p, p.spends())
	case p != nil:
		err = w.drive(ctx, p, nil)
	case strings.HasPrefix(receipt, abortedRecord):
		err = ErrAborted
	case receipt == "":
		return fmt.Errorf("%w: this wallet has no record of the payment", ErrForeign)
	}
	return w.unlessRival(ctx, &given.bill, err, true)
}

// recall returns a deal's payment if it is in the outbox, and the name of its receipt if it is decided.
func (w *Wallet) recall(p *payment) (open *payment, receipt string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.open[p.deal.payload()], w.ended[w.records.dealTag(p)]
}
