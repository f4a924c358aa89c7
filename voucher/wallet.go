package voucher

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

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

	books     books
	proved    factCache
	priority  priority
	scrubbed  sync.Map    // the set of each storedAt that Sync has found sound
	overLimit atomic.Bool // the token has failed a redemption, and no Redeem has caught up since
	synced    atomic.Bool // the last Sync has succeeded
	unread    atomic.Bool // a receipt that may owe refunds has been written since the last Sync began

	mu       sync.Mutex
	held     map[proof.Hash]holding
	reserved map[proof.Hash]*bill    // vouchers that are picked for a bill, and not signed away
	spent    map[string]bool         // the tags of states that are proved spent, so that no old record brings one back
	open     map[proof.Hash]*payment // the outbox, by the deal's payload
	ended    map[string]string       // the name of each decided deal's receipt, by the deal's tag
	claims   map[string]*claim       // the receipts that are read and not yet accounted for, by name
	finished map[string]interest     // the deals from which the wallet has had all, by tag
}

// Open reads a wallet from its store, or begins a new one. It does not use the network: call Sync when that is there.
// It skips a damaged record, which Sync reports.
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
		books: books{batches: map[string]bool{}, issued: map[Terms]map[Serial]uint64{}},
		held:  map[proof.Hash]holding{}, reserved: map[proof.Hash]*bill{}, spent: map[string]bool{},
		open: map[proof.Hash]*payment{}, ended: map[string]string{}, claims: map[string]*claim{}, finished: map[string]interest{},
	}
	if err := w.readStore(ctx); err != nil {
		return nil, err
	}
	return w, nil
}

// rolesIn returns the parties to a payment whose keys this copy of the wallet has.
func (w *Wallet) rolesIn(p *payment) roles {
	return roles{payer: w.owns(p.payer, p.nonce), payee: w.isPayee(&p.bill)}
}

// hasStake reports whether a deal can give the wallet anything. A copy with a chip may have put in vouchers whose refunds are the seed's.
func (w *Wallet) hasStake(p *payment) bool { return w.rolesIn(p) != roles{} || len(w.ownLegs(p)) > 0 }

func (w *Wallet) ownLegs(p *payment) []proof.Hash {
	return idsOf(slices.DeleteFunc(p.inputs(), func(h *history) bool { return !w.owns(h.owner, h.nonce) }))
}

// locked returns the vouchers that are in an offer, or that an open deal may have bound or may yet. The caller holds mu.
func (w *Wallet) locked() map[proof.Hash]bool {
	locked := map[proof.Hash]bool{}
	for id := range w.reserved {
		locked[id] = true
	}
	for _, p := range w.open {
		for _, l := range p.deal.legs {
			if w.held[l.id].unspentAt < p.last {
				locked[l.id] = true
			}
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

// UpToDate reports whether Balance and Vouchers are complete, as of the last Sync: it has succeeded,
// and no deal is open. Otherwise they may lack money that is the wallet's, or count some that is spent.
func (w *Wallet) UpToDate() bool { return len(w.outbox()) == 0 && w.synced.Load() && !w.unread.Load() }

// Balance returns the worth of the vouchers on these terms that are not locked, or MaxAmount if that is less. See also UpToDate.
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

// pick takes as few vouchers as it can, since every later holder must check every leg: the largest, until one covers the
// rest, and then the smallest that does. The bill's nonce orders equal ones, so that copies of a wallet pick
// the same for one bill, and seldom for two. The caller holds mu.
func (w *Wallet) pick(n nonce, v Value, limit, legs int) (picked []*history, err error) {
	var free []*history
	var tied, long uint64
	locked := w.locked()
	for id, h := range w.held {
		switch {
		case h.Terms != v.Terms:
		case locked[id]:
			tied += h.Amount
		case !h.outlasts(legs):
			long += h.Amount
		default:
			free = append(free, h.history)
		}
	}
	rank := func(h *history) uint32 { return bigEndian.Uint32(h.id[:]) ^ bigEndian.Uint32(n[:]) }
	slices.SortFunc(free, func(a, b *history) int {
		return cmp.Or(cmp.Compare(a.Amount, b.Amount), cmp.Compare(rank(a), rank(b)), a.id.Compare(b.id))
	})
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
	w.proved.reach(latest.Round)
	w.release(func(b *bill) bool { return b.last <= latest.Round })
	return latest, nil
}
