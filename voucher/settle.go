package voucher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func unsettled(cause error) error { return fmt.Errorf("%w: %w", ErrUnsettled, cause) }

// enter puts a payment in the outbox. No signature for it may leave before: the tree holds only the deal's
// hash, so a voucher that is bound to a deal which nobody remembers is frozen for good.
//
// It stays in the outbox if the store fails, since the record may be there all the same, and a bill must not get a second.
func (w *Wallet) enter(ctx context.Context, p *payment) error {
	w.mu.Lock()
	w.open[p.deal.payload()] = p
	w.mu.Unlock()
	name, _ := w.openName(p)
	return w.records.put(ctx, name, p.encode())
}

// openName names the wallet's open record of a payment. A copy with neither party's key has it from the payer.
func (w *Wallet) openName(p *payment) (name string, isParty bool) {
	name, r := w.records.paymentName(openRecord, p), w.rolesIn(p)
	if r.payee {
		return name + payeeSuffix, true
	}
	return name + payerSuffix, r.payer
}

// reopen puts a payment from a store in the outbox, unless it has been settled since it was read. The caller holds mu.
func (w *Wallet) reopen(p *payment) {
	if _, finished := w.finished[w.records.dealTag(p)]; !finished && w.open[p.deal.payload()] == nil {
		p.reopened = true
		w.open[p.deal.payload()] = p
	}
}

func (w *Wallet) outbox() []*payment {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.open))
}

// drive sends spends, again each round if need be, until the deal is decided.
// If it fails, and the token's rate or quota has held a spend up, the error is also client.ErrRateLimited.
func (w *Wallet) drive(ctx context.Context, p *payment, spends []proof.SignedSpend) error {
	q := w.inquire()
	var limited error
	for p.deal.decide(q.known) == undecided {
		spends = slices.DeleteFunc(spends, func(s proof.SignedSpend) bool { return q.known[s.StateID()].Spent })
		err := w.send(ctx, q.known, spends)
		if errors.Is(err, client.ErrRateLimited) { // the token may earn the rest in time
			limited, err = err, nil
			if slices.ContainsFunc(spends, func(s proof.SignedSpend) bool { return q.known[s.StateID()].Spent }) {
				continue // a round has passed, and a lookup would take half of what a phone earns in one
			}
		}
		if err == nil && p.deal.decide(q.known) == undecided {
			err = w.watch(ctx, q, p)
		}
		if err != nil && p.deal.decide(q.known) == undecided {
			return unsettled(errors.Join(err, limited))
		}
	}
	w.proved.add(slices.Collect(maps.Values(q.known))...) // so that the deal's round takes no lookup
	if p.reopened {
		w.synced.Store(false) // its proceeds may be spent already
	}
	if err := w.settle(ctx, p, q.known, w.proceeds(p, q.known)); err != nil {
		return unsettled(err)
	}
	if p.deal.decide(q.known) == committed {
		return nil
	} else if limited != nil {
		return fmt.Errorf("%w: %w", ErrAborted, limited)
	}
	return ErrAborted
}

// watch waits a round for news of an undecided deal. Each state costs one of a phone's two requests a second, so it asks about
// one unspent leg, and about the rest only once that is spent or out of time. The deal cannot commit without that leg.
func (w *Wallet) watch(ctx context.Context, q *inquiry, p *payment) error {
	legs := q.provable(p.deal.ids())
	if len(legs) == 0 { // but a withheld leg is proved once it is spent
		legs = q.known.unspent(p.deal.ids())
		legs = slices.DeleteFunc(legs, func(id proof.Hash) bool { return q.heardAt(id) >= p.last })
	}
	if len(legs) == 0 {
		return fmt.Errorf("%w: the proof that the deal has aborted needs an access token", client.ErrRefused)
	}
	first := legs[0]
	err := q.survey(ctx, legs[:1], q.heardAt(first)+1, func([]proof.Hash, error) error { return nil })
	if err != nil || q.known.isOpen(first, p.last) {
		return err
	}
	return q.standing(ctx, p.deal, w.ownLegs(p), q.known[first].AsOf)
}

// send sends spends all at once, so that they share a round, and adds what it proves to the facts.
func (w *Wallet) send(ctx context.Context, known facts, spends []proof.SignedSpend) (err error) {
	results, failures := atOnce(spends, func(s proof.SignedSpend) (client.Result, error) { return w.client.SpendSigned(ctx, s) })
	for i, r := range results {
		switch {
		case failures[i] != nil:
			return failures[i]
		case r.Refusal == client.Unauthorized:
			return fmt.Errorf("%v: %s", r.Refusal, r.Reason)
		case r.Refusal == client.RateLimited:
			w.priority.press()
			err = fmt.Errorf("%w: %s", client.ErrRateLimited, r.Reason)
		case r.Outcome == client.Certified || r.Outcome == client.Conflict:
			known.add(answerIn(r))
		}
	}
	return err
}

