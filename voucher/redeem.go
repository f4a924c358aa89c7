package voucher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// A redemption is a payment to an owner that is no key: a zero byte, and the name
// of an account. Nobody can spend that, and nobody else can claim the report as theirs.
func accountIn(payee proof.Owner) string {
	if name := strings.TrimRight(string(payee[1:]), "\x00"); payee[0] == 0 && isPlain(name) {
		return name
	}
	return ""
}

// Redeem ends all of the wallet's free vouchers on some terms, lapsed or not, in favour of an account with their
// issuer: a name of up to 32 bytes. It returns reports for the issuer's Tally, one for each deal of up to
// MaxLegs vouchers. With an error it returns those that committed; Sync and Receipts find any others.
func (w *Wallet) Redeem(ctx context.Context, terms Terms, account string) (reports [][]byte, err error) {
	var payee proof.Owner
	if copy(payee[1:], account); account == "" || accountIn(payee) != account {
		return nil, fmt.Errorf("%w: an account is 1 to 32 bytes of text", ErrMalformed)
	}
	for {
		amount := w.mostInOneDeal(terms)
		if amount == 0 {
			return reports, nil
		}
		latest, err := w.latest(ctx)
		if err != nil {
			return reports, err
		}
		p, err := w.answer(ctx, bill{nonce: newNonce(), last: latest.Round + invoiceRounds, payee: payee, price: terms.Of(amount)})
		if err == nil {
			err = w.drive(ctx, p, p.spends())
		}
		if err != nil {
			return reports, err
		}
		reports = append(reports, p.encode())
	}
}

// Tally is an issuer's account of the vouchers on some terms.
type Tally struct {
	Redeemed   map[string]uint64 // by account
	Unredeemed map[Serial]uint64 // what is left of each voucher, if anything, whoever holds it
	Refused    map[int]error     // the reports that were not counted, by their place in the list
}

// Tally checks tills' reports against the network, and sets them against all that this wallet has issued on some terms.
// It keeps nothing, so give it every report so far. One that is given twice counts once.
func (w *Wallet) Tally(ctx context.Context, terms Terms, reports [][]byte) (*Tally, error) {
	if err := terms.checkIssuer(w.Issuer()); err != nil {
		return nil, err
	}
	names, err := w.records.list(ctx)
	if err != nil {
		return nil, err
	}
	batches, err := load(ctx, w.records, names[issuedRecord], parseBatch)
	if err != nil {
		return nil, err
	}
	t := &Tally{map[string]uint64{}, map[Serial]uint64{}, map[int]error{}}
	for _, b := range batches {
		if b.value.Terms == terms {
			for _, serial := range b.serials {
				t.Unredeemed[serial] = b.value.Amount
			}
		}
	}
	counted := map[proof.Hash]bool{}
	for i, report := range reports { // in turn, as a gateway cuts off a caller that keeps asking far beyond its rate
		p, refusal := parsePayment(report)
		if refusal == nil {
			if refusal, err = w.checkReport(ctx, terms, p); err != nil {
				return nil, err
			}
		}
		if refusal != nil {
			t.Refused[i] = refusal
		} else if payload := p.deal.payload(); !counted[payload] {
			counted[payload] = true
			t.count(p)
		}
	}
	return t, nil
}

func (t *Tally) count(p *payment) {
	t.Redeemed[accountIn(p.payee)] += p.price.Amount
	for i, h := range p.paid {
		if share := p.deal.legs[i].share; t.Unredeemed[h.serial] > share {
			t.Unredeemed[h.serial] -= share
		} else {
			delete(t.Unredeemed, h.serial)
		}
	}
}

// checkReport tells a report that is false from one that could not be checked.
func (w *Wallet) checkReport(ctx context.Context, terms Terms, p *payment) (refusal, err error) {
	if accountIn(p.payee) == "" || len(p.offered) > 0 || p.price.Terms != terms {
		return fmt.Errorf("%w: it is not a redemption on these terms", ErrForeign), nil
	}
	if err := w.checkPayment(ctx, p, p.paid); errors.Is(err, ErrCounterfeit) {
		return err, nil
	} else if err != nil {
		return nil, err
	}
	known := facts{}
	if err := w.prove(ctx, known, p.deal.ids(), 0); err != nil {
		return nil, err
	}
	return map[decision]error{undecided: ErrUnsettled, aborted: ErrAborted}[p.deal.decide(known)], nil
}

// mostInOneDeal returns the worth of the largest free vouchers that fit a deal.
func (w *Wallet) mostInOneDeal(terms Terms) (total uint64) {
	var amounts []uint64
	for _, v := range w.Vouchers() {
		if v.Terms == terms && !v.Locked && v.History+MaxLegs <= MaxHistory {
			amounts = append(amounts, v.Amount)
		}
	}
	if len(amounts) == 0 {
		return w.Balance(terms) // which only long histories are left in, and reserve says so
	}
	slices.Sort(amounts)
	for _, amount := range amounts[max(0, len(amounts)-MaxLegs):] {
		total = min(total+amount, MaxAmount)
	}
	return total
}
