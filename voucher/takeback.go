package voucher

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// TakeBack cancels links, so that nobody can claim them. It returns an error for each: nil if it is taken back, now or
// earlier, ErrClaimed if a wallet was first, and ErrUnsettled if it must be given again. Nothing comes into this wallet.
// If the token's rate or quota was the cause, that is also client.ErrRateLimited.
//
// It looks each link up first, since a gateway takes every spend from the token's quota, repeats too. So only
// live links use the quota, and a list that is longer than that gets further each time that it is given.
func (w *Wallet) TakeBack(ctx context.Context, links ...*Link) []error {
	outcomes := make([]error, len(links))
	var spends []proof.SignedSpend
	var ids []proof.Hash
	var places []int
	for i, link := range links {
		var spend proof.SignedSpend
		h, owner, err := link.open(w.network)
		if err == nil {
			key, _ := owner.find(h.owner, h.nonce)
			spend, err = proof.Sign(w.network, key.Signer, h.source(), takenBack, 0)
		}
		if outcomes[i] = err; err == nil {
			spends, ids, places = append(spends, spend), append(ids, h.id), append(places, i)
		}
	}
	results, _ := w.client.LookupAll(ctx, ids, 0) // a link with no answer is spent like a live one
	var live []proof.SignedSpend
	var asked []int
	for i, r := range results {
		if r.Outcome != client.Spent {
			live, asked = append(live, spends[i]), append(asked, i)
		}
	}
	var failure error
	if len(live) > 0 {
		var answers []client.Result
		answers, failure = w.client.SpendAll(ctx, live)
		for i, r := range answers {
			results[asked[i]] = r
		}
	}
	for i, r := range results {
		outcomes[places[i]] = takeBackOutcome(r, failure)
	}
	return outcomes
}

func takeBackOutcome(r client.Result, failure error) error {
	switch {
	case r.Outcome == client.Certified, r.Outcome == client.Spent && r.Payload == takenBack:
		return nil
	case r.Outcome == client.Conflict, r.Outcome == client.Spent:
		return ErrClaimed
	case r.Refusal == client.RateLimited:
		return unsettled(fmt.Errorf("%w: %s", client.ErrRateLimited, r.Reason))
	}
	return unsettled(errors.Join(failure, fmt.Errorf("%v: %s", r.Outcome, r.Reason)))
}
