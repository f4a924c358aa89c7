package voucher

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	clock   func() time.Time
	signing chan struct{} // held while a payment is made, so that two taps on one invoice make one

	books     books
	proved    factCache
	dates     dateCache
	priority  priority
	allowance *allowance
	scrubbed  sync.Map    // the set of each storedAt that Sync has found sound
	overLimit atomic.Bool // the token has failed a redemption, and no Redeem has caught up since
	synced    atomic.Bool // the last Sync has succeeded, and nothing has shown since that other devices are ahead of it
	unread    atomic.Bool // a receipt that may owe refunds has been written since the last Sync began

	mu        sync.Mutex
	held      map[proof.Hash]holding
	stock     stock                   // the same, in order
	reserved  map[proof.Hash]*bill    // vouchers that are picked for a bill, and not signed away
	spent     map[string]bool         // the tags of states that are proved spent, so that no old record brings one back
	open      map[proof.Hash]*payment // the outbox, by the deal's payload
	ended     map[string]string       // the name of each decided deal's receipt, by the deal's tag
	endedOf   map[string][]string     // the same, by the bill's tag
	openBills map[string]bool         // the tags of the bills that had an open record, sound or not, in the last listing
	claims    map[string]*claim       // the receipts that are read and not yet accounted for, by name
	finished  map[string]interest     // the deals from which the wallet has had all, by tag
	sweeps    map[string]int          // how many calls of Sync have kept each aborted receipt, by name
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
		keys: k, client: c.Client, records: newRecords(k, c.Store), signing: make(chan struct{}, 1), allowance: newAllowance(), clock: time.Now,
		books: books{batches: map[string]bool{}, issued: map[Terms]map[Serial]uint64{}, linked: map[Terms]map[batchID]LinkBatch{}},
		stock: stock{}, openBills: map[string]bool{}, endedOf: map[string][]string{},
		held: map[proof.Hash]holding{}, reserved: map[proof.Hash]*bill{}, spent: map[string]bool{},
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

// UpToDate reports whether Balance and Vouchers are complete, as of the last Sync: it has succeeded, no deal is open,
// and the wallet has met no deal of another device's since. Otherwise they may lack money that is the wallet's, or count some that is spent.
func (w *Wallet) UpToDate() bool { return len(w.outbox()) == 0 && w.synced.Load() && !w.unread.Load() }

// Balance returns the worth of the vouchers on these terms that are not locked, or MaxAmount if that is less. See also UpToDate.
func (w *Wallet) Balance(terms Terms) (total uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	locked := w.locked()
	for id := range w.stock.on(terms) {
		if !locked[id] {
			total = min(total+w.held[id].Amount, MaxAmount)
		}
	}
	return total
}

func (b *bill) is(other *bill) bool { return b == other }

// latest returns the newest round, and frees the vouchers of the offers that it ends.
func (w *Wallet) latest(ctx context.Context) (proof.Checkpoint, error) {
	latest, err := w.client.Latest(ctx)
	if err != nil {
		return latest, fmt.Errorf("fetch the newest round: %w", err)
	}
	w.proved.reach(latest.Round)
	w.proved.reachDate(latest.Time)
	w.release(func(b *bill) bool { return b.last <= latest.Round })
	return latest, nil
}
