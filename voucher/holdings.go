package voucher

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"keelstone.example/keelstone/proof"
)

// holding is a voucher that the wallet has, and the name of its record.
type holding struct {
	*history
	name      string
	unspentAt uint64 // the round as of which a lookup last found it so, or 0
	backedUp  bool   // a backup has had it
}

// hold adds a stored voucher, and of two histories of one keeps the shorter. The caller holds mu.
func (w *Wallet) hold(h *history) {
	name := w.records.voucherName(h)
	if w.spent[tagIn(name)] {
		return
	}
	if old, held := w.held[h.id]; !held || h.cost < old.cost {
		old.history, old.name = h, name
		w.held[h.id] = old
		w.stock.add(h)
	}
}

// keep stores vouchers, and then holds them. It stores those that it already holds too, as the store may have lost them.
func (w *Wallet) keep(ctx context.Context, vouchers []*history) error {
	return each(ctx, vouchers, func(_ int, h *history) error {
		w.mu.Lock()
		old, held := w.held[h.id]
		spent := w.isSpent(h.id)
		w.mu.Unlock()
		if spent {
			return nil
		}
		if held && old.cost <= h.cost {
			h = old.history
		}
		name := w.records.voucherName(h)
		if err := w.records.put(ctx, name, h.encode()); err != nil {
			return err
		}
		w.mu.Lock()
		w.hold(h)
		w.mu.Unlock()
		if held && isShorter(name, old.name) {
			return w.records.delete(ctx, old.name)
		}
		return nil
	})
}

// admit keeps those of some vouchers that are the wallet's and unspent.
func (w *Wallet) admit(ctx context.Context, q *inquiry, vouchers []*history) error {
	var held []*history
	unknown := map[proof.Hash]*history{}
	w.mu.Lock()
	for _, h := range vouchers {
		if w.accountsFor(h.id) {
			held = append(held, h)
		} else if other := unknown[h.id]; other == nil || h.cost < other.cost {
			unknown[h.id] = h
		}
	}
	w.mu.Unlock()
	if err := w.keep(ctx, held); err != nil {
		return err
	}
	return w.sift(ctx, q, slices.Collect(maps.Keys(unknown)), func(unspent []proof.Hash) error {
		var own []*history
		for _, id := range unspent {
			if h := unknown[id]; w.owns(h.owner, h.nonce) {
				own = append(own, h)
			}
		}
		return w.keep(ctx, own)
	})
}

// sift looks states up, drops the spent ones, and hands on the others. It does so bundle by bundle, so a failure undoes nothing.
// One whose proof is withheld is unspent only by the gateway's word. So it is handed on, and is an error at the end.
func (w *Wallet) sift(ctx context.Context, q *inquiry, ids []proof.Hash, take func(unspent []proof.Hash) error) error {
	var withheld error
	err := q.survey(ctx, ids, 0, func(asked []proof.Hash, refusal error) error {
		withheld = cmp.Or(withheld, refusal)
		if w.holdsSpent(q.known, asked) {
			w.synced.Store(false) // until its change is read
		}
		err := errors.Join(take(q.known.unspent(asked)), w.dropSpent(ctx, q.known, asked))
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, id := range asked {
			if h, held := w.held[id]; held {
				h.unspentAt = max(h.unspentAt, q.heardAt(id))
				w.held[id] = h
			}
		}
		return err
	})
	return errors.Join(err, withheld)
}

func (w *Wallet) holdsSpent(known facts, ids []proof.Hash) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(ids, func(id proof.Hash) bool { return known[id].Spent && w.held[id].history != nil })
}

// dropSpent deletes those of some vouchers that the facts show to be spent.
// If one went to a deal of this wallet's, that deal's record has its history.
func (w *Wallet) dropSpent(ctx context.Context, known facts, ids []proof.Hash) error {
	spent := slices.DeleteFunc(slices.Clone(ids), func(id proof.Hash) bool { return !known[id].Spent })
	return w.records.delete(ctx, w.noteSpent(spent)...)
}

// noteSpent stops holding states that are proved spent, and returns the names of those that it held.
func (w *Wallet) noteSpent(ids []proof.Hash) (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		if h, held := w.held[id]; held {
			names = append(names, h.name)
			w.stock.remove(h.history)
		}
		w.spent[w.records.tag(id[:])] = true
		delete(w.held, id)
	}
	return names
}

// isSpent reports whether a state has been proved spent since Open. The caller holds mu.
func (w *Wallet) isSpent(id proof.Hash) bool { return w.spent[w.records.tag(id[:])] }

// accountsFor reports whether a voucher is held or spent, and so not mislaid. The caller holds mu.
func (w *Wallet) accountsFor(id proof.Hash) bool {
	_, held := w.held[id]
	return held || w.isSpent(id)
}

// mislaid returns the vouchers that the wallet does not account for.
func (w *Wallet) mislaid(ids []proof.Hash) []proof.Hash {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), w.accountsFor)
}
