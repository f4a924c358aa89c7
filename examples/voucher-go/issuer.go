package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Issue makes a voucher, if this is the issuer's wallet. The same arguments always give the same voucher.
func (w *Wallet) Issue(ctx context.Context, serial string, to Output) (Voucher, error) {
	if w.Owner() != w.Issuer {
		return Voucher{}, errors.New("only the issuer can issue")
	}
	if err := to.check(); err != nil {
		return Voucher{}, err
	}
	v, outputs := Voucher{Serial: serial, Amount: to.Amount}, []Output{to}
	origin := v.origin(w.Issuer)
	file, err := w.bind(ctx, origin.Source, origin.transferPayload(outputs))
	if err != nil {
		return Voucher{}, err
	}
	v.Transfers = []Transfer{{Outputs: outputs, Proof: file}}
	return v, nil
}

// Renew issues one voucher for several that were surrendered. Asking again for the same ones is safe.
func (w *Wallet) Renew(ctx context.Context, surrendered []Voucher) (Voucher, error) {
	var owed Output
	var ids []string
	var marks []Holding
	for i, v := range surrendered {
		holding, err := v.Check(w.Client.Verifier(), w.Issuer)
		if err != nil {
			return Voucher{}, err
		}
		if v.Surrender == nil || (i > 0 && v.Surrender.To != owed.Owner) {
			return Voucher{}, errors.New("the vouchers were not all surrendered for one owner")
		}
		if id := holding.ID().String(); !slices.Contains(ids, id) {
			ids, owed = append(ids, id), Output{v.Surrender.To, owed.Amount + holding.Amount}
			marks = append(marks, Holding{Output{Owner: w.Owner()}, hash("voucher/renewed1", []byte(id))})
		}
	}
	if err := owed.check(); err != nil {
		return Voucher{}, err
	}
	// The network lets a serial be issued once. Each voucher's mark, a state of the issuer's, keeps it
	// from counting towards two serials. A record in the wallet would go back with a backup.
	slices.Sort(ids)
	serial := hash("voucher/serial1", []byte(strings.Join(ids, "")))
	for _, mark := range marks { // all first, or the others would be bound to a serial that is never issued
		if state, err := w.lookUp(ctx, mark); err != nil {
			return Voucher{}, err
		} else if state.Outcome == client.Spent && state.Payload != serial {
			return Voucher{}, errors.New("a voucher was renewed already, with others")
		}
	}
	for _, mark := range marks {
		if _, err := w.bind(ctx, mark.Source, serial); err != nil {
			return Voucher{}, err
		}
	}
	return w.Issue(ctx, serial.String(), owed)
}

// bind returns the proof that one of the issuer's states is bound to the payload.
func (w *Wallet) bind(ctx context.Context, source, payload proof.Hash) (proof.File, error) {
	latest, err := w.Client.Latest(ctx)
	if err != nil {
		return proof.File{}, err
	}
	result, err := w.spend(ctx, w.Key, source, payload, latest.Round+invoiceRounds)
	switch {
	case err != nil:
		return proof.File{}, err
	case result.Outcome == client.Conflict:
		return proof.File{}, ErrConflict
	case result.Outcome != client.Certified:
		return proof.File{}, fmt.Errorf("%v: %s", result.Outcome, result.Reason)
	}
	return w.proofFile(result), nil
}
