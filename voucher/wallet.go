package voucher

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Config is what a wallet is made of.
type Config struct {
	Client *client.Client
	Seed   Seed
	Store  Store
	// Chip, if set, is a key in secure hardware that owns all that the wallet gets from now on. The seed
	// then cannot spend those vouchers, so they are lost with the chip, and its one key links them.
	Chip crypto.Signer
}

// Wallet holds the vouchers of one person, till or issuer. All that it must not lose is in its
// store, so it needs no closing. It is safe for concurrent use.
type Wallet struct {
	keys
	client  *client.Client
	records records
	signing chan struct{} // held while a payment is made, so that two taps on one invoice make one

	mu       sync.Mutex
	held     map[proof.Hash]*history
	open     map[proof.Hash]*payment // by the deal's payload
	paid     map[string]string       // the name of each paid bill's record, by the bill's tag
	reserved map[proof.Hash]*bill    // vouchers that are picked for a bill, and not signed away
	doubted  map[proof.Hash]bool     // held vouchers that Sync has yet to look up: their records may be old, or are gone
	spent    map[proof.Hash]bool     // dropped since Open, so that a call which read them earlier cannot bring them back
}

// Open reads a wallet from its store, or begins a new one. It does not use the network: call Sync when that is there.
func Open(ctx context.Context, c Config) (*Wallet, error) {
	if c.Client == nil || c.Store == nil || c.Seed == (Seed{}) {
		return nil, errors.New("a wallet needs a client, a store, and a seed from NewSeed")
	}
	k := keys{seed: c.Seed, network: c.Client.Network().ID}
	if c.Chip != nil {
		owner, err := proof.NewOwner(c.Chip.Public())
		if err != nil {
			return nil, fmt.Errorf("the chip's key: %w", err)
		}
		k.chip = &key{c.Chip, owner}
	}
	w := &Wallet{
		keys: k, client: c.Client, records: newRecords(k, c.Store), signing: make(chan struct{}, 1),
		held: map[proof.Hash]*history{}, open: map[proof.Hash]*payment{}, paid: map[string]string{},
		reserved: map[proof.Hash]*bill{}, doubted: map[proof.Hash]bool{}, spent: map[proof.Hash]bool{},
	}
	if err := w.read(ctx); err != nil {
		return nil, err
	}
	return w, nil
}

// read adds the records that the wallet has not seen. Those of a chip that it lacks are left to the copy that has it.
func (w *Wallet) read(ctx context.Context) error {
	names, err := w.records.list(ctx)
	if err != nil {
		return err
	}
	unlisted := map[string]proof.Hash{}
	for _, v := range w.Vouchers() {
		unlisted[w.records.voucherName(v.ID)] = v.ID
	}
	var unseen []string
	for _, name := range names[heldRecord] {
		if _, seen := unlisted[name]; !seen {
			unseen = append(unseen, name)
		}
		delete(unlisted, name)
	}
	vouchers, err := load(ctx, w.records, unseen, func(data []byte) (*history, error) {
		h, _, err := parseVoucher(data)
		if err != nil || !w.owns(h.owner, h.nonce) {
			return nil, err
		}
		return h, nil
	})
	if err != nil {
		return err
	}
	payments, err := load(ctx, w.records, names[openRecord], parsePayment)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hold(vouchers)
	for _, h := range vouchers {
		w.doubted[h.id] = true
	}
	for _, id := range unlisted {
		w.doubted[id] = true
	}
	for _, p := range payments {
		if w.hasStake(p) {
			w.open[p.deal.payload()] = p
		}
	}
	for _, name := range names[paidRecord] {
		w.paid[billTagIn(name)] = name
	}
	return nil
}

func (w *Wallet) isParty(p *payment) bool {
	return w.owns(p.payer, p.nonce) || w.owns(p.payee, p.nonce)
}

// hasStake reports whether a deal can give the wallet anything. A copy with a chip may have put in vouchers whose refunds are the seed's.
func (w *Wallet) hasStake(p *payment) bool {
	return w.isParty(p) || slices.ContainsFunc(p.inputs(), func(h *history) bool { return w.owns(h.owner, h.nonce) })
}

// hold adds stored vouchers, and of two histories of one keeps the shorter. The caller holds mu.
func (w *Wallet) hold(vouchers []*history) {
	for _, h := range vouchers {
		if w.lacks(h) {
			w.held[h.id] = h
		}
	}
}

func (w *Wallet) lacks(h *history) bool {
	old := w.held[h.id]
	return !w.spent[h.id] && (old == nil || h.cost < old.cost)
}

