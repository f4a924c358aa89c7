package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// invoiceRounds is how long an invoice can be paid, and so how long an abandoned payment ties its vouchers up.
const invoiceRounds = 60

// Receive has kept the vouchers after each of these, and no goods are due.
var (
	ErrShort    = errors.New("the invoice is paid only in part")
	ErrClosed   = errors.New("the invoice was paid already, or cancelled")
	ErrDoubtful = errors.New("the invoice is from before this wallet was opened; check whether its goods were released")
)

// Invoice asks for one payment. Its key is used for nothing else, so no other payment can pass for that one.
type Invoice struct {
	Output
	LastRound uint64 `json:"last_round"`
	// The payee derives the key from this, so a backup from before the invoice can still spend what it brought.
	Nonce proof.Hash `json:"nonce"`
}

// Invoice begins a sale.
func (w *Wallet) Invoice(ctx context.Context, amount uint64) (Invoice, error) {
	latest, err := w.Client.Latest(ctx)
	if err != nil {
		return Invoice{}, err
	}
	if err := w.save(); err != nil { // a new wallet's key must be on disk before anyone pays it
		return Invoice{}, err
	}
	invoice := Invoice{Output: Output{Amount: amount}, LastRound: latest.Round + invoiceRounds}
	rand.Read(invoice.Nonce[:])
	invoice.Owner = ownerOf(w.keyOf(&invoice))
	w.unpaid[invoice] = true
	return invoice, invoice.check()
}

// Cancel ends a sale. Call it before you refund a part, or that part could still count towards the goods.
func (w *Wallet) Cancel(invoice Invoice) { w.unpaid[invoice] = false }

// keyOf returns the key of one of this wallet's invoices, or with nil its own.
func (w *Wallet) keyOf(invoice *Invoice) ed25519.PrivateKey {
	if invoice == nil {
		return w.Key
	}
	seed := hash("voucher/invoice1", w.Key.Seed(), invoice.Nonce[:])
	return ed25519.NewKeyFromSeed(seed[:])
}

// Receive checks vouchers offline, and keeps all or none. Release the goods if it returns nil, which it does
// once for an invoice. So pass the invoice of the sale in hand, and never one that the customer brings.
func (w *Wallet) Receive(invoice Invoice, vouchers []Voucher) error {
	if invoice.Owner != ownerOf(w.keyOf(&invoice)) {
		return errors.New("the invoice is not this wallet's")
	}
	var checked []held
	var paid uint64
	for _, v := range vouchers {
		holding, err := v.Check(w.Client.Verifier(), w.Issuer)
		if err != nil {
			return err
		}
		if holding.Owner != invoice.Owner || v.Surrender != nil {
			return errors.New("a voucher does not pay this invoice")
		}
		if !slices.ContainsFunc(checked, func(h held) bool { return h.Holding == holding }) {
			checked, paid = append(checked, held{v, holding, &invoice}), paid+holding.Amount
		}
	}
	for _, h := range checked {
		w.keep(h)
	}
	if err := w.save(); err != nil {
		return err
	}
	switch unpaid, known := w.unpaid[invoice]; {
	case !known:
		return ErrDoubtful
	case !unpaid:
		return ErrClosed
	case paid < invoice.Amount:
		return fmt.Errorf("%w: %d of %d", ErrShort, paid, invoice.Amount)
	}
	w.unpaid[invoice] = false
	return nil
}
