package voucher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"keelstone.example/keelstone/proof"
)

// maxPayments bounds what one sale stores of payments that have not committed. A payer can make any number, for nothing.
const maxPayments = 4

// Sale is the payee's side of one invoice. It is never stored: a backup would bring it back
// unpaid, and its payment would count again. After a crash, see Wallet.Receipts.
type Sale struct {
	wallet  *Wallet
	invoice Invoice

	mu     sync.Mutex
	taken  proof.Hash // the payload of the deal that is under way, if any
	paidBy proof.Hash // and of the one that paid
	closed bool
	// kept has the payments that it has room for, and why it has found some of them unfit. Those may be refunded.
	kept map[proof.Hash]error
}

// Invoice begins a sale, which can be paid for about a minute, or 50 rounds if that is longer. The vouchers come into this wallet.
func (w *Wallet) Invoice(ctx context.Context, price Value) (*Sale, error) {
	n := newNonce()
	return w.beginSale(ctx, n, w.receiver(n), price)
}

// InvoiceTo begins a sale that is paid straight to an account with the issuer: a name of up to 32 bytes. The wallet gets
// no vouchers. The payment is the report, for the issuer's Check, and Receipts has it until it is forgotten.
func (w *Wallet) InvoiceTo(ctx context.Context, price Value, account string) (*Sale, error) {
	payee, err := accountOwner(account)
	if err != nil {
		return nil, err
	}
	return w.beginSale(ctx, w.marked(newNonce(), payee), payee, price)
}

func (w *Wallet) beginSale(ctx context.Context, n nonce, payee proof.Owner, price Value) (*Sale, error) {
	if err := w.checkTradable(price); err != nil {
		return nil, err
	}
	latest, err := w.latest(ctx)
	if err == nil {
		err = w.now().checkLapse(price.Terms)
	}
	if err != nil {
		return nil, err
	}
	latest.Votes = latest.Votes[:min(len(latest.Votes), proof.Quorum)] // it need not outlast a certifier
	return &Sale{wallet: w, kept: map[proof.Hash]error{}, invoice: Invoice{bill{nonce: n, last: latest.Round + w.invoiceRounds(), payee: payee, price: price}, latest}}, nil
}

// Offer begins a swap: a sale in which the payer gets goods from this wallet, in the deal that pays the price.
func (w *Wallet) Offer(ctx context.Context, goods, price Value) (*Sale, error) {
	if err := w.checkTradable(goods); err != nil {
		return nil, err
	}
	s, err := w.Invoice(ctx, price)
	if err == nil {
		err = w.now().checkLapse(goods.Terms)
	}
	if err != nil {
		return nil, err
	}
	s.invoice.goods = goods.Amount
	if s.invoice.offered, err = w.reserve(&s.invoice.bill, goods, MaxLegs/2, func(int) int { return MaxLegs }); err != nil {
		return nil, err
	}
	return s, nil
}

func (w *Wallet) checkTradable(v Value) error {
	if err := v.check(); err != nil {
		return err
	}
	return v.checkLapseAt(w.clock())
}

// ID names the sale in both parties' receipts.
func (s *Sale) ID() string { return s.invoice.id() }

// Invoice returns what to show the payer.
func (s *Sale) Invoice() []byte { return s.invoice.encode() }

