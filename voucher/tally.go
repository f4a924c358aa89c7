package voucher

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// Tally is an issuer's account of the vouchers on some terms.
type Tally struct {
	Redeemed   map[string]uint64 // by account
	Unredeemed map[Serial]uint64 // what is left of each voucher, if anything, whoever holds it
	Refused    map[int]error     // the reports that were not counted, by their place in the list. Give an ErrUnsettled one again
}

// Tally checks tills' reports against the network, and sets them against all that this wallet has issued on some terms.
// It keeps nothing, so give it every report so far. One that is given twice counts once.
func (w *Wallet) Tally(ctx context.Context, terms Terms, reports [][]byte) (*Tally, error) {
	if err := terms.checkIssuer(w.Issuer()); err != nil {
		return nil, err
	}
	own, err := w.look(ctx)
	if err != nil {
		return nil, err
	}
	batches, err := load(ctx, shelves{own}, shelves{own}.named(issuedRecord), parseBatch)
	if err := cmp.Or(err, own.problems(ctx)); err != nil {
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
			refusal = w.checkReport(ctx, terms, p)
		}
		if errors.Is(refusal, ErrUnsettled) { // it fails alone, unless the network is out of reach
			if _, err := w.latest(ctx); err != nil {
				return nil, errors.Join(refusal, err)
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

func (w *Wallet) checkReport(ctx context.Context, terms Terms, p *payment) error {
	if accountIn(p.payee) == "" || len(p.offered) > 0 || p.price.Terms != terms {
		return fmt.Errorf("%w: it is not a redemption on these terms", ErrForeign)
	}
	if err := w.checkPayment(ctx, p, p.paid); err != nil {
		return err
	}
	q := w.inquire()
	q.recall(p.deal)
	if err := q.allSpent(ctx, p.deal.ids()); err != nil {
		return unsettled(err)
	}
	return map[decision]error{undecided: ErrUnsettled, aborted: ErrAborted}[p.deal.decide(q.known)]
}
