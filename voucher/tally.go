package voucher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// Credit is what an issuer owes for one report.
type Credit struct {
	Key     proof.Hash // the deal's hash, which is the same however often, and in whatever form, the report comes
	Sale    string     // the sale's ID
	Account string
	Value             // what is owed. It leaves out Late and Unissued
	Parts   []Part    // of that, one for each serial
	Time    time.Time // the date of the round that certified the payment

	Late     uint64 // what was certified at the lapse or later
	Unissued uint64 // what the books never issued
}

// Part is what one serial has given to a credit.
type Part struct {
	Serial Serial
	Amount uint64
	Issued uint64 // what the serial was issued with. All its parts in all credits exceed that only if the seed is stolen
}

// Check checks one report against the network and this wallet's books, and keeps nothing. Store the credit
// under its Key, so that a repeat is harmless. Give an ErrUnsettled report again.
//
// With ErrLapsed or ErrUnissued it still returns the credit, which says how much is set apart, and what is owed all the same.
func (w *Wallet) Check(ctx context.Context, report []byte) (Credit, error) {
	l := w.newLedger(true, func(Terms) bool { return true })
	p, err := l.parse(report)
	if err != nil {
		return Credit{}, err
	}
	e := l.enterOne(ctx, p)
	return e.Credit, e.Err
}

// checkReport makes the checks that need no network.
func (w *Wallet) checkReport(p *payment) error {
	if accountIn(p.payee) == "" || len(p.offered) > 0 {
		return fmt.Errorf("%w: it is not a payment to an account", ErrForeign)
	}
	if err := p.price.checkIssuer(w.Issuer()); err != nil {
		return err
	}
	return p.checkSignatures(w.network)
}

// credit sets a committed report against the books, and adds to what is drawn of each serial. It judges each voucher
// alone, since a shop cannot tell which the books lack. A late payment draws nothing, so it displaces none that was in time.
func (w *Wallet) credit(p *payment, lapsed error, drawn map[Serial]uint64) (Credit, error) {
	c := Credit{Key: p.deal.payload(), Sale: p.id(), Account: accountIn(p.payee), Value: p.price.Of(0)}
	for i, h := range p.paid {
		share, issued := p.deal.legs[i].share, w.books.amountOf(h)
		covered := min(share, issued-min(issued, drawn[h.serial]))
		if c.Unissued += share - covered; lapsed != nil {
			c.Late += covered
		} else if covered > 0 {
			drawn[h.serial] += covered
			c.add(Part{h.serial, covered, issued})
		}
	}
	if c.Unissued > 0 {
		return c, errors.Join(lapsed, fmt.Errorf("%w: %d of %d; the seed has been used with another store", ErrUnissued, c.Unissued, p.price.Amount))
	}
	return c, lapsed
}

func (c *Credit) add(part Part) {
	c.Amount += part.Amount
	if i := slices.IndexFunc(c.Parts, func(other Part) bool { return other.Serial == part.Serial }); i >= 0 {
		c.Parts[i].Amount += part.Amount
	} else {
		c.Parts = append(c.Parts, part)
	}
}

// Tally is an issuer's account of the vouchers on some terms. Redeemed and Unredeemed add up to what it has issued.
type Tally struct {
	Redeemed   map[string]uint64 // what is owed, by account
	Unredeemed map[Serial]uint64 // what is left of each voucher, if anything, whoever holds it. A link that was taken back stays here
	// Refused has the reports that were not credited in full, by their place in the list. Give an ErrUnsettled one again.
	Refused map[int]error

	Late     map[string]uint64 // what was certified at the lapse or later, by account
	Unissued map[string]uint64 // what the books never issued, or was more than was left of its serial, by account
}

// Tally checks tills' reports as Check does, and sets them against all that this wallet has issued on some terms.
// It keeps nothing, so give it every report so far. One that is given twice counts once.
// With ErrDamaged it still returns the tally, which leaves out the batches that the error names, and their reports as ErrUnsettled.
func (w *Wallet) Tally(ctx context.Context, terms Terms, reports [][]byte) (*Tally, error) {
	if err := terms.checkIssuer(w.Issuer()); err != nil {
		return nil, err
	}
	l := w.newLedger(false, func(other Terms) bool { return other == terms })
	entries, err := l.enterAll(ctx, reports, nil)
	if err != nil {
		return nil, err
	}
	t := &Tally{map[string]uint64{}, nil, map[int]error{}, map[string]uint64{}, map[string]uint64{}}
	for i, e := range entries {
		if !e.Repeat {
			t.count(e.Credit)
		}
		if e.Err != nil {
			t.Refused[i] = e.Err
		}
	}
	t.Unredeemed = w.books.on(terms)
	for serial, amount := range l.drawn {
		if t.Unredeemed[serial] -= amount; t.Unredeemed[serial] == 0 {
			delete(t.Unredeemed, serial)
		}
	}
	return t, w.books.damaged()
}

func (t *Tally) count(c Credit) {
	add := func(totals map[string]uint64, amount uint64) {
		if amount > 0 {
			totals[c.Account] += amount
		}
	}
	add(t.Redeemed, c.Amount)
	add(t.Late, c.Late)
	add(t.Unissued, c.Unissued)
}
