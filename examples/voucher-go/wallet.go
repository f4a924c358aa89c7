package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/proof"
)

// Errors after which a wallet is still sound.
var (
	ErrConflict  = errors.New("conflict: a voucher was spent already")
	ErrUnsettled = errors.New("a spend is not settled yet; call Settle again")
	ErrDoubtful  = errors.New("the wallet stopped just as it reported this payment; check whether the goods were released")
)

// Mint is what all wallets of one issuer share.
type Mint struct {
	Network *proof.Network
	Client  *client.Client
	Issuer  proof.Owner
}

// Wallet holds one key's vouchers. It is not safe for concurrent use.
type Wallet struct {
	Mint
	path string
	record
}

// held is a voucher that has been checked.
type held struct {
	Voucher Voucher
	Holding Holding
}

// order is a spend that has been decided on, and may have been sent. Without outputs it is a surrender.
type order struct {
	held
	Outputs []Output
}

// Owner returns the key that payments to this wallet must name.
func (w *Wallet) Owner() proof.Owner {
	return proof.PublicKey(w.Key.Public().(ed25519.PublicKey)).Owner()
}

// Balance returns what the wallet can spend.
func (w *Wallet) Balance() (total uint64) {
	for _, h := range w.Held {
		total += h.Holding.Amount
	}
	return total
}

// Receive checks vouchers offline, and takes all or none. It returns what the new ones are
// worth: one that is shown again counts for nothing, unless the wallet failed before it reported
// that one. Release goods only for the whole price.
func (w *Wallet) Receive(vouchers []Voucher) (uint64, error) {
	var checked []held
	for _, v := range vouchers {
		holding, err := v.Check(w.Client.Verifier(), w.Issuer)
		if err != nil {
			return 0, err
		}
		if holding.Owner != w.Owner() || v.Surrender != nil {
			return 0, errors.New("a voucher is not this wallet's to spend")
		}
		checked = append(checked, held{v, holding})
	}
	if err := w.store(checked); err != nil {
		return 0, err
	}
	return w.report(checked)
}

// unreported has a record of each payment from before it is saved until it is reported. The wallet's
// file cannot say that: a save is visible before it is synced, and may fail or be cut short in between.
func (w *Wallet) unreported() gate.Folder { return gate.Folder(w.path + ".unreported") }

// store saves the new vouchers as one payment, which is named after the first.
func (w *Wallet) store(checked []held) error {
	had := len(w.Held)
	for _, h := range checked {
		w.keep(h)
	}
	if len(w.Held) == had {
		return nil
	}
	payment := w.Held[had].Holding.ID().String()
	for _, h := range w.Held[had:] {
		w.Payment[h.Holding.ID()] = payment
	}
	err := w.unreported().Add(payment)
	if err == nil {
		err = w.save()
	}
	if err != nil {
		for _, h := range w.Held[had:] {
			delete(w.Seen, h.Holding.ID())
			delete(w.Payment, h.Holding.ID())
		}
		w.Held = w.Held[:had]
	}
	return err
}

// report counts the vouchers of the payments whose records it can take.
func (w *Wallet) report(checked []held) (total uint64, _ error) {
	worth, counted := map[string]uint64{}, map[proof.Hash]bool{}
	for _, h := range checked {
		if id := h.Holding.ID(); w.Payment[id] != "" && !counted[id] {
			counted[id] = true
			worth[w.Payment[id]] += h.Holding.Amount
		}
	}
	for payment, amount := range worth {
		first, err := w.unreported().Take(payment)
		if first {
			total += amount
		} else if err != nil {
			return total, err
		} else if cutShort, err := w.unreported().Has(payment); err != nil {
			return total, err
		} else if cutShort {
			return total, ErrDoubtful
		}
	}
	return total, nil
}

func (w *Wallet) keep(h held) {
	if id := h.Holding.ID(); !w.Seen[id] {
		w.Seen[id], w.Held = true, append(w.Held, h)
	}
}

