package mobile

import (
	"fmt"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

// Store is where a wallet keeps its encrypted records.
type Store struct{ store voucher.Store }

// FolderStore keeps them on the phone.
func FolderStore(path string) *Store { return &Store{voucher.Folder(path)} }

// ServerStore keeps them on the wallet maker's server.
func ServerStore(url, token string) *Store { return &Store{voucher.HTTPStore{URL: url, Token: token}} }

// RandomSeed draws the 32 bytes of a new wallet's seed.
func RandomSeed() []byte {
	seed := voucher.NewSeed()
	return seed[:]
}

// Wallet holds one person's or one till's vouchers.
type Wallet struct {
	client *Client
	wallet *voucher.Wallet
}

// OpenWallet reads a wallet from its store, or begins a new one. The chip may be null.
func (c *Client) OpenWallet(seed []byte, store *Store, chip Chip) (w *Wallet, err error) {
	if store == nil {
		return nil, errNull
	}
	if len(seed) != len(voucher.Seed{}) {
		return nil, labelled(fmt.Errorf("%w: a seed has 32 bytes, not %d", voucher.ErrMalformed, len(seed)))
	}
	config := voucher.Config{Client: c.client, Seed: voucher.Seed(seed), Store: store.store}
	if chip != nil {
		if config.Chip, err = newChipSigner(chip); err != nil {
			return nil, labelled(err)
		}
	}
	wallet, err := voucher.Open(c.context(), config)
	if err != nil {
		return nil, labelled(err)
	}
	return &Wallet{c, wallet}, nil
}

// Sync settles the deals that have ended, and returns how many are still open.
func (w *Wallet) Sync() (int, error) { return result(w.wallet.Sync(w.client.context())) }

// SyncWith is Sync for a wallet with a second store. It backs the wallet up there, or restores it.
func (w *Wallet) SyncWith(backup *Store) (int, error) {
	if backup == nil {
		return 0, errNull
	}
	return result(w.wallet.SyncWith(w.client.context(), backup.store))
}

// Issuer returns the key that names this wallet in the terms of what it issues.
func (w *Wallet) Issuer() string { return w.wallet.Issuer().String() }

// Issue puts count new vouchers of one amount into the issuer's own wallet.
func (w *Wallet) Issue(terms *Terms, amount int64, count int) error {
	parsed, err := terms.parse()
	if err != nil {
		return err
	}
	_, err = w.wallet.Issue(w.client.context(), parsed.Of(uint64(amount)), count)
	return labelled(err)
}

// Balance returns the worth of the vouchers on these terms that are not locked.
func (w *Wallet) Balance(terms *Terms) (int64, error) {
	parsed, err := terms.parse()
	return int64(w.wallet.Balance(parsed)), err
}

// UpToDate reports whether the balance is complete: the last Sync has succeeded, no deal is open,
// and the wallet has met no deal of another device's since.
func (w *Wallet) UpToDate() bool { return w.wallet.UpToDate() }

// Vouchers lists what the wallet holds.
func (w *Wallet) Vouchers() *Vouchers { return &Vouchers{w.wallet.Vouchers()} }

// Sign returns the payment of an invoice, to hand to the payee.
func (w *Wallet) Sign(invoice *Invoice) ([]byte, error) {
	if invoice == nil {
		return nil, errNull
	}
	return result(w.wallet.Sign(w.client.context(), &invoice.invoice))
}

// Submit sends a payment to the network, and returns once it is paid.
func (w *Wallet) Submit(payment []byte) error {
	return labelled(w.wallet.Submit(w.client.context(), payment))
}

// AwaitPayment returns once a payment that the payee submits is paid.
func (w *Wallet) AwaitPayment(payment []byte) error {
	return labelled(w.wallet.Await(w.client.context(), payment))
}

// ExportVoucher returns a voucher with the proofs of its history.
func (w *Wallet) ExportVoucher(stateID string) ([]byte, error) {
	id, err := proof.ParseHash(stateID)
	if err != nil {
		return nil, labelled(err)
	}
	return result(w.wallet.Export(w.client.context(), id))
}

// ImportMessage takes a restated voucher, or a payment that the wallet has missed or lost.
func (w *Wallet) ImportMessage(data []byte) error {
	return labelled(w.wallet.Import(w.client.context(), data))
}

// Receipts reads the ended deals, oldest first.
func (w *Wallet) Receipts() (*Receipts, error) {
	list, err := w.wallet.Receipts(w.client.context())
	if err != nil {
		return nil, labelled(err)
	}
	return &Receipts{list}, nil
}

// Forget deletes a receipt.
func (w *Wallet) Forget(receipt *Receipt) error {
	if receipt == nil {
		return errNull
	}
	return labelled(w.wallet.Forget(w.client.context(), receipt.receipt))
}

// Redeem ends the wallet's free vouchers on some terms, for an account with their issuer. The reports are in Receipts.
func (w *Wallet) Redeem(terms *Terms, account string) error {
	parsed, err := terms.parse()
	if err != nil {
		return err
	}
	_, err = w.wallet.Redeem(w.client.context(), parsed, account)
	return labelled(err)
}