// keep stores vouchers, and then holds them.
func (w *Wallet) keep(ctx context.Context, vouchers []*history) error {
	w.mu.Lock()
	vouchers = slices.DeleteFunc(slices.Clone(vouchers), func(h *history) bool { return !w.lacks(h) })
	w.mu.Unlock()
	err := each(ctx, vouchers, func(_ int, h *history) error {
		return w.records.put(ctx, w.records.voucherName(h.id), h.encode())
	})
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hold(vouchers)
	return nil
}

// dropSpent deletes the wallet's vouchers that the facts show to be spent.
// If one went to a deal of this wallet's, that deal's record has its history.
func (w *Wallet) dropSpent(ctx context.Context, known facts) error {
	var gone []proof.Hash
	w.mu.Lock()
	for id, a := range known {
		if a.Spent && (w.held[id] != nil || w.doubted[id]) {
			delete(w.held, id)
			w.spent[id], gone = true, append(gone, id)
		}
		delete(w.doubted, id)
	}
	w.mu.Unlock()
	return each(ctx, gone, func(_ int, id proof.Hash) error { return w.records.delete(ctx, w.records.voucherName(id)) })
}

// locked returns the vouchers that are in an offer or an open deal. The caller holds mu.
func (w *Wallet) locked() map[proof.Hash]bool {
	locked := map[proof.Hash]bool{}
	for id := range w.reserved {
		locked[id] = true
	}
	for _, p := range w.open {
		for _, l := range p.deal.legs {
			locked[l.id] = true
		}
	}
	return locked
}

// Vouchers lists what the wallet holds, in order of ID.
func (w *Wallet) Vouchers() (vouchers []Voucher) {
	w.mu.Lock()
	locked := w.locked()
	for id, h := range w.held {
		v := h.describe()
		v.Locked = locked[id]
		vouchers = append(vouchers, v)
	}
	w.mu.Unlock()
	slices.SortFunc(vouchers, func(a, b Voucher) int { return a.ID.Compare(b.ID) })
	return vouchers
}

// Balance returns the worth of the vouchers on these terms that are not locked, or MaxAmount if that is less.
func (w *Wallet) Balance(terms Terms) (total uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	locked := w.locked()
	for id, h := range w.held {
		if h.Terms == terms && !locked[id] {
			total = min(total+h.Amount, MaxAmount)
		}
	}
	return total
}

// reserve picks at most limit vouchers that cover a value, and sets them aside for a bill. Every later holder must
// check every leg, so it takes as few as it can: the largest, until one covers the rest, and then the smallest that does.
func (w *Wallet) reserve(b *bill, v Value, limit int, fits func(*history) bool) (picked []*history, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var free []*history
	var tied, long uint64
	locked := w.locked()
	for id, h := range w.held {
		switch {
		case h.Terms != v.Terms:
		case locked[id]:
			tied += h.Amount
		case !fits(h):
			long += h.Amount
		default:
			free = append(free, h)
		}
	}
	slices.SortFunc(free, func(a, b *history) int { return cmp.Compare(a.Amount, b.Amount) })
	owed := v.Amount
	for owed > 0 && len(free) > 0 {
		i, _ := slices.BinarySearchFunc(free[:len(free)-1], owed, func(h *history, owed uint64) int { return cmp.Compare(h.Amount, owed) })
		picked, owed, free = append(picked, free[i]), owed-min(owed, free[i].Amount), free[:i]
	}
	switch {
	case owed > long:
		return nil, fmt.Errorf("%w: %d of %q are needed, %d are free and %d locked", ErrFunds, v.Amount, v.Text, v.Amount-owed+long, tied)
	case owed > 0:
		return nil, errLongHistory
	case len(picked) > limit:
		return nil, fmt.Errorf("%w: it takes %d vouchers, and the limit is %d; swap some for one with their issuer", ErrTooLarge, len(picked), limit)
	}
	for _, h := range picked {
		w.reserved[h.id] = b
	}
	return picked, nil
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

func (b *bill) is(other *bill) bool { return b == other }

// latest returns the newest round, and frees the vouchers of the offers that it ends.
func (w *Wallet) latest(ctx context.Context) (proof.Checkpoint, error) {
	latest, err := w.client.Latest(ctx)
	if err != nil {
		return latest, fmt.Errorf("fetch the newest round: %w", err)
	}
	w.release(func(b *bill) bool { return b.last <= latest.Round })
	return latest, nil
}
