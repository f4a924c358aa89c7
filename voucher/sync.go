package voucher

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// Sync brings the wallet up to date with its store and the network. It settles the deals that have ended, drops
// vouchers that a copy of the wallet has spent, stores again what the store has lost, and returns how many deals are
// still open. It sends no spend, since a sale may have been abandoned. Call it after Open, and about once a minute.
//
// The first call reads every record, and each looks every voucher up at its token's rate. The wallet can be used meanwhile.
// After a failure it still does all that it can. ErrDamaged means that only the records which it names were left out.
func (w *Wallet) Sync(ctx context.Context) (open int, err error) {
	err = w.reconcile(ctx)
	return len(w.outbox()), err
}

// SyncWith is Sync for a wallet with a second store, as when a phone must pay with no signal: its own store is a Folder,
// and the backup is on a server. Each gets the vouchers, deals and receipts that it lacks, so this also restores a new
// phone. Backing up needs no gateway, but a voucher is restored only once it is proved unspent.
//
// A phone that is lost before the call needs its last payments from their other parties: see Import.
func (w *Wallet) SyncWith(ctx context.Context, backup Store) (open int, err error) {
	err = w.reconcile(ctx, backup)
	return len(w.outbox()), err
}

// reconciliation makes a wallet's memory, store and backup agree. Any of them may be old or have gaps, so that a record
// is in one, or is not, proves nothing:
//
//   - Every voucher is looked up. If it is spent it is deleted everywhere, and if not it is written everywhere. With no
//     answer it is backed up, but neither restored nor deleted. A store that it has left gets it as an unsure record.
//   - All other records merge by union, also those of kinds that this release does not know.
//     One is deleted only from a store that has all that follows from it.
type reconciliation struct {
	*Wallet
	stores shelves
	// strays are the vouchers, by name, that are not in every store and that the wallet does not hold:
	// those of the backup, those of a chip that it lacks, and the unsure ones.
	strays map[string]*history
	q      *inquiry
}

// reconcile goes round again for a deal that ended meanwhile with a leg out of reach, as only its receipt leads to that
// refund. It does so too for a record that was listed and not returned, which other devices may have deleted and restored.
func (w *Wallet) reconcile(ctx context.Context, backups ...Store) error {
	behind, err := w.reconcileOnce(ctx, backups)
	if err == nil && w.unread.Load() || errors.Is(err, errWithheld) && ctx.Err() == nil {
		behind, err = w.reconcileOnce(ctx, backups)
	}
	w.synced.Store(err == nil && !behind)
	return err
}

// maxReadings bounds how often a call goes round for what other devices store meanwhile.
const maxReadings = 3

// reconcileOnce reports whether other devices have stored more than it could keep up with.
func (w *Wallet) reconcileOnce(ctx context.Context, backups []Store) (behind bool, err error) {
	if w.unread.Load() {
		w.synced.Store(false) // until it is replayed
		w.unread.Store(false)
	}
	own, err := w.look(ctx)
	if err != nil {
		return false, err
	}
	r := reconciliation{Wallet: w, stores: shelves{own}, q: w.inquire()}
	r.q.routine = w.allowance
	var failures []error
	for _, store := range backups {
		backup, err := openShelf(ctx, w.records.in(store))
		if failures = append(failures, err); err == nil {
			r.stores = append(r.stores, backup)
		}
	}
	var offline error
	for readings := 1; ; readings++ {
		listed := r.stores.named(moneyRecords...)
		// The stores come first, as a gateway that does not answer may use up the call's time.
		failures = append(failures, r.read(ctx), r.readReceipts(ctx), r.spread(ctx))
		_, offline = w.latest(ctx)
		if failures = append(failures, offline); offline == nil {
			failures = append(failures, r.consult(ctx))
		}
		failures = append(failures, r.scrub(ctx))
		// New listings show what came of the deals that were settled meanwhile, by this call or another.
		err = each(ctx, r.stores, func(_ int, s *shelf) error { return s.list(ctx) })
		behind = r.hasNews(listed)
		if !behind || readings == maxReadings || cmp.Or(err, errors.Join(failures...)) != nil {
			break
		}
	}
	if err == nil {
		err = r.spread(ctx)
	}
	w.noteListing(own)
	var unread []error
	for _, s := range r.stores {
		unread, failures = append(unread, s.problems(ctx)), append(failures, s.problems(ctx, ErrDamaged))
	}
	if err == nil && offline == nil { // last, so that strangers cannot use up the call's time
		err = r.sweep(ctx)
	}
	return behind, cmp.Or(errors.Join(append(failures, err)...), errors.Join(unread...))
}

// moneyRecords are the kinds that a balance rests on.
var moneyRecords = []string{heldRecord, openRecord, paidRecord, abortedRecord}

// hasNews reports whether another device has stored a voucher or a deal since an earlier listing.
// The lookups in between may have dropped the voucher that it paid with, and only those records lead to the change.
func (r *reconciliation) hasNews(listed []string) bool {
	names := r.stores.named(moneyRecords...)
	r.mu.Lock()
	defer r.mu.Unlock()
	known := map[string]bool{} // by the tag of a voucher or a deal
	for _, h := range r.held {
		known[tagIn(h.name)] = true
	}
	for _, p := range r.open {
		known[r.records.dealTag(p)] = true
	}
	return slices.ContainsFunc(names, func(name string) bool {
		if _, old := slices.BinarySearch(listed, name); old {
			return false
		} else if name[:1] == heldRecord {
			return !known[tagIn(name)] && !r.spent[tagIn(name)]
		}
		_, finished := r.finished[dealTagIn(name)]
		return !finished && !known[dealTagIn(name)]
	})
}

// detours is how many of a Sync's passes may leave states out, so that a brief refusal beside a dead shard holds up nothing.
const detours = 3

