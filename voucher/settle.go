package voucher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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
	return w.records.put(ctx, w.records.paymentName(openRecord, p), p.encode())
}

func (w *Wallet) outbox() []*payment {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.open))
}

// drive sends spends, again each round if need be, until the deal is decided.
func (w *Wallet) drive(ctx context.Context, p *payment, spends []proof.SignedSpend) error {
	known := facts{}
	for p.deal.decide(known) == undecided {
		spends = slices.DeleteFunc(spends, func(s proof.SignedSpend) bool { return known[s.StateID()].Spent })
		err := w.send(ctx, known, spends)
		if err == nil && p.deal.decide(known) == undecided {
			err = w.watch(ctx, known, p.deal)
		}
		if err != nil {
			return unsettled(err)
		}
	}
	if err := w.settle(ctx, p, known); err != nil {
		return unsettled(err)
	}
	if p.deal.decide(known) == aborted {
		return ErrAborted
	}
	return nil
}

// watch waits a round for news of an undecided deal. Each state costs one of a phone's two requests a second, so it asks about
// one unspent leg, and about the rest only once that is spent or out of time. The deal cannot commit without that leg.
func (w *Wallet) watch(ctx context.Context, known facts, d *deal) error {
	unspent := slices.DeleteFunc(d.ids(), func(id proof.Hash) bool { return known[id].Spent })
	first := unspent[0]
	if err := w.prove(ctx, known, unspent[:1], known[first].AsOf+1); err != nil || !known[first].Spent && known[first].AsOf < d.last {
		return err
	}
	return w.prove(ctx, known, unspent[1:], known[first].AsOf)
}

// send sends spends all at once, so that they share a round, and adds what it proves to the facts.
func (w *Wallet) send(ctx context.Context, known facts, spends []proof.SignedSpend) error {
	results, failures := make([]client.Result, len(spends)), make([]error, len(spends))
	var sending sync.WaitGroup
	for i, spend := range spends {
		sending.Go(func() { results[i], failures[i] = w.client.SpendSigned(ctx, spend) })
	}
	sending.Wait()
	for i, r := range results {
		switch {
		case failures[i] != nil:
			return failures[i]
		case r.Refusal == client.Unauthorized:
			return fmt.Errorf("%v: %s", r.Refusal, r.Reason)
		case r.Outcome == client.Certified || r.Outcome == client.Conflict:
			known.add(proof.Answer{ID: r.StateID, Spent: true, Payload: r.Payload, Round: r.Round, AsOf: r.AsOfRound})
		}
	}
	return nil
}

// isOver reports whether nothing more can come of a deal for this wallet. One that aborts
// early is not over while a signature of the wallet's could still bind a voucher to it.
func (w *Wallet) isOver(p *payment, known facts) bool {
	return p.deal.decide(known) != undecided && !slices.ContainsFunc(p.inputs(), func(h *history) bool {
		return !known[h.id].Spent && known[h.id].AsOf < p.last && w.owns(h.owner, h.nonce)
	})
}

// proceeds returns the vouchers that a deal has given this wallet, but for those known to be spent since.
func (w *Wallet) proceeds(p *payment, known facts) (vouchers []*history) {
	for _, h := range p.inputs() {
		for to := range refund + 1 {
			if !p.deal.yields(known, h.id, to) {
				continue
			}
			if next := h.after(p.deal, to); next != nil && !known[next.id].Spent && w.owns(next.owner, next.nonce) {
				vouchers = append(vouchers, next)
			}
		}
	}
	return vouchers
}

// settle takes a payment out of the outbox, if its deal is over. That comes last, so after a crash it is all done again.
func (w *Wallet) settle(ctx context.Context, p *payment, known facts) error {
	if !w.isOver(p, known) {
		return nil
	}
	kind := abortedRecord
	if p.deal.decide(known) == committed {
		kind = paidRecord
	}
	receipt := w.records.paymentName(kind, p)
	err := each(ctx, []func() error{
		func() error { return w.keep(ctx, w.proceeds(p, known)) },
		func() error { return w.records.put(ctx, receipt, p.encode()) },
		func() error { return w.dropSpent(ctx, known) },
	}, func(_ int, do func() error) error { return do() })
	// A deal that names a chip which this copy lacks may have outputs for that chip, and the record is their only trace.
	if err == nil && w.isParty(p) {
		err = w.records.delete(ctx, w.records.paymentName(openRecord, p))
	}
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if kind == paidRecord {
		w.paid[billTagIn(receipt)] = receipt
	}
	delete(w.open, p.deal.payload())
	return nil
}

// catchUp settles a deal that may have ended long ago, so that its proceeds may be spent too. It reports whether it is over.
func (w *Wallet) catchUp(ctx context.Context, p *payment) (over bool, err error) {
	known := facts{}
	if err := w.prove(ctx, known, p.deal.ids(), 0); err != nil || !w.isOver(p, known) {
		return false, err
	}
	var ids []proof.Hash
	for _, h := range w.proceeds(p, known) {
		ids = append(ids, h.id)
	}
	if err := w.prove(ctx, known, ids, 0); err != nil {
		return false, err
	}
	return true, w.settle(ctx, p, known)
}

// Sync brings the wallet up to date with its store and the network. It settles the deals that have ended, drops
// vouchers that a copy of the wallet has spent, and returns how many deals are still open. It sends no spend,
// since a sale may have been abandoned. Call it after Open, and about once a minute while any deal is open.
// The first call looks every voucher up, at its token's rate. The wallet can be used meanwhile.
func (w *Wallet) Sync(ctx context.Context) (open int, err error) {
	if err := w.read(ctx); err != nil {
		return len(w.outbox()), err
	}
	if _, err := w.latest(ctx); err != nil {
		return len(w.outbox()), err
	}
	var failures []error // a deal with a leg on a shard that is down holds up no other
	for _, p := range w.outbox() {
		_, err := w.catchUp(ctx, p)
		failures = append(failures, err)
	}
	w.mu.Lock()
	ids := slices.Collect(maps.Keys(w.doubted))
	w.mu.Unlock()
	known := facts{}
	failures = append(failures, w.prove(ctx, known, ids, 0), w.dropSpent(ctx, known))
	return len(w.outbox()), errors.Join(failures...)
}