// isOver reports whether nothing more can come of a deal for this wallet. One that aborts
// early is not over while a signature of the wallet's could still bind a voucher to it.
func (w *Wallet) isOver(p *payment, known facts) bool {
	return p.deal.decide(known) != undecided && !slices.ContainsFunc(w.ownLegs(p), func(id proof.Hash) bool {
		return known.isOpen(id, p.last)
	})
}

// hasEnded reports whether a deal is decided, and can bind no more of the wallet's vouchers.
// Unless it is over too, a leg that could not be looked up may still have a refund.
func (w *Wallet) hasEnded(p *payment, known facts) bool {
	return w.isOver(p, known) || p.deal.decide(known) == aborted && w.proved.reach(0) >= p.last
}

// outputs returns the wallet's own among those outputs of a deal that exist.
func (w *Wallet) outputs(p *payment, exists func(input proof.Hash, to side) bool) (vouchers []*history) {
	for _, h := range p.inputs() {
		for to := range refund + 1 {
			if !exists(h.id, to) {
				continue
			}
			if next := h.after(p.deal, to); next != nil && w.owns(next.owner, next.nonce) {
				vouchers = append(vouchers, next)
			}
		}
	}
	return vouchers
}

// proceeds returns the vouchers that a deal has given this wallet.
func (w *Wallet) proceeds(p *payment, known facts) []*history {
	return w.outputs(p, func(input proof.Hash, to side) bool { return p.deal.yields(known, input, to) })
}

// settle stores a decided deal's receipt, and those of its proceeds that are not stored yet. Then, if the deal
// has ended, it takes the payment out of the outbox. That comes last, so after a crash it is all done again.
// Until the deal is over, its receipt is kept, and each Sync replays it.
func (w *Wallet) settle(ctx context.Context, p *payment, known facts, proceeds []*history) error {
	receipt, dateErr := w.receiptName(ctx, p, known)
	if dateErr != nil {
		return dateErr
	}
	err := each(ctx, []func() error{
		func() error { return w.keep(ctx, proceeds) },
		func() error { return w.putReceipt(ctx, receipt, p) },
		func() error { return w.dropSpent(ctx, known, p.deal.ids()) },
	}, func(_ int, do func() error) error { return do() })
	if err != nil || !w.hasEnded(p, known) {
		return err
	}
	if name, isParty := w.openName(p); isParty {
		if err := w.records.delete(ctx, name); err != nil {
			return err
		}
	}
	if w.isOver(p, known) {
		w.finish(receipt, w.interestIn(receipt, p))
	} else {
		w.unread.Store(true)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.open, p.deal.payload())
	return nil
}

// receiptName names a decided deal's receipt. A payment that came too late for the
// till's account has given the till nothing, so its receipt is no reason for goods or a refund.
func (w *Wallet) receiptName(ctx context.Context, p *payment, known facts) (string, error) {
	kind := abortedRecord
	if p.deal.decide(known) == committed {
		kind = paidRecord
	}
	if kind == paidRecord && w.isPayee(&p.bill) && len(w.ownLegs(p)) == 0 {
		if err := w.checkInTime(ctx, p); errors.Is(err, ErrLapsed) {
			kind = abortedRecord
		} else if err != nil {
			return "", err
		}
	}
	return w.records.paymentName(kind, p), nil
}

// finish notes that all that a receipt's deal can give the wallet is held or spent.
func (w *Wallet) finish(receipt string, part interest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finished[dealTagIn(receipt)] = part
}

// settleOutbox settles the deals that are decided. One with a leg on a shard that is down holds up no other.
func (w *Wallet) settleOutbox(ctx context.Context, d *detour) error {
	var failures []error
	for _, p := range w.outbox() {
		q := w.inquireBy(d)
		q.recall(p.deal)
		failures = append(failures, q.standing(ctx, p.deal, w.ownLegs(p), 0))
		if p.deal.decide(q.known) != undecided {
			// The record may be old, and its proceeds spent. Each is stored as it is found unspent, so a call that runs
			// out of time leaves less for the next. Those that cannot be looked up are kept, and checkHeld reports that.
			proceeds := w.proceeds(p, q.known)
			if w.admit(ctx, q, proceeds) == nil {
				proceeds = nil
			}
			failures = append(failures, w.settle(ctx, p, q.known, proceeds))
		}
	}
	return errors.Join(failures...)
}
