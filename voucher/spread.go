package voucher

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
)

// spread gives each store what it lacks, and then deletes from it what is no longer needed.
func (r *reconciliation) spread(ctx context.Context) error {
	failures := []error{r.stores.mendPacks(ctx)}
	for _, s := range r.stores {
		// What is superseded is decided first, so that whatever supersedes it is among what fill stores.
		superseded := r.superseded(s)
		err := r.fill(ctx, s, superseded)
		if err != nil {
			superseded = nil
		}
		failures = append(failures, err, r.prune(ctx, s, superseded))
		if s != r.stores[0] {
			r.noteBackedUp(s)
		}
	}
	return errors.Join(failures...)
}

// superseded lists a store's longer histories and unsure records of held vouchers, and its records of deals from which the wallet has had all.
func (r *reconciliation) superseded(s *shelf) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := map[string]string{}
	for _, h := range r.held {
		best[tagIn(h.name)] = h.name
	}
	for name := range s.names {
		var old bool
		switch part, finished := r.finished[dealTagIn(name)]; name[:1] {
		case heldRecord:
			old = isShorter(best[tagIn(name)], name)
		case unsureRecord:
			old = s.has(best[tagIn(voucherIn(name))]) && !isShorter(voucherIn(name), best[tagIn(voucherIn(name))])
		case openRecord:
			old = part.mayDelete(name)
		case paidRecord, abortedRecord:
			old = finished && !part.leavesRefunds
		}
		if old {
			names = append(names, name)
		}
	}
	return names
}

// fill writes to a store what the wallet's memory and the other store have.
func (r *reconciliation) fill(ctx context.Context, s *shelf, superseded []string) error {
	replacing := map[string]bool{} // a listing is too little to delete another history by
	for _, name := range superseded {
		replacing[tagIn(voucherIn(name))] = true
	}
	missing := map[string]func() []byte{}
	for _, p := range r.outbox() { // before the vouchers, which have a deal's outputs by the time that it leaves
		if name, isParty := r.openName(p); isParty && !s.has(name) && !s.hasReceipt(name) {
			missing[name] = p.encode
		}
	}
	r.mu.Lock()
	for _, h := range r.held {
		name := h.name
		if !replacing[tagIn(name)] && r.hasLeft(s, h) && r.q.heardAt(h.id) == 0 {
			name = unsureRecord + name
		}
		if !s.has(name) || replacing[tagIn(h.name)] {
			missing[name] = func() []byte { return h.encode() }
		}
	}
	r.mu.Unlock()
	err := each(ctx, slices.Sorted(maps.Keys(missing)), func(_ int, name string) error { return s.put(ctx, name, missing[name]()) })
	if err != nil {
		return err
	}
	forgotten := r.stores.forgottenBills()
	var names []string
	for _, other := range r.stores { // there are only two, so none is listed twice
		for name := range other.names {
			if other != s && r.lacks(s, name) && (name[:1] != signedRecord || !forgotten[tagIn(name)]) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	markers := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isPackable(name) })
	err = each(ctx, slices.DeleteFunc(names, isPackable), func(_ int, name string) error { return r.stores.copyTo(ctx, s, name) })
	if err != nil {
		return err
	}
	return s.pack(ctx, markers)
}

// hasLeft reports whether a held voucher is known to have been in a store that no longer lists it.
// Either the store has lost it, and this may be the last copy, or another device has spent it.
func (r *reconciliation) hasLeft(s *shelf, h holding) bool {
	return !s.names[h.name] && (s == r.stores[0] || h.backedUp)
}

func (w *Wallet) noteBackedUp(backup *shelf) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, h := range w.held {
		h.backedUp = h.backedUp || backup.has(h.name)
		w.held[id] = h
	}
}

// lacks reports whether a store should get a copy of another's record.
func (r *reconciliation) lacks(s *shelf, name string) bool {
	if s.has(name) {
		return false
	}
	switch name[:1] {
	case heldRecord: // of a chip that this copy lacks
		h := r.strays[name]
		if h == nil || r.owns(h.owner, h.nonce) {
			return false
		}
		answer, answered := r.q.known[h.id]
		return !answer.Spent && (answered || s != r.stores[0])
	case unsureRecord:
		h := r.strays[name]
		return h != nil && s != r.stores[0] && !s.has(voucherIn(name)) && r.q.heardAt(h.id) == 0
	case packRecord: // each store has its own
		return false
	case openRecord:
		return !s.hasReceipt(name)
	case paidRecord, abortedRecord:
		return !s.has(doneRecord + name)
	}
	return true
}

// forgottenBills says, of each bill that is marked as signed, whether it has a forgotten receipt.
func (all shelves) forgottenBills() map[string]bool {
	bills := map[string]bool{}
	for _, name := range all.named(signedRecord) {
		bills[tagIn(name)] = false
	}
	for _, s := range all {
		for name := range s.names {
			if receipt, ok := receiptIn(name); ok && receipt != name {
				if _, signed := bills[tagIn(receipt)]; signed {
					bills[tagIn(receipt)] = true
				}
			}
		}
	}
	return bills
}

// prune deletes spent vouchers, the marks that forgotten bills were signed, and each superseded record whose successor the store has.
func (r *reconciliation) prune(ctx context.Context, s *shelf, superseded []string) error {
	names := slices.DeleteFunc(superseded, func(name string) bool {
		switch name[:1] {
		case openRecord:
			return !slices.ContainsFunc(receiptsOf(name), func(receipt string) bool { return s.has(receipt) || s.has(doneRecord+receipt) })
		case paidRecord, abortedRecord:
			return !s.has(doneRecord + name)
		}
		return false
	})
	forgotten := shelves{s}.forgottenBills()
	r.mu.Lock()
	for name := range s.names {
		if name[:1] == signedRecord && forgotten[tagIn(name)] {
			names = append(names, name)
		} else if voucher := voucherIn(name); strings.HasPrefix(voucher, heldRecord) && r.spent[tagIn(voucher)] {
			names = append(names, name)
		}
	}
	r.mu.Unlock()
	return s.delete(ctx, names...)
}

// hasReceipt reports whether the store has the receipt of an open record's deal.
func (s *shelf) hasReceipt(open string) bool { return slices.ContainsFunc(receiptsOf(open), s.has) }