// consult does all that needs the network. It does what it can without waiting for a shard
// or a ration. Then it waits for the states that it passed over, and goes round again if one comes.
func (r *reconciliation) consult(ctx context.Context) error {
	pass := func(d *detour) error {
		r.q.detour = d
		return errors.Join(r.settleOutbox(ctx, d), r.checkStrays(ctx), r.replayReceipts(ctx), r.finishBatches(ctx), r.checkHeld(ctx))
	}
	for range detours {
		d := newDetour(r.client)
		if err := pass(d); err == nil || !r.provesAny(ctx, slices.Collect(maps.Values(d.missed))) {
			return err
		}
	}
	return pass(nil)
}

// provesAny waits until one of some states is proved, or all have failed.
func (w *Wallet) provesAny(ctx context.Context, ids []proof.Hash) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	proved, _ := atOnce(ids, func(id proof.Hash) (bool, error) {
		if err := w.inquireBy(nil).all(ctx, []proof.Hash{id}, asOf(0)); err != nil {
			return false, err
		}
		cancel()
		return true, nil
	})
	return slices.Contains(proved, true)
}

// look lists the wallet's own store, and notes what that shows.
func (w *Wallet) look(ctx context.Context) (*shelf, error) {
	own, err := openShelf(ctx, w.records)
	if err == nil {
		w.noteListing(own)
	}
	return own, err
}

// noteListing notes the deals that the wallet's own store shows to have ended, and the bills that are open there.
func (w *Wallet) noteListing(own *shelf) {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.openBills)
	for name := range own.names {
		if receipt, ok := receiptIn(name); ok {
			w.noteEnded(receipt)
		} else if name[:1] == openRecord {
			w.openBills[tagIn(name)] = true
		}
	}
}

// readStore takes in what the wallet's own store has, and changes nothing there.
func (w *Wallet) readStore(ctx context.Context) error {
	own, err := w.look(ctx)
	if err != nil {
		return err
	}
	r := reconciliation{Wallet: w, stores: shelves{own}}
	return cmp.Or(r.read(ctx), own.problems(ctx, ErrDamaged, errWithheld))
}

// read takes in the vouchers of the wallet's own store, and the open deals of every store.
func (r *reconciliation) read(ctx context.Context) error {
	everywhere := func(name string) bool {
		return !slices.ContainsFunc(r.stores, func(s *shelf) bool { return !s.has(name) })
	}
	seen := map[string]bool{}
	r.mu.Lock()
	for _, h := range r.held {
		seen[h.name], seen[unsureRecord+h.name] = true, true
	}
	unseen := slices.DeleteFunc(r.stores.named(heldRecord, unsureRecord), func(name string) bool {
		return seen[name] || r.spent[tagIn(voucherIn(name))]
	})
	// An open record that only the backup still has must lock no vouchers. The deal's receipt stands for it.
	open := slices.DeleteFunc(r.stores.named(openRecord), func(name string) bool {
		_, finished := r.finished[dealTagIn(name)]
		return finished || !r.stores[0].has(name) && r.stores[0].hasReceipt(name)
	})
	r.mu.Unlock()
	payments, paymentsErr := load(ctx, r.stores, open, parseStoredPayment)
	vouchers, vouchersErr := load(ctx, r.stores, unseen, parseStoredVoucher)

	var own []*history
	r.strays = map[string]*history{}
	for name, h := range vouchers {
		if unsure := name[:1] == unsureRecord; !unsure && r.stores[0].has(name) && r.owns(h.owner, h.nonce) {
			own = append(own, h)
		} else if unsure || !everywhere(name) {
			r.strays[name] = h
		}
	}
	maps.DeleteFunc(payments, func(_ string, p *payment) bool { return !r.hasStake(p) })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, h := range own {
		r.hold(h)
	}
	for _, p := range payments {
		r.reopen(p)
	}
	return errors.Join(paymentsErr, vouchersErr)
}

// checkStrays looks the strays up, and keeps those that are the wallet's and unspent.
func (r *reconciliation) checkStrays(ctx context.Context) error {
	return r.admit(ctx, r.q, slices.Collect(maps.Values(r.strays)))
}

// checkHeld looks up the vouchers that this call has yet to: a copy of the wallet may have spent any, and left no
// record. Those that have waited longest go first, so that calls which run out of time get round to them all.
func (r *reconciliation) checkHeld(ctx context.Context) error {
	r.mu.Lock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(r.held)), func(id proof.Hash) bool { return r.q.known[id].AsOf > 0 })
	slices.SortFunc(ids, func(a, b proof.Hash) int { return cmp.Compare(r.held[a].unspentAt, r.held[b].unspentAt) })
	r.mu.Unlock()
	return r.sift(ctx, r.q, ids, func([]proof.Hash) error { return nil })
}

// storedAt names a record in the wallet's own store, or in its backup.
type storedAt struct {
	backup bool
	name   string
}

// scrub reads, once, the records that nothing else has read: the batches and packs, and all of
// the backup's. So damage is found while there is still a sound copy to replace it.
func (r *reconciliation) scrub(ctx context.Context) error {
	return each(ctx, r.stores, func(i int, s *shelf) error {
		var names []string
		for name := range s.names {
			if isMarker(name) || i == 0 && !strings.Contains(issuedRecord+linksRecord+packRecord, name[:1]) {
				continue
			}
			if _, sound := r.scrubbed.Load(storedAt{i > 0, name}); !sound {
				names = append(names, name)
			}
		}
		return each(ctx, names, func(_ int, name string) error {
			return shelves{s}.read(ctx, name, func([]byte) error {
				r.scrubbed.Store(storedAt{i > 0, name}, nil)
				return nil
			})
		})
	})
}