// Pay spends as many vouchers as it takes, and keeps the change from the last. It returns
// the payee's vouchers, as Settle does. Several spends are not atomic, so with an error those
// may be a part of the amount: pay the rest, or ask for them back.
func (w *Wallet) Pay(ctx context.Context, to proof.Owner, amount uint64) ([]Voucher, error) {
	if amount == 0 || amount > w.Balance() {
		return nil, fmt.Errorf("cannot pay %d out of %d", amount, w.Balance())
	}
	for amount > 0 {
		h := w.Held[0]
		paid := min(amount, h.Holding.Amount)
		outputs := []Output{{to, paid}}
		if change := h.Holding.Amount - paid; change > 0 {
			outputs = append(outputs, Output{w.Owner(), change})
		}
		w.Held, w.Orders, amount = w.Held[1:], append(w.Orders, order{h, outputs}), amount-paid
	}
	return w.Settle(ctx)
}

// Surrender gives up every voucher. Take the results to the issuer's Renew, for one with a short history.
func (w *Wallet) Surrender(ctx context.Context) ([]Voucher, error) {
	for _, h := range w.Held {
		w.Orders = append(w.Orders, order{held: h})
	}
	w.Held = nil
	return w.Settle(ctx)
}

// Settle sends the open orders, and returns the vouchers that they leave to be handed over. Call it
// after ErrUnsettled, and after opening a wallet: a spend that is sent again binds the same payload.
func (w *Wallet) Settle(ctx context.Context) (handOver []Voucher, err error) {
	if err := w.save(); err != nil { // before any spend leaves, or a crash would lose its change
		return nil, fmt.Errorf("%w: %w", ErrUnsettled, err)
	}
	var open []order
	for _, o := range w.Orders {
		vouchers, failure := w.send(ctx, o)
		if failure != nil && !errors.Is(failure, ErrConflict) {
			open, failure = append(open, o), fmt.Errorf("%w: %w", ErrUnsettled, failure)
		}
		handOver, err = append(handOver, vouchers...), errors.Join(err, failure)
	}
	w.Orders, w.Sent = open, append(w.Sent, handOver...)
	if failure := w.save(); failure != nil {
		err = errors.Join(err, fmt.Errorf("%w: %w", ErrUnsettled, failure))
	}
	return handOver, err
}

// send makes an order's spend, keeps this wallet's outputs, and returns the others.
func (w *Wallet) send(ctx context.Context, o order) (others []Voucher, _ error) {
	v, err := w.Refresh(ctx, o.Voucher)
	if err != nil {
		return nil, err
	}
	if o.Outputs == nil {
		file, err := w.spend(ctx, o.Holding, o.Holding.surrenderPayload(w.Owner()))
		if err != nil {
			return nil, err
		}
		v.Surrender = &Surrender{w.Owner(), *file}
		return []Voucher{v}, nil
	}
	file, err := w.spend(ctx, o.Holding, o.Holding.transferPayload(o.Outputs))
	if err != nil {
		return nil, err
	}
	for i, output := range o.Outputs {
		share := v
		share.Transfers = append(slices.Clip(v.Transfers), Transfer{o.Outputs, uint8(i), *file})
		if output.Owner == w.Owner() {
			w.keep(held{share, o.Holding.next(o.Outputs, uint8(i))})
		} else {
			others = append(others, share)
		}
	}
	return others, nil
}

// spend returns the proof that h is bound to the payload.
func (w *Wallet) spend(ctx context.Context, h Holding, payload proof.Hash) (*proof.File, error) {
	spend := proof.SignSpend(w.Network.ID, w.Key, h.Source, payload)
	result, err := w.Client.Spend(ctx, spend)
	switch {
	case err != nil:
		return nil, err
	case result.Outcome == client.Conflict:
		return nil, ErrConflict
	case result.Outcome != client.Certified:
		return nil, fmt.Errorf("%v: %s", result.Outcome, result.Reason)
	}
	return w.Client.Verifier().StateFile(*result.Checkpoint, result.StateID, result.Proof, &spend), nil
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
