package main

import (
	"crypto/ed25519"
	"encoding/json"
	"os"

	"keelstone.example/keelstone/client/files"
	"keelstone.example/keelstone/proof"
)

// record is all that a wallet knows. The key alone restores nothing: the network holds only
// hashes, so without a voucher's history nobody can work out its state or show where it came from.
type record struct {
	Key    ed25519.PrivateKey
	Held   []held
	Orders []order
	Paid   []paid              // to be shown again, if a payee missed them
	Seen   map[proof.Hash]bool // every state that it has held
}

// NewWallet makes a wallet, which saves itself at path before and after each spend.
func NewWallet(m Mint, key ed25519.PrivateKey, path string) *Wallet {
	return &Wallet{m, path, record{Key: key, Seen: map[proof.Hash]bool{}}, map[Invoice]bool{}}
}

// OpenWallet reads a wallet's file, or a backup of it. Call Settle next.
func OpenWallet(m Mint, path string) (*Wallet, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w := NewWallet(m, nil, path)
	return w, json.Unmarshal(text, &w.record)
}

func (w *Wallet) save() error { return w.BackUp(w.path) }

// BackUp writes the whole wallet, its key included, so a real one encrypts it. Do it after
// each payment: an older backup lacks the change, and holds vouchers that will conflict.
func (w *Wallet) BackUp(path string) error {
	text, err := json.Marshal(w.record)
	if err != nil {
		return err
	}
	return files.Replace(path, text)
}
