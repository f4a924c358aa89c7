package voucher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"keelstone.example/keelstone/proof"
)

// Sale is the payee's side of one invoice. It is never stored: a backup would bring it back
// unpaid, and its payment would count again. After a crash, see Wallet.Receipts.
type Sale struct {
	wallet  *Wallet
	invoice Invoice

	mu     sync.Mutex
	taken  proof.Hash // the payload of the deal that is under way, if any
	paidBy proof.Hash // and of the one that paid
	closed bool
}

// Invoice begins a sale, which can be paid for about 50 rounds.
func (w *Wallet) Invoice(ctx context.Context, price Value) (*Sale, error) {
	if err := checkTradable(price); err != nil {
		return nil, err
	}
	latest, err := w.latest(ctx)
	if err != nil {
		return nil, err
	}
	latest.Votes = latest.Votes[:min(len(latest.Votes), proof.Quorum)] // it need not outlast a certifier
	n := newNonce()
	return &Sale{wallet: w, invoice: Invoice{bill{nonce: n, last: latest.Round + invoiceRounds, payee: w.receiver(n), price: price}, latest}}, nil
}

// Offer begins a swap: a sale in which the payer gets goods from this wallet, in the deal that pays the price.
func (w *Wallet) Offer(ctx context.Context, goods, price Value) (*Sale, error) {
	if err := checkTradable(goods); err != nil {
		return nil, err
	}
	s, err := w.Invoice(ctx, price)
	if err != nil {
		return nil, err
	}
	s.invoice.goods = goods.Amount
	if s.invoice.offered, err = w.reserve(&s.invoice.bill, goods, MaxLegs/2, (*history).canBeSold); err != nil {
		return nil, err
	}
	return s, nil
}

func checkTradable(v Value) error {
	if err := v.check(); err != nil {
		return err
	}
	return v.checkLapse()
}

// ID names the sale in both parties' receipts.
func (s *Sale) ID() string { return s.invoice.id() }

// Invoice returns what to show the payer.
func (s *Sale) Invoice() []byte { return s.invoice.encode() }

// Collect checks a payment, submits it, and waits for the deal's end. Release the goods if it returns nil,
// which it does once for a sale. It makes no difference if the payer has submitted the payment too.
//
// After ErrUnsettled, call it again with the same payment. After ErrAborted, the payer may try another,
// unless one was declined meanwhile.
func (s *Sale) Collect(ctx context.Context, payment []byte) error {
	w := s.wallet
	p, err := parsePayment(payment)
	if err != nil {
		return err
	}
	if !bytes.Equal(p.append(nil), s.invoice.append(nil)) {
		return fmt.Errorf("%w: the payment is for another invoice", ErrForeign)
	}
	// From here on a failure says nothing of the deal, which the payer or an earlier call may have submitted.
	if err := w.checkPayment(ctx, p, p.paid); errors.Is(err, ErrCounterfeit) {
		return err
	} else if err != nil {
		return unsettled(err)
	}
	payload := p.deal.payload()
	if !s.take(payload) {
		return s.decline(ctx, p)
	}
	own, err := w.signLegs(p.deal, p.offered)
	if err == nil {
		err = w.enter(ctx, p)
	}
	if err != nil {
		return unsettled(err)
	}
	w.release(s.invoice.is)
	return s.end(payload, w.drive(ctx, p, append(p.spends(), own...)))
}

func (s *Sale) take(payload proof.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken.IsZero() && !s.closed {
		s.taken = payload
	} else if s.taken != payload && len(s.invoice.offered) == 0 {
		s.closed = true // a declined payment may be refunded, so it must not get the goods if the other aborts
	}
	return s.taken == payload
}

// decline refuses a true payment. Unless it is a swap, the payer can still commit it.
// Only this wallet could spend the price, so it keeps watch.
func (s *Sale) decline(ctx context.Context, p *payment) error {
	s.mu.Lock()
	settled := s.paidBy == p.deal.payload()
	s.mu.Unlock()
	if len(p.offered) == 0 && !settled {
		if err := s.wallet.enter(ctx, p); err != nil {
			return unsettled(err)
		}
	}
	return ErrClosed
}

// end lets one caller hear that the sale is paid.
func (s *Sale) end(payload proof.Hash, result error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch first := s.taken == payload; {
	case result == nil && !first:
		return ErrClosed
	case result == nil:
		s.taken, s.paidBy, s.closed = proof.Hash{}, payload, true
	case errors.Is(result, ErrAborted) && first:
		s.taken = proof.Hash{}
	}
	return result
}

// Cancel refuses further payments, and frees the vouchers on offer.
// A payment that Collect has taken cannot be called back, and Collect still says how it ends.
func (s *Sale) Cancel() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.wallet.release(s.invoice.is)
}
