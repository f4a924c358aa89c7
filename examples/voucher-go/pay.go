package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Errors after which a wallet is still sound.
var (
	ErrConflict  = errors.New("conflict: a voucher was spent already")
	ErrLapsed    = errors.New("the invoice has lapsed; ask for another")
	ErrUnsettled = errors.New("a spend is not settled yet; pay the same invoice again, or call Settle after its last round")
)

// order is a spend for one invoice, which may have been sent. Without outputs it is a surrender.
type order struct {
	held
	For     Invoice
	Outputs []Output // the payee's, and then any change
}

func (o order) payload() proof.Hash {
	if o.Outputs == nil {
		return o.Holding.surrenderPayload(o.For.Owner)
	}
	return o.Holding.transferPayload(o.Outputs)
}

func (o order) worth() uint64 {
	if o.Outputs == nil {
		return o.Holding.Amount
	}
	return o.Outputs[0].Amount
}

// paid is an order that has been certified.
type paid struct {
	For     Invoice
	Worth   uint64
	Voucher Voucher // the payee's
}

// Pay spends as many vouchers as it takes, and keeps the change from the last. It returns all of the
// invoice's vouchers, and calling it again pays only what is missing. Several spends are not atomic,
// so with an error those may be a part of the amount: pay again, or ask for them back.
func (w *Wallet) Pay(ctx context.Context, invoice Invoice) ([]Voucher, error) {
	return w.pay(ctx, invoice, false)
}

// Surrender gives up whole vouchers, for an invoice of this wallet's own. Take the results
// to the issuer's Renew, which pays the invoice with one that has a short history.
func (w *Wallet) Surrender(ctx context.Context, invoice Invoice) ([]Voucher, error) {
	return w.pay(ctx, invoice, true)
}

func (w *Wallet) pay(ctx context.Context, invoice Invoice, surrender bool) (handOver []Voucher, err error) {
	if err = w.plan(ctx, invoice, surrender); err == nil {
		err = w.send(ctx, invoice)
	}
	for _, p := range w.Paid {
		if p.For == invoice {
			handOver = append(handOver, p.Voucher)
		}
	}
	return handOver, err
}

// plan makes all the orders that an invoice still needs, or none.
func (w *Wallet) plan(ctx context.Context, invoice Invoice, surrender bool) error {
	if err := invoice.check(); err != nil {
		return err
	}
	latest, err := w.Client.Latest(ctx)
	if err != nil {
		return err
	}
	if invoice.LastRound == 0 || invoice.LastRound > latest.Round+2*invoiceRounds {
		return errors.New("the invoice must lapse soon, or its payee could tie the vouchers up")
	}
	owed := w.owed(invoice)
	if owed > w.Balance() {
		return fmt.Errorf("cannot pay %d out of %d", owed, w.Balance())
	}
	var orders []order
	for owed > 0 {
		o := order{held: w.Held[len(orders)], For: invoice}
		share := min(owed, o.Holding.Amount)
		if !surrender {
			o.Outputs = []Output{{invoice.Owner, share}}
			if change := o.Holding.Amount - share; change > 0 {
				o.Outputs = append(o.Outputs, Output{w.Owner(), change})
			}
		}
		// A restored wallet holds vouchers that are gone. To find that out by spending would pay a part, for nothing.
		if state, err := w.lookUp(ctx, o.Holding); err != nil {
			return err
		} else if state.Outcome == client.Spent && state.Payload != o.payload() {
			w.Held = slices.Delete(w.Held, len(orders), len(orders)+1)
			return errors.Join(ErrConflict, w.save())
		}
		if o.Voucher, err = w.Refresh(ctx, o.Voucher); err != nil {
			return err
		}
		orders, owed = append(orders, o), owed-share
	}
	w.Held, w.Orders = w.Held[len(orders):], append(w.Orders, orders...)
	return nil
}

// owed returns how much of an invoice is neither paid nor ordered.
func (w *Wallet) owed(invoice Invoice) uint64 {
	var covered uint64
	for _, p := range w.Paid {
		if p.For == invoice {
			covered += p.Worth
		}
	}
	for _, o := range w.Orders {
		if o.For == invoice {
			covered += o.worth()
		}
	}
	return invoice.Amount - min(covered, invoice.Amount)
}

// send makes one invoice's spends. One that is sent again binds the same payload.
func (w *Wallet) send(ctx context.Context, invoice Invoice) error {
	if err := w.save(); err != nil { // before any spend leaves, or a crash would lose its change
		return fmt.Errorf("%w: %w", ErrUnsettled, err)
	}
	var failures []error
	for _, o := range slices.Clone(w.Orders) {
		if o.For == invoice {
			result, err := w.spend(ctx, w.keyOf(o.Invoice), o.Holding.Source, o.payload(), invoice.LastRound)
			failures = append(failures, w.conclude(o, result, err))
		}
	}
	return errors.Join(append(failures, w.save())...)
}

// Settle finds out what became of the open orders, and sends none: their sales may have been abandoned. A voucher
// comes back once its spend is proved dead. If the spend got through, Paid has the proof, to claim the goods or a refund.
func (w *Wallet) Settle(ctx context.Context) error {
	var failures []error
	for _, o := range slices.Clone(w.Orders) {
		state, err := w.lookUp(ctx, o.Holding)
		if err := w.conclude(o, state, err); !errors.Is(err, ErrLapsed) {
			failures = append(failures, err)
		}
	}
	return errors.Join(append(failures, w.save())...)
}

// conclude closes an order if a proof shows how it ended. Nothing less will do: whoever has seen a signature can send it.
func (w *Wallet) conclude(o order, state client.Result, err error) error {
	spent := slices.Contains([]client.Outcome{client.Certified, client.Conflict, client.Spent}, state.Outcome)
	dead := (state.Outcome == client.Expired || state.Outcome == client.Unspent) && state.AsOfRound >= o.For.LastRound
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsettled, err)
	} else if !spent && !dead {
		return fmt.Errorf("%w: %v %s", ErrUnsettled, state.Outcome, state.Reason)
	}
	w.Orders = slices.DeleteFunc(w.Orders, func(open order) bool { return open.Holding == o.Holding })
	if dead {
		w.Held = append(w.Held, o.held)
		return ErrLapsed
	} else if state.Payload != o.payload() {
		return ErrConflict
	}
	share := func(taken uint8) Voucher {
		v := o.Voucher
		if o.Outputs == nil {
			v.Surrender = &Surrender{o.For.Owner, w.proofFile(state)}
		} else {
			v.Transfers = append(slices.Clip(v.Transfers), Transfer{o.Outputs, taken, w.proofFile(state)})
		}
		return v
	}
	w.Paid = append(w.Paid, paid{o.For, o.worth(), share(0)})
	for i, output := range o.Outputs {
		if output.Owner == w.Owner() {
			w.keep(held{Voucher: share(uint8(i)), Holding: o.Holding.next(o.Outputs, uint8(i))})
		}
	}
	return nil
}
