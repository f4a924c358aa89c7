package voucher

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// Sign returns the payment of an invoice, for the payee's Collect. Signing an invoice again returns the same
// payment, even after a crash, unless that has aborted. Its vouchers are locked until Submit, Await or Sync sees the deal end.
//
// It needs the store. It needs the network only to check goods, or to learn of a new committee.
func (w *Wallet) Sign(ctx context.Context, invoice *Invoice) (payment []byte, err error) {
	if err := w.checkInvoice(ctx, invoice); err != nil {
		return nil, err
	}
	p, err := w.answer(ctx, invoice.bill)
	if err != nil {
		return nil, err
	}
	return p.encode(), nil
}

func (w *Wallet) checkInvoice(ctx context.Context, i *Invoice) error {
	if i.checkpoint.Network != w.network {
		return fmt.Errorf("%w: the invoice is for another network", ErrForeign)
	}
	if w.owns(i.payee, i.nonce) {
		return errors.New("a wallet cannot pay its own invoice")
	}
	if err := errors.Join(i.price.checkLapse(), i.Goods().checkLapse()); err != nil {
		return err
	}
	for _, h := range i.offered {
		if !h.canBeSold() {
			return errLongHistory
		}
	}
	reached := i.checkpoint
	if _, err := w.client.Verifier().Verify(reached); errors.Is(err, proof.ErrInvalid) {
		return fmt.Errorf("%w: the invoice's round: %w", ErrCounterfeit, err)
	} else if err != nil { // one of the two has missed a change of committee
		if reached, err = w.latest(ctx); err != nil {
			return err
		}
	}
	if i.last > reached.Round+invoiceRounds {
		return fmt.Errorf("%w: the invoice could lock vouchers for over %d rounds", ErrMalformed, invoiceRounds)
	}
	return w.checkHistories(ctx, i.offered...)
}

// answer returns the wallet's one live payment of a bill, which is in the store by then.
func (w *Wallet) answer(ctx context.Context, b bill) (*payment, error) {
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
	p = &payment{bill: b, payer: w.receiver(b.nonce)}
	if p.paid, err = w.reserve(&b, b.price, MaxLegs-len(b.offered), (*history).hasRoom); err != nil {
		return nil, err
	}
	defer w.release(b.is)
	if err := p.plan(); err != nil {
		return nil, err
	}
	spends, err := w.signLegs(p.deal, p.paid)
	if err != nil {
		return nil, err
	}
	for _, spend := range spends {
		p.signatures = append(p.signatures, spend.Signature)
	}
	return p, w.enter(ctx, p)
}

// earlier returns the bill's payment that is open or has committed, if there is one.
func (w *Wallet) earlier(ctx context.Context, b *bill) (*payment, error) {
	tag := w.records.billTag(b)
	open := w.outbox() // first, as a deal is marked paid when it leaves the outbox
	w.mu.Lock()
	name, paid := w.paid[tag]
	w.mu.Unlock()
	if !paid {
		for _, p := range open {
			if p.nonce == b.nonce && w.records.billTag(&p.bill) == tag {
				return p, w.enter(ctx, p) // as the store may have failed last time
			}
		}
		return nil, nil
	}
	found, err := load(ctx, w.records, []string{name}, parsePayment)
	if err != nil {
		return nil, err
	} else if len(found) == 0 { // its receipt was forgotten
		return nil, ErrClosed
	}
	return found[0], nil
}

// Submit sends a payment that Sign returned to the network, and waits for the deal's end: nil, ErrAborted or
// ErrUnsettled. The payee needs the payment all the same, to know what it was paid, and in a swap to sign its part.
func (w *Wallet) Submit(ctx context.Context, payment []byte) error {
	return w.follow(ctx, payment, true)
}

// Await is Submit for a payer that leaves the sending to the payee. If nobody sends it, it aborts at the invoice's last round.
func (w *Wallet) Await(ctx context.Context, payment []byte) error {
	return w.follow(ctx, payment, false)
}

func (w *Wallet) follow(ctx context.Context, payment []byte, send bool) error {
	given, err := parsePayment(payment)
	if err != nil {
		return err
	}
	w.mu.Lock()
	p := w.open[given.deal.payload()]
	w.mu.Unlock()
	if p == nil {
		return w.recall(ctx, given)
	}
	defer w.doubtProceeds(p)
	if send {
		return w.drive(ctx, p, p.spends())
	}
	return w.drive(ctx, p, nil)
}

// doubtProceeds has the next Sync look up what a deal gave. It may have ended long ago, and a copy of the wallet spent that since.
func (w *Wallet) doubtProceeds(p *payment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, h := range w.held {
		if len(h.steps) > 0 && h.steps[len(h.steps)-1].deal == p.deal {
			w.doubted[id] = true
		}
	}
}

// recall says how a payment that has left the outbox ended.
func (w *Wallet) recall(ctx context.Context, p *payment) error {
	for kind, result := range map[string]error{paidRecord: nil, abortedRecord: ErrAborted} {
		if found, err := load(ctx, w.records, []string{w.records.paymentName(kind, p)}, parsePayment); err != nil {
			return unsettled(err)
		} else if len(found) > 0 {
			return result
		}
	}
	return fmt.Errorf("%w: this wallet has no record of the payment", ErrForeign)
}