// Collect checks a payment, submits it, and waits for the deal's end. Release the goods if it returns nil,
// which it does once for a sale. It makes no difference if the payer has submitted the payment too.
//
// After ErrUnsettled, call it again with the same payment. After ErrAborted, that payer needs a new invoice.
// A payment to an account that is certified at the lapse or later is ErrLapsed, as the issuer will not credit it.
func (s *Sale) Collect(ctx context.Context, payment []byte) error {
	w := s.wallet
	p, err := parsePayment(payment)
	if err != nil {
		return err
	}
	if !bytes.Equal(p.append(nil), s.invoice.append(nil)) {
		return fmt.Errorf("%w: the payment is for another invoice", ErrForeign)
	}
	if err := w.checkPayment(ctx, p, p.paid); err != nil {
		return err
	}
	// From here on a failure says nothing of the deal, which the payer or an earlier call may have submitted.
	payload := p.deal.payload()
	if !s.keeps(payload) && w.isVoid(ctx, p) {
		return s.dismiss(ctx, p)
	}
	if why := s.take(p); why != nil {
		return s.decline(ctx, p, why)
	}
	own, err := until(ctx, func() ([]proof.SignedSpend, error) { return w.signLegs(p.deal, p.offered) })
	if err == nil {
		err = w.enter(ctx, p)
	}
	if err != nil {
		return unsettled(err)
	}
	w.release(s.invoice.is)
	err = w.drive(ctx, p, append(p.spends(), own...))
	if _, receipt := w.recall(p); err == nil && receipt[:1] != paidRecord {
		err = p.price.errLapsed()
	}
	return s.end(payload, err)
}

func (s *Sale) keeps(payload proof.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, kept := s.kept[payload]
	return kept
}

// canTake reports whether a payment could become the one that is under way. The caller holds mu.
func (s *Sale) canTake(payload proof.Hash) bool {
	_, kept := s.kept[payload]
	return !s.closed && s.taken.IsZero() && (kept || len(s.kept) < maxPayments)
}

// isVoid reports whether each of the payer's vouchers is proved spent elsewhere. The deal then owes the payer no refund,
// and needs no record. An honest payment costs one lookup, which waits neither for a shard nor for a rationed proof.
func (w *Wallet) isVoid(ctx context.Context, p *payment) bool {
	q := w.inquire()
	q.detour = newDetour(w.client)
	q.recall(p.deal)
	for _, h := range p.paid {
		err := q.all(ctx, q.known.unspent([]proof.Hash{h.id}), asOf(0))
		if err != nil || !q.known[h.id].Spent || q.known.bound(h.id, p.deal.payload()) {
			return false
		}
	}
	return true
}

// dismiss refuses a void payment. It spends the guard, which is worthless, or an
// honest payer would have to wait for the last round before it could pay another invoice.
func (s *Sale) dismiss(ctx context.Context, p *payment) error {
	s.mu.Lock()
	open := s.canTake(p.deal.payload())
	s.mu.Unlock()
	if !open {
		return ErrClosed
	}
	_ = s.wallet.send(ctx, facts{}, p.spends()[len(p.paid):])
	return ErrAborted
}

// take makes a payment the one that is under way, or says why not. One that it has taken stays so, even past a lapse.
func (s *Sale) take(p *payment) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	payload := p.deal.payload()
	switch unfit := s.kept[payload]; {
	case s.taken == payload:
		return nil
	case s.canTake(payload):
		if s.kept[payload] = cmp.Or(unfit, p.checkTrade(s.wallet.now(), p.inputs(), p.deal.vouchers())); s.kept[payload] == nil {
			s.taken = payload
		}
		return s.kept[payload]
	case len(p.offered) == 0:
		s.closed = true // a declined payment may be refunded, so it must not get the goods if the other aborts
		if len(s.kept) < maxPayments {
			s.kept[payload] = unfit
		}
	}
	return ErrClosed
}

// decline refuses a true payment. Unless it is a swap, the payer can still commit it. Only this wallet could claim
// the price, so it keeps watch: in its outbox, or if the sale has no room, in this call until the deal is decided.
func (s *Sale) decline(ctx context.Context, p *payment, why error) error {
	w, payload := s.wallet, p.deal.payload()
	s.mu.Lock()
	settled := s.paidBy == payload
	s.mu.Unlock()
	if len(p.offered) > 0 || settled {
		return why
	}
	q := w.inquire()
	for !s.keeps(payload) && p.deal.decide(q.known) == undecided {
		if err := w.watch(ctx, q, p); err != nil {
			return unsettled(err)
		}
	}
	if p.deal.decide(q.known) == aborted {
		return why
	}
	if err := w.enter(ctx, p); err != nil {
		return unsettled(err)
	}
	return why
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
