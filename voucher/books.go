package voucher

import (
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
	damage  error // names the batches that could not be read. A serial that the books lack may be in one
}

// readBooks takes in the batches that are new to the wallet. Only a listing shows them all, as their writer may die at any moment.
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
	damage := own.problems(ctx)
	if err := cmp.Or(errors.Join(batchesErr, linkedErr), own.problems(ctx, ErrDamaged)); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.damage = damage
	return nil
}

func (b *books) damaged() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.damage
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
