package voucher

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// invoiceLife is how long an invoice can be paid, and so how long an abandoned payment locks its vouchers.
const invoiceLife = time.Minute

// invoiceRounds is that in rounds: 60, or more if they are shorter than a second.
func (w *Wallet) invoiceRounds() uint64 { return w.client.Network().Rounds(invoiceLife) }

// Invoice asks for one payment, and may offer vouchers in return. Show its Price and Goods before you sign it.
type Invoice struct {
	bill
	// checkpoint shows a payer with no signal that the last round is near. An old one only brings that nearer.
	checkpoint proof.Checkpoint
}

// bill is the part of an invoice that its payment repeats.
type bill struct {
	nonce   nonce
	last    uint64
	payee   proof.Owner
	price   Value
	goods   uint64 // how much of the offered vouchers the payer gets
	offered []*history
}

// Price returns what the payer gives.
func (i *Invoice) Price() Value { return i.price }

// Goods returns what the payer gets in a swap, and otherwise the zero Value.
// Anyone can issue a voucher with any text, so compare the whole Value with the one you want.
func (i *Invoice) Goods() Value { return i.goodsValue() }

// Account returns the account with the issuer that the invoice is to, or "" if it is to a wallet.
func (i *Invoice) Account() string { return accountIn(i.payee) }

func (b *bill) goodsValue() Value {
	if len(b.offered) == 0 {
		return Value{}
	}
	return b.offered[0].Of(b.goods)
}

func (b *bill) checkLapse(now moment) error {
	return cmp.Or(now.checkLapse(b.price.Terms), now.checkLapse(b.goodsValue().Terms))
}

// checkTrade is what both parties ask of a deal of so many legs before they enter it:
// that nothing in it has lapsed, and that it leaves each of some inputs fit to be redeemed.
func (b *bill) checkTrade(now moment, inputs []*history, legs int) error {
	if err := b.checkLapse(now); err != nil {
		return err
	}
	if slices.ContainsFunc(inputs, func(h *history) bool { return !h.outlasts(legs) }) {
		return errLongHistory
	}
	return nil
}

// payment is a payer's answer to a bill. It names no outputs: both parties work the deal out from it.
type payment struct {
	bill
	payer      proof.Owner
	paid       []*history
	signatures []proof.Signature // of the spends of paid
	guard      *guard            // nil in a redemption, whose bill no other device has, and in an earlier release's payment

	deal *deal
	// reopened is set if the outbox has it from a store. Other devices may then have made deals before and after it.
	reopened bool
}

// inputs returns the vouchers in the order of the deal's legs.
func (p *payment) inputs() []*history { return slices.Concat(p.paid, p.offered) }

// plan works out the deal.
func (p *payment) plan() error {
	p.deal = &deal{nonce: p.nonce, last: p.last, payee: p.payee, payer: p.payer}
	price, err := cover(p.price, p.paid)
	if err != nil {
		return err
	}
	goods, err := cover(p.goodsValue(), p.offered)
	if err != nil {
		return err
	}
	for i, h := range p.paid {
		p.deal.legs = append(p.deal.legs, leg{h.id, price[i]})
	}
	for i, h := range p.offered {
		p.deal.legs = append(p.deal.legs, leg{h.id, h.Amount - goods[i]})
	}
	if p.guard != nil {
		p.deal.legs = append(p.deal.legs, leg{p.guard.owner.StateID(p.guardSource()), guardShare})
	}
	if p.deal.repeats() {
		return fmt.Errorf("%w: a voucher is listed twice", ErrMalformed)
	}
	return nil
}

// cover returns what each voucher gives towards a value: all that it is worth, but for the last.
func cover(v Value, vouchers []*history) (parts []uint64, err error) {
	owed := v.Amount
	for _, h := range vouchers {
		switch {
		case h.Terms != v.Terms:
			return nil, fmt.Errorf("%w: a voucher for %q has another issuer, text or date than was asked for", ErrForeign, h.Text)
		case !h.hasRoom():
			return nil, errLongHistory
		case owed == 0:
			return nil, fmt.Errorf("%w: it has more vouchers than the amount takes", ErrMalformed)
		}
		part := min(owed, h.Amount)
		parts, owed = append(parts, part), owed-part
	}
	if owed > 0 {
		return nil, fmt.Errorf("%w: its vouchers are %d short of %d", ErrMalformed, owed, v.Amount)
	}
	return parts, nil
}

var errLongHistory = fmt.Errorf("%w: a voucher's history is too long; have its issuer restate it", ErrTooLarge)

// spends returns the payer's spends.
func (p *payment) spends() (spends []proof.SignedSpend) {
	payload := p.deal.payload()
	for i, h := range p.paid {
		spends = append(spends, proof.SignedSpend{Owner: h.owner, Source: h.source(), Payload: payload, Signature: p.signatures[i], LastRound: p.last})
	}
	if g := p.guard; g != nil {
		spends = append(spends, proof.SignedSpend{Owner: g.owner, Source: p.guardSource(), Payload: payload, Signature: g.signature, LastRound: p.last})
	}
	return spends
}
