package voucher

import (
	"context"
	"errors"
	"maps"
	"slices"

	"keelstone.example/keelstone/proof"
)

// A receipt has all that it takes to rebuild its deal's outputs. So a wallet reads each one once, and makes sure that
// every output of its own is held or spent. That seldom takes a lookup, since later receipts show what was spent.

// claim is what a receipt may have given the wallet.
type claim struct {
	outputs []proof.Hash
	part    interest
}

// interest is this copy's part in a deal that has ended.
type interest struct {
	roles
	// leavesRefunds is set if the receipt may be the only record of another copy's refunds. Only that copy can tell when it may go.
	leavesRefunds bool
}

func (w *Wallet) interestIn(receipt string, p *payment) interest {
	legs := p.inputs()
	if p.guard != nil && p.guard.owner != w.guardKey(&p.bill).owner { // the payer has another seed
		legs = p.offered
	}
	return interest{w.rolesIn(p), receipt[:1] == abortedRecord && slices.ContainsFunc(legs, func(h *history) bool {
		_, inChip := h.owner.P256()
		return inChip && !w.owns(h.owner, h.nonce)
	})}
}

// readReceipts reads the receipts that are new to the wallet. A paid one was written on a proof that its inputs are spent.
func (r *reconciliation) readReceipts(ctx context.Context) error {
	names := r.stores.named(paidRecord, abortedRecord)
	r.mu.Lock()
	names = slices.DeleteFunc(names, func(name string) bool {
		_, finished := r.finished[dealTagIn(name)]
		return finished || r.claims[name] != nil
	})
	r.mu.Unlock()
	return each(ctx, names, func(_ int, name string) error {
		return r.stores.read(ctx, name, func(data []byte) error {
			p, err := parseStoredPayment(data)
			if err != nil {
				return err
			}
			if name[:1] == paidRecord {
				r.noteSpent(p.deal.ids())
			}
			c := &claim{idsOf(r.claimed(name, p)), r.interestIn(name, p)}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.claims[name] = c
			return nil
		})
	})
}

// claimed returns the wallet's outputs of a paid deal, or the refunds that an aborted one may have given it.
func (w *Wallet) claimed(receipt string, p *payment) []*history {
	return w.outputs(p, func(_ proof.Hash, to side) bool { return (receipt[:1] == paidRecord) != (to == refund) })
}

// replayReceipts settles each deal again that has an output which is neither held nor spent.
func (r *reconciliation) replayReceipts(ctx context.Context) error {
	r.mu.Lock()
	claims := maps.Clone(r.claims)
	r.mu.Unlock()
	var failures []error
	var passedOver error
	for name, c := range claims {
		if len(r.mislaid(c.outputs)) > 0 {
			found, err := load(ctx, r.stores, []string{name}, parseStoredPayment)
			if p := found[name]; p != nil && name[:1] == paidRecord {
				err = r.admit(ctx, r.q, r.claimed(name, p))
			} else if p != nil {
				_, err = r.catchUp(ctx, r.inquireBy(r.q.detour), p)
			}
			if errors.Is(err, errOutOfReach) || errors.Is(err, errRationed) { // which says nothing of the other receipts
				passedOver = err
				continue
			}
			if err != nil {
				if failures = append(failures, err); len(failures) > maxFailedReads {
					break
				}
				continue
			}
		}
		if len(r.mislaid(c.outputs)) == 0 {
			r.finish(name, c.part)
		}
		r.mu.Lock()
		delete(r.claims, name)
		r.mu.Unlock()
	}
	return errors.Join(append(failures, passedOver)...)
}

// catchUp settles a deal that may have ended long ago, so that its proceeds may be spent too. It reports whether it is over.
func (w *Wallet) catchUp(ctx context.Context, q *inquiry, p *payment) (over bool, err error) {
	q.recall(p.deal)
	unanswered := q.standing(ctx, p.deal, w.ownLegs(p), 0)
	if !w.hasEnded(p, q.known) {
		return false, unanswered
	}
	if err = w.admit(ctx, q, w.proceeds(p, q.known)); err == nil {
		err = w.settle(ctx, p, q.known, nil)
	}
	return w.isOver(p, q.known), errors.Join(unanswered, err)
}
