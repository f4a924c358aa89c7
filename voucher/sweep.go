package voucher

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// A stranger can make any number of payments that abort, for nothing. A payee keeps their receipts only because one
// may be the last record of a refund. So a receipt goes once its deal has left no refund that is unspent, and a
// stranger keeps no more of them there than it has vouchers. It needs no marker: a copy that comes back goes again.

// sweepTime bounds what strangers can add to a Sync.
const sweepTime = 5 * time.Second

// neverSwept is in place of the count of a receipt that the wallet needs for itself.
const neverSwept = -1

// sweep deletes those receipts. It looks at each in the first call that sees it, the
// second, the fourth and so on, so that refunds which nobody spends cost few lookups.
func (r *reconciliation) sweep(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, sweepTime)
	defer cancel()
	for _, name := range r.dueForSweep() {
		if brief.Err() != nil {
			break
		}
		found, _ := load(brief, r.stores, []string{name}, parseStoredPayment) // what is not known is kept
		p := found[name]
		if p == nil {
			continue
		}
		q := r.inquire()
		q.detour, q.routine = newDetour(r.client), r.allowance
		stranger := r.isStrangers(p)
		if stranger && r.owesNothing(brief, q, p) {
			if err := r.discard(ctx, name, p); err != nil {
				return err
			}
			continue
		}
		r.mu.Lock()
		if r.sweeps[name]++; !stranger || p.deal.decide(q.known) == committed { // too late for the till's account
			r.sweeps[name] = neverSwept
		}
		r.mu.Unlock()
	}
	return nil
}

// dueForSweep counts this call for the other receipts. The order is random, so that a program which restarts gets round to all.
func (r *reconciliation) dueForSweep() (due []string) {
	names := r.stores.named(abortedRecord)
	r.mu.Lock()
	defer r.mu.Unlock()
	counts := make(map[string]int, len(names))
	for _, name := range names {
		counts[name] = r.sweeps[name]
	}
	for name, count := range counts {
		if count != neverSwept && bits.OnesCount(uint(count+1)) == 1 {
			due = append(due, name)
		} else if count != neverSwept {
			counts[name]++
		}
	}
	r.sweeps = counts
	return due
}

// isStrangers reports whether another seed has made a payment to this wallet. A payer needs its receipts, to pay no bill twice.
func (w *Wallet) isStrangers(p *payment) bool {
	return w.rolesIn(p) == roles{payee: true} && (p.guard == nil || p.guard.owner != w.guardKey(&p.bill).owner)
}

// owesNothing reports whether a deal is proved to have aborted, to bind no more vouchers, and to have only refunds that are spent.
func (w *Wallet) owesNothing(ctx context.Context, q *inquiry, p *payment) bool {
	open, _ := w.recall(p)
	q.recall(p.deal)
	isOpen := func(id proof.Hash) bool { return q.known.isOpen(id, p.last) }
	unknown := slices.DeleteFunc(p.deal.ids(), func(id proof.Hash) bool { return !isOpen(id) })
	if open != nil || q.all(ctx, unknown, asOf(0)) != nil || p.deal.decide(q.known) != aborted {
		return false
	}
	var refunds []proof.Hash
	for _, h := range p.inputs() {
		if isOpen(h.id) {
			return false
		} else if p.deal.yields(q.known, h.id, refund) {
			refunds = append(refunds, h.after(p.deal, refund).id)
		}
	}
	return q.all(ctx, refunds, asOf(0)) == nil && len(q.known.unspent(refunds)) == 0
}

// discard deletes a deal from every store, and from memory, so that an old record of it is settled and swept afresh.
func (r *reconciliation) discard(ctx context.Context, receipt string, p *payment) error {
	open, _ := r.openName(p)
	for _, s := range r.stores {
		if err := s.delete(ctx, slices.DeleteFunc([]string{open, receipt}, func(name string) bool { return !s.names[name] })...); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.sweeps, receipt)
	delete(r.claims, receipt)
	delete(r.finished, dealTagIn(receipt))
	delete(r.ended, dealTagIn(receipt))
	bill := tagIn(receipt)
	if r.endedOf[bill] = slices.DeleteFunc(r.endedOf[bill], func(name string) bool { return name == receipt }); len(r.endedOf[bill]) == 0 {
		delete(r.endedOf, bill)
	}
	return nil
}
