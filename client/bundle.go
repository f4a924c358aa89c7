package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// ErrRateLimited means that Prove ran out of time while it waited for its token's rate. It counts one request for each state.
var ErrRateLimited = errors.New(RateLimited.String())

// Prove proves up to proof.MaxBundleStates states at one round, minRound or later.
// It returns the verified bundle, whose Encode is the compact form to pass on, and
// what that shows about each state, in order. Unspent is as fresh as in Lookup.
func (c *Client) Prove(ctx context.Context, ids []proof.Hash, minRound uint64) (*proof.Bundle, []proof.Answer, error) {
	return c.ProveWith(ctx, ids, ProveOptions{MinRound: minRound})
}

// ProveOptions are the terms of one ProveWith.
type ProveOptions struct {
	MinRound uint64
	// Confirmed takes no Unspent that certifiers do not confirm, whatever Options.MaxAge allows.
	Confirmed bool
	// GiveUp, if set, hears of each refusal and the wait that it asks for, and may end the call with it at once.
	// It is for a caller that can ask for other states instead. One gateway's refusal may be false.
	GiveUp func(why Refusal, reason string, wait time.Duration) bool
}

// ProveWith is Prove with more options.
func (c *Client) ProveWith(ctx context.Context, ids []proof.Hash, o ProveOptions) (bundle *proof.Bundle, answers []proof.Answer, err error) {
	minRound, maxAge := o.MinRound, c.options.MaxAge
	if o.Confirmed {
		maxAge = 0
	}
	if len(ids) < 1 || len(ids) > proof.MaxBundleStates {
		return nil, nil, fmt.Errorf("a bundle holds 1 to %d states, not %d", proof.MaxBundleStates, len(ids))
	}
	ctx, cancel, err := c.beginRead(ctx)
	defer cancel()
	if err != nil {
		return nil, nil, err
	}
	floor := c.rounds.newest.Load()
	request := &pb.ProveRequest{MinRound: minRound, FromEpoch: c.rounds.verifier.Epoch()}
	if maxAge != 0 { // as in request.start
		request.MinRound = max(minRound, floor)
	}
	at, refused := c.contactNow(), false
	for _, id := range ids {
		request.StateIds = append(request.StateIds, id.String())
	}
	var givenUp error
	onRefusal := func(ctx context.Context, why Refusal, wait time.Duration, err error) error {
		if o.GiveUp != nil && o.GiveUp(why, err.Error(), wait) {
			givenUp = err
			return nil
		}
		pause(ctx, wait)
		return err
	}
	err = c.read(ctx, func(ctx context.Context, g *gateway, _ func()) error {
		var nonce proof.Nonce
		if maxAge == 0 || !refused { // see needsNonce
			nonce = proof.NewNonce()
		}
		request.Nonce, request.HeldRound = nonceText(nonce), c.toName()
		response, err := g.rpc.Prove(ctx, request)
		switch {
		case connect.CodeOf(err) == connect.CodeInvalidArgument:
			return onRefusal(ctx, Invalid, 0, err)
		case err != nil:
			return err
		case response.Failure != nil:
			refused = true
			f := response.Failure
			return onRefusal(ctx, Refusal(f.Refusal), min(time.Duration(f.RetryAfterMs)*time.Millisecond, maxRetryWait), refusalError(f))
		}
		bundle, answers, err = c.readBundle(ctx, g, at, response, nonce, ids, floor, maxAge)
		if err != nil {
			return err
		}
		return proof.Freshness{MinRound: minRound, MaxAge: proof.AnyAge}.Check(bundle.Checkpoint.Header) // of spent states too
	})
	if err := cmp.Or(err, givenUp); err != nil {
		return nil, nil, err
	}
	return bundle, answers, nil
}

func refusalError(f *pb.Failure) error {
	err := fmt.Errorf("%v: %s", Refusal(f.Refusal), printable(f.Message))
	if Refusal(f.Refusal) == Unauthorized {
		return connect.NewError(connect.CodeUnauthenticated, err)
	}
	if Refusal(f.Refusal) == RateLimited {
		err = fmt.Errorf("%w: %s", ErrRateLimited, printable(f.Message))
	}
	return err
}

// readBundle verifies g's answer to Prove.
func (c *Client) readBundle(ctx context.Context, g *gateway, at contact, response *pb.ProveResponse, nonce proof.Nonce, ids []proof.Hash, floor uint64, maxAge time.Duration) (*proof.Bundle, []proof.Answer, error) {
	b, err := proof.ParseBundle(response.Bundle)
	if err == nil {
		err = c.rounds.verifier.Learn(b.Handovers...)
	}
	if err != nil {
		return nil, nil, c.badAnswer(g, err)
	}
	if !slices.EqualFunc(b.States, ids, func(s proof.ProvedState, id proof.Hash) bool { return s.ID == id }) {
		return nil, nil, c.badAnswer(g, errors.New("the bundle is about other states"))
	}
	evidence, err := c.readEvidence(ctx, g, at.told(response.HeldHash), b.Checkpoint.Append(nil), response.Confirmation, nonce)
	if err != nil {
		return nil, nil, err
	}
	if err := c.rounds.checkCurrent(evidence.round); err != nil {
		return nil, nil, err
	}
	fresh := proof.Freshness{MinRound: c.rounds.lowered(floor), MaxAge: proof.AnyAge}
	answers := make([]proof.Answer, len(ids))
	for i, s := range b.States {
		answers[i], err = evidence.State(s.ID, s.Proof, fresh)
		if err == nil && !answers[i].Spent {
			err = evidence.checkUnspent(response.NoncePath, maxAge)
		}
		if errors.Is(err, proof.ErrStale) {
			return nil, nil, err
		}
		if err != nil {
			return nil, nil, c.badAnswer(g, err)
		}
	}
	return c.rounds.verifier.Bundle(b.Checkpoint, b.States), answers, nil
}
