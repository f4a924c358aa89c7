package voucher

import (
	"context"
	"errors"
	"slices"
)

// SyncWith is Sync for a wallet with a second store, as when a phone must pay with no signal: its own store is a
// Folder, and the backup is on a server. Each gets the vouchers and deals that it lacks, so this also restores a new phone.
//
// A phone that is lost before the call needs its last payments from their other parties: see Import.
func (w *Wallet) SyncWith(ctx context.Context, backup Store) (open int, err error) {
	own, other := w.records, newRecords(w.keys, backup)
	fetched, _, err := other.copyTo(ctx, own, heldRecord, openRecord, issuedRecord) // and no receipt, which may be forgotten
	if err != nil {
		return len(w.outbox()), err
	}
	open, syncErr := w.Sync(ctx) // the backup matters most when this fails
	// Being absent here would not make a record outdated. Having just been dropped on a proof does.
	kept, err := own.list(ctx)
	if err == nil {
		err = own.backUp(ctx, other)
	}
	if err == nil {
		outdated := without(fetched, slices.Concat(kept[heldRecord], kept[openRecord], kept[issuedRecord]))
		err = each(ctx, outdated, func(_ int, name string) error { return other.delete(ctx, name) })
	}
	return open, errors.Join(syncErr, err)
}

// backUp gives another store all that it lacks. A record that goes during the copy was
// settled meanwhile, and the listing lacks what came of it. So it lists again.
func (r records) backUp(ctx context.Context, to records) error {
	var missed []string
	for {
		_, gone, err := r.copyTo(ctx, to, heldRecord, openRecord, issuedRecord, paidRecord, abortedRecord)
		if gone = without(gone, missed); err != nil || len(gone) == 0 {
			return err
		}
		missed = append(missed, gone...)
	}
}

// copyTo gives another store the records of some kinds that it lacks. It returns their names, and those that were gone.
func (r records) copyTo(ctx context.Context, to records, kinds ...string) (names, gone []string, err error) {
	here, err := r.list(ctx)
	if err != nil {
		return nil, nil, err
	}
	there, err := to.list(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, kind := range kinds {
		names = append(names, without(here[kind], there[kind])...)
	}
	gone = make([]string, len(names))
	err = each(ctx, names, func(i int, name string) error {
		data, err := r.get(ctx, name)
		if data == nil {
			gone[i] = name
			return err
		}
		return to.put(ctx, name, data)
	})
	return names, without(gone, []string{""}), err
}

func without(names, others []string) []string {
	slices.Sort(others)
	return slices.DeleteFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(others, name)
		return found
	})
}
