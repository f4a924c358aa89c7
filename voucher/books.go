package voucher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
)

// books are what an issuer's batches list. A batch never changes, so each is read once.
type books struct {
	mu      sync.Mutex
	batches map[string]bool // by name
	issued  map[Terms]map[Serial]uint64
	linked  map[Terms]map[batchID]LinkBatch

	read  bool   // they have all that the store had under this stamp
	stamp []byte // see putBatch
}

// putBatch stores a batch, and then changes the store's stamp. So other
// devices learn that their books are out of date, without listing the store.
func (w *Wallet) putBatch(ctx context.Context, name string, data []byte) error {
	if err := w.records.put(ctx, name, data); err != nil {
		return err
	}
	return w.restamp(ctx)
}

func (w *Wallet) restamp(ctx context.Context) error {
	stamp := newNonce()
	return w.records.put(ctx, stampRecord, stamp[:])
}

// refreshBooks is readBooks, unless the stamp shows that nothing has been issued since the last.
func (w *Wallet) refreshBooks(ctx context.Context) error {
	stamp, err := w.records.get(ctx, stampRecord)
	b := &w.books
	b.mu.Lock()
	current := b.read && err == nil && bytes.Equal(stamp, b.stamp)
	b.mu.Unlock()
	if current {
		return nil
	}
	if err := w.readBooks(ctx); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read, b.stamp = true, stamp
	return nil
}

// doubt is for when batches may have come with no stamp: from a backup, or a call that failed.
func (b *books) doubt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read = false
}

// readBooks takes in the batches that are new to the wallet.
func (w *Wallet) readBooks(ctx context.Context) error {
	own, err := w.look(ctx)
	if err != nil {
		return err
	}
	b, store := &w.books, shelves{own}
	unread := func(kind string) []string {
		b.mu.Lock()
		defer b.mu.Unlock()
		return slices.DeleteFunc(store.named(kind), func(name string) bool { return b.batches[name] })
	}
	batches, batchesErr := load(ctx, store, unread(issuedRecord), parseBatch)
	linked, linkedErr := load(ctx, store, unread(linksRecord), parseLinkBatch)
	b.add(batches, linked)
	return cmp.Or(errors.Join(batchesErr, linkedErr), own.problems(ctx))
}

func (b *books) add(batches map[string]*batch, linked map[string]*LinkBatch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, batch := range batches {
		terms := batch.value.Terms
		if b.batches[name] = true; b.issued[terms] == nil {
			b.issued[terms] = map[Serial]uint64{}
		}
		for _, serial := range batch.serials {
			b.issued[terms][serial] = batch.value.Amount
		}
	}
	for name, batch := range linked {
		terms := batch.value.Terms
		if b.batches[name] = true; b.linked[terms] == nil {
			b.linked[terms] = map[batchID]LinkBatch{}
		}
		b.linked[terms][batch.id] = *batch
	}
}

// amountOf returns the amount with which a voucher's serial was issued, or 0 if the books
// never issued the voucher. The issuer's signature does not show that: the seed may have been used elsewhere.
func (b *books) amountOf(h *history) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	issued := b.issued[h.Terms][h.serial]
	if batch := b.linked[h.Terms][batchID(h.serial[:])]; batch.has(h.serial) {
		issued = batch.value.Amount
	}
	if h.first.Amount > issued {
		return 0
	}
	return issued
}

func (b *books) on(terms Terms) map[Serial]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	issued := map[Serial]uint64{}
	maps.Copy(issued, b.issued[terms])
	for _, batch := range b.linked[terms] {
		for i := range batch.count {
			issued[batch.serial(i)] = batch.value.Amount
		}
	}
	return issued
}
