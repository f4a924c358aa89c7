package voucher

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
)

// books are what an issuer's batches list. A batch never changes, so each is read once.
type books struct {
	mu      sync.Mutex
	batches map[string]bool // by name
	issued  map[Terms]map[Serial]uint64
}

// readBooks takes in the batches that are new to the wallet.
func (w *Wallet) readBooks(ctx context.Context) error {
	own, err := w.look(ctx)
	if err != nil {
		return err
	}
	b := &w.books
	b.mu.Lock()
	names := slices.DeleteFunc(shelves{own}.named(issuedRecord), func(name string) bool { return b.batches[name] })
	b.mu.Unlock()
	batches, err := load(ctx, shelves{own}, names, parseBatch)
	for name, batch := range batches {
		b.add(name, batch)
	}
	return cmp.Or(err, own.problems(ctx))
}

func (b *books) add(name string, batch *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	terms := batch.value.Terms
	if b.batches[name] = true; b.issued[terms] == nil {
		b.issued[terms] = map[Serial]uint64{}
	}
	for _, serial := range batch.serials {
		b.issued[terms][serial] = batch.value.Amount
	}
}

// amountOf returns the amount with which a voucher's serial was issued, or 0 if the books
// never issued the voucher. The issuer's signature does not show that: the seed may have been used elsewhere.
func (b *books) amountOf(h *history) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if issued := b.issued[h.Terms][h.serial]; h.first.Amount <= issued {
		return issued
	}
	return 0
}

func (b *books) on(terms Terms) map[Serial]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	issued := map[Serial]uint64{}
	maps.Copy(issued, b.issued[terms])
	return issued
}
