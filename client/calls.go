package client

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// Spend sends a spend and waits for its final outcome. Every outcome, Refused
// and Unknown too, comes with a nil error: the only error is Result.Err.
func (c *Client) Spend(ctx context.Context, spend proof.Spend) (Result, error) {
	return c.SpendSigned(ctx, spend.Signed())
}

// SpendSigned is Spend for a spend of either version.
func (c *Client) SpendSigned(ctx context.Context, spend proof.SignedSpend) (Result, error) {
	return c.spend(ctx, &spend, false)
}

// Submit is Spend, but returns as soon as the spend is Accepted. Call Spend
// later for the proof.
func (c *Client) Submit(ctx context.Context, spend proof.Spend) (Result, error) {
	return c.SubmitSigned(ctx, spend.Signed())
}

// SubmitSigned is Submit for a spend of either version.
func (c *Client) SubmitSigned(ctx context.Context, spend proof.SignedSpend) (Result, error) {
	return c.spend(ctx, &spend, true)
}

func (c *Client) spend(ctx context.Context, spend *proof.SignedSpend, untilAccepted bool) (Result, error) {
	if err := spend.CheckFormat(); err != nil {
		return Result{Outcome: Refused, Refusal: Invalid, StateID: spend.StateID(), Reason: err.Error()}, nil //nolint:nilerr // a refusal is an outcome
	}
	call := &call{client: c, request: request{spend: *spend, id: spend.StateID()}, untilAccepted: untilAccepted}
	call.run(ctx)
	return call.result, call.result.Err
}

// Lookup proves a state Spent or Unspent, or returns an error. Unspent is as of
// minRound or later.
func (c *Client) Lookup(ctx context.Context, id proof.Hash, minRound uint64) (Result, error) {
	call := &call{client: c, request: request{lookup: true, id: id, minRound: minRound}}
	call.run(ctx)
	if outcome := call.result.Outcome; outcome == Spent || outcome == Unspent || call.result.Err != nil {
		return call.result, call.result.Err
	}
	return call.result, fmt.Errorf("no proof for state %v: %s", id, call.result.Reason)
}

// Prepare finds a gateway that answers and fetches its key, or connects to it if calls go
// by HTTPS. Call it while the user confirms a payment, and the spend is a round trip
// quicker. It sends nothing about any state. A spend needs no Prepare, nor one that succeeded.
func (c *Client) Prepare(ctx context.Context) error {
	call := &call{client: c, request: request{lookup: true, preparing: true}}
	call.run(ctx)
	if !call.sent {
		return errors.New(call.result.Reason)
	}
	return nil
}
