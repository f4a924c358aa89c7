package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Mint is what all wallets of one issuer share.
type Mint struct {
	Network *proof.Network
	Client  *client.Client
	Issuer  proof.Owner
}

// Wallet holds one person's vouchers. It is not safe for concurrent use.
type Wallet struct {
	Mint
	path string
	record
	// unpaid has the invoices made since the wallet was opened, and whether each still waits for its payment.
	// It is never saved: a backup would bring an invoice back unpaid, and its payment would count again.
	unpaid map[Invoice]bool
}

// held is a voucher that has been checked.
type held struct {
	Voucher Voucher
	Holding Holding
	Invoice *Invoice // whose key owns it. Change has none
}

func ownerOf(key ed25519.PrivateKey) proof.Owner {
	return proof.PublicKey(key.Public().(ed25519.PublicKey)).Owner()
}

// Owner returns the wallet's own key, which takes its change, and with which an issuer issues.
func (w *Wallet) Owner() proof.Owner { return ownerOf(w.Key) }

// Balance returns what the wallet can spend.
func (w *Wallet) Balance() (total uint64) {
	for _, h := range w.Held {
		total += h.Holding.Amount
	}
	return total
}

func (w *Wallet) keep(h held) {
	if id := h.Holding.ID(); !w.Seen[id] {
		w.Seen[id], w.Held = true, append(w.Held, h)
	}
}

func (m Mint) spend(ctx context.Context, key ed25519.PrivateKey, source, payload proof.Hash, lastRound uint64) (client.Result, error) {
	spend, err := proof.Sign(m.Network.ID, key, source, payload, lastRound)
	if err != nil {
		return client.Result{}, err
	}
	return m.Client.SpendSigned(ctx, spend)
}

// lookUp gives Spent, Unspent or an error.
func (m Mint) lookUp(ctx context.Context, h Holding) (client.Result, error) {
	state, err := m.Client.Lookup(ctx, h.ID(), 0)
	if err == nil && state.Outcome != client.Spent && state.Outcome != client.Unspent {
		err = fmt.Errorf("a lookup is %v: %s", state.Outcome, state.Reason)
	}
	return state, err
}

func (m Mint) proofFile(r client.Result) proof.File {
	return *m.Client.Verifier().StateFile(*r.Checkpoint, r.StateID, r.Proof, nil)
}

// Refresh renews the proofs that too few of today's certifiers signed. It is
// the remedy when Check returns proof.ErrNeedsRefresh.
func (m Mint) Refresh(ctx context.Context, v Voucher) (Voucher, error) {
	if _, err := m.Client.Latest(ctx); err != nil { // which learns who sits today
		return v, err
	}
	v.Transfers = slices.Clone(v.Transfers)
	var files []*proof.File
	for i := range v.Transfers {
		files = append(files, &v.Transfers[i].Proof)
	}
	if v.Surrender != nil {
		v.Surrender = new(*v.Surrender)
		files = append(files, &v.Surrender.Proof)
	}
	for _, file := range files {
		_, err := m.Client.Verifier().VerifyFile(file, proof.Freshness{})
		if !errors.Is(err, proof.ErrNeedsRefresh) {
			continue
		}
		fresh, err := m.Client.Refresh(ctx, file)
		if err != nil {
			return v, err
		}
		*file = *fresh
	}
	return v, nil
}
