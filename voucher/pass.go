package voucher

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// A gate with no connection cannot know whether a ticket is spent. So its holder checks in first: it pays the
// ticket to an account that names a group of gates. That ends the ticket, and its issuer signs a pass for that group.
// All of a pass follows from the certified payment, so asking again gives the same one, and never one for another group.

// Pass admits its bearer once, at the gates of one group.
type Pass struct {
	Value        // the ticket that was checked in. The pass lapses when that does
	Group string // the account that it was paid to
	ID    PassID
}

// PassID is the start of the check-in's Credit.Key.
type PassID [16]byte

func (id PassID) String() string { return Serial(id).String() }

func (p *Pass) body() []byte {
	data := append(append(begin(passMagic), p.ID[:]...), byte(len(p.Group)))
	return append(append(data, p.Group...), p.append(nil)[proof.OwnerSize:]...) // gates know the issuer
}

func passStatement(network proof.Hash, body []byte) []byte {
	return slices.Concat([]byte("keelstone/voucher/pass1"), network[:], body)
}

func requestStatement(network proof.Hash, p *payment) []byte {
	payload := p.deal.payload()
	return slices.Concat([]byte("keelstone/voucher/request1"), network[:], payload[:])
}

// PassRequest returns what to give the issuer for a pass, once a payment of this wallet's has checked a ticket in.
// Sign and Receipts both give the payment. Whoever has the request can get the pass, though the payment alone is not enough.
func (w *Wallet) PassRequest(payment []byte) ([]byte, error) {
	p, err := parsePayment(payment)
	if err != nil {
		return nil, err
	}
	key := w.guardKey(&p.bill)
	if p.guard == nil || p.guard.owner != key.owner {
		return nil, fmt.Errorf("%w: this wallet did not make that payment of an invoice", ErrForeign)
	}
	return slices.Concat(begin(requestMagic), ed25519.Sign(key.Signer.(ed25519.PrivateKey), requestStatement(w.network, p)), payment), nil
}

// GrantPass checks a request as Check does a report, and returns the pass. It keeps nothing.
//
// Anyone can pay any voucher to any account. So admits must say whether this ticket is good at that group of gates.
func (w *Wallet) GrantPass(ctx context.Context, request []byte, admits func(ticket Value, group string) bool) ([]byte, error) {
	r := read(request, requestMagic)
	signature := r.signature()
	if r.err != nil {
		return nil, r.err
	}
	p, err := parsePayment(r.rest)
	switch {
	case err != nil:
		return nil, err
	case p.guard == nil || !p.guard.owner.Verify(requestStatement(w.network, p), signature):
		return nil, fmt.Errorf("%w: the payer did not sign this request", ErrCounterfeit)
	case !admits(p.price, accountIn(p.payee)):
		return nil, fmt.Errorf("%w: %d of %q is not good at the gates of %q", ErrForeign, p.price.Amount, p.price.Text, accountIn(p.payee))
	}
	credit, err := w.Check(ctx, r.rest)
	if err != nil {
		return nil, err
	}
	body := (&Pass{p.price, credit.Account, PassID(credit.Key[:])}).body()
	return append(body, ed25519.Sign(w.fromSeed("issuer", nil).Signer.(ed25519.PrivateKey), passStatement(w.network, body))...), nil
}

// VerifyPass checks that an issuer signed a pass, and that it has not lapsed. That does not show that it is unused: see Gate.
func VerifyPass(network proof.Hash, issuer proof.Owner, data []byte) (*Pass, error) {
	r := read(data, passMagic)
	p := &Pass{ID: PassID(r.nonce()), Group: string(r.take(int(r.byte())))}
	r.rest = slices.Concat(issuer[:], r.rest)
	p.Value = r.value()
	signature := r.signature()
	if err := r.finish(); err != nil {
		return nil, err
	}
	if !issuer.Verify(passStatement(network, p.body()), signature) {
		return nil, fmt.Errorf("%w: the issuer did not sign this pass, or signed it for another network", ErrCounterfeit)
	}
	if err := p.checkLapse(); err != nil {
		return nil, err
	}
	return p, nil
}
