package voucher

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"keelstone.example/keelstone/proof"
)

// stock orders the vouchers that a wallet holds, so that a payment takes no longer from a million than from ten.
type stock map[Terms]*btree.BTreeG[item]

type item struct {
	amount uint64
	id     proof.Hash
}

func (a item) less(b item) bool {
	return cmp.Or(cmp.Compare(a.amount, b.amount), a.id.Compare(b.id)) < 0
}

func (s stock) add(h *history) {
	if s[h.Terms] == nil {
		s[h.Terms] = btree.NewBTreeGOptions(item.less, btree.Options{NoLocks: true})
	}
	s[h.Terms].Set(item{h.Amount, h.id})
}

func (s stock) remove(h *history) {
	if s[h.Terms].Delete(item{h.Amount, h.id}); s[h.Terms].Len() == 0 {
		delete(s, h.Terms)
	}
}

// on yields the IDs of all the vouchers on some terms.
func (s stock) on(terms Terms) iter.Seq[proof.Hash] {
	return func(yield func(proof.Hash) bool) {
		if items := s[terms]; items != nil {
			items.Scan(func(i item) bool { return yield(i.id) })
		}
	}
}

// bestFor yields the vouchers that cover a value, smallest first, and then the others, largest first.
// The nonce orders equal ones, so that copies of a wallet pick the same for one bill, and seldom for two.
func (s stock) bestFor(v Value, n nonce) iter.Seq[proof.Hash] {
	return func(yield func(proof.Hash) bool) {
		items, mask := s[v.Terms], bigEndian.Uint32(n[:])
		if items == nil {
			return
		}
		for i, ok := nearest(items.Ascend, item{amount: v.Amount}); ok; i, ok = nearest(items.Ascend, item{amount: i.amount + 1}) {
			if !(equals{items, i.amount, mask, yield}).walk(0, 1<<31) {
				return
			}
		}
		// No ID is zero, so the search passes over the amount that it starts from.
		for i, ok := nearest(items.Descend, item{amount: v.Amount}); ok; i, ok = nearest(items.Descend, item{amount: i.amount}) {
			if !(equals{items, i.amount, mask ^ math.MaxUint32, yield}).walk(0, 1<<31) {
				return
			}
		}
	}
}

func nearest(search func(item, func(item) bool), from item) (found item, ok bool) {
	search(from, func(i item) bool {
		found, ok = i, true
		return false
	})
	return found, ok
}

// equals yields the vouchers of one amount, in order of their IDs' first four bytes XOR a mask.
type equals struct {
	items  *btree.BTreeG[item]
	amount uint64
	mask   uint32
	yield  func(proof.Hash) bool
}

// walk takes the IDs that agree with a prefix above a bit. It reports whether more are wanted.
func (e equals) walk(prefix, bit uint32) (more bool) {
	from := item{amount: e.amount}
	bigEndian.PutUint32(from.id[:], prefix)
	within := func(i item) bool {
		return i.amount == e.amount && uint64(bigEndian.Uint32(i.id[:])-prefix) < max(2*uint64(bit), 1)
	}
	if first, ok := nearest(e.items.Ascend, from); !ok || !within(first) {
		return true
	}
	if bit > 0 {
		near := prefix | e.mask&bit
		return e.walk(near, bit/2) && e.walk(near^bit, bit/2)
	}
	more = true
	e.items.Ascend(from, func(i item) bool {
		if within(i) {
			more = e.yield(i.id)
		}
		return more && within(i)
	})
	return more
}

// reserve sets aside for a bill at most limit vouchers that cover a value. Each has room for a deal of them all and of some other legs.
func (w *Wallet) reserve(b *bill, v Value, limit int, legs func(picked int) int) (picked []*history, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for count := 0; count == 0 || count < len(picked); {
		count = max(1, len(picked))
		if picked, err = w.pick(b.nonce, v, limit, legs(count)); err != nil {
			return nil, err
		}
	}
	for _, h := range picked {
		w.reserved[h.id] = b
	}
	return picked, nil
}

// pick takes as few vouchers as it can, since every later holder must check every leg:
// the largest, until one covers the rest, and then the smallest that does. The caller holds mu.
func (w *Wallet) pick(n nonce, v Value, limit, legs int) (picked []*history, err error) {
	locked := w.locked()
	best := func(owed uint64) *history {
		for id := range w.stock.bestFor(v.Of(owed), n) {
			if h := w.held[id].history; !locked[id] && h.outlasts(legs) && !slices.Contains(picked, h) {
				return h
			}
		}
		return nil
	}
	for owed := v.Amount; owed > 0; {
		h := best(owed)
		if h == nil || len(picked) == limit {
			return nil, w.shortfall(v, limit, legs)
		}
		picked, owed = append(picked, h), owed-min(owed, h.Amount)
	}
	return picked, nil
}

// shortfall says why pick has failed.
func (w *Wallet) shortfall(v Value, limit, legs int) error {
	var free, tied, long uint64
	locked := w.locked()
	for id := range w.stock.on(v.Terms) {
		total, h := &free, w.held[id]
		if locked[id] {
			total = &tied
		} else if !h.outlasts(legs) {
			total = &long
		}
		*total = min(*total+h.Amount, MaxAmount)
	}
	switch {
	case free+long < v.Amount:
		return fmt.Errorf("%w: %d of %q are needed, %d are free and %d locked", ErrFunds, v.Amount, v.Text, free+long, tied)
	case free < v.Amount:
		return errLongHistory
	}
	return fmt.Errorf("%w: it takes over %d vouchers, which is the limit; swap some for one with their issuer", ErrTooLarge, limit)
}

// release frees the vouchers that were set aside for some bills.
func (w *Wallet) release(done func(*bill) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, b := range w.reserved {
		if done(b) {
			delete(w.reserved, id)
		}
	}
}
