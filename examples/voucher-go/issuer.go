package main

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// Issue makes a voucher, if this is the issuer's wallet. The same arguments always give the same voucher.
func (w *Wallet) Issue(ctx context.Context, serial string, to Output) (Voucher, error) {
	if w.Owner() != w.Issuer || to.Amount == 0 {
		return Voucher{}, errors.New("only the issuer can issue, and only a positive amount")
	}
	v, outputs := Voucher{Serial: serial, Amount: to.Amount}, []Output{to}
	origin := v.origin(w.Issuer)
	file, err := w.spend(ctx, origin, origin.transferPayload(outputs))
	if err != nil {
		return Voucher{}, err
	}
	v.Transfers = []Transfer{{Outputs: outputs, Proof: *file}}
	return v, nil
}

// Renew issues one voucher for several that were surrendered. Asking again for the same ones is safe.
func (w *Wallet) Renew(ctx context.Context, surrendered []Voucher) (Voucher, error) {
	var owed Output
	var ids []string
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
		}
	}
	// The network lets a serial be issued once. The record keeps a state from counting towards two serials.
	slices.Sort(ids)
	serial := hash("voucher/serial1", []byte(strings.Join(ids, ""))).String()
	for _, id := range ids {
		if earlier, used := w.Renewed[id]; used && earlier != serial {
			return Voucher{}, errors.New("a voucher was renewed already, with others")
		}
	}
	for _, id := range ids {
		w.Renewed[id] = serial
	}
	if err := w.save(); err != nil {
		return Voucher{}, err
	}
	return w.Issue(ctx, serial, owed)
}
