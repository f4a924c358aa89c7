package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Spend sends a spend and waits for its final outcome. Every outcome, Refused
// and Unknown too, comes with a nil error: the only error is Result.Err.
func (c *Client) Spend(ctx context.Context, spend proof.Spend) (Result, error) {
	return c.SpendSigned(ctx, spend.Signed())
}

// SpendSigned is Spend for a spend of either version.
func (c *Client) SpendSigned(ctx context.Context, spend proof.SignedSpend) (result Result, err error) {
	c.call(ctx, c.newSpendCall(&spend, false), &result)
	return result, result.Err
}

// Submit is Spend, but returns as soon as the spend is Accepted. Call Spend
// later for the proof.
func (c *Client) Submit(ctx context.Context, spend proof.Spend) (Result, error) {
	return c.SubmitSigned(ctx, spend.Signed())
}

// SubmitSigned is Submit for a spend of either version.
func (c *Client) SubmitSigned(ctx context.Context, spend proof.SignedSpend) (result Result, err error) {
	c.call(ctx, c.newSpendCall(&spend, true), &result)
	return result, result.Err
}

// Lookup proves a state Spent or Unspent, or returns an error. Unspent is as of
// minRound or later.
func (c *Client) Lookup(ctx context.Context, id proof.Hash, minRound uint64) (result Result, err error) {
	c.call(ctx, c.newLookupCall(id, minRound), &result)
	if result.Outcome == Spent || result.Outcome == Unspent || result.Err != nil {
		return result, result.Err
	}
	return result, fmt.Errorf("no proof for state %v: %s", id, result.Reason)
}

type sendFunc func(context.Context, *gateway) (*pb.Answer, error)

// singleCall is a request and the way to send it. It is kept off the caller's
// stack, which would otherwise outgrow 8 KiB and be copied for every call.
type singleCall struct {
	request
	send           sendFunc
	returnAccepted bool
	byDatagram     bool // until datagrams fail it
}

func (s *shared) newSpendCall(spend *proof.SignedSpend, returnAccepted bool) *singleCall {
	message := &pb.SpendRequest{
		Owner:          spend.Owner.String(),
		Source:         spend.Source.String(),
		Payload:        spend.Payload.String(),
		Signature:      hex.EncodeToString(spend.Signature[:]),
		LastRound:      spend.LastRound,
		ReturnAccepted: returnAccepted,
	}
	call := &singleCall{
		request:        request{spend: *spend, id: spend.StateID(), minRound: s.rounds.newest.Load()},
		send:           func(ctx context.Context, g *gateway) (*pb.Answer, error) { return g.rpc.Spend(ctx, message) },
		returnAccepted: returnAccepted,
	}
	if err := spend.CheckFormat(); err != nil {
		call.refusal, call.reason = Invalid, err.Error()
	}
	return call
}

func (s *shared) newLookupCall(id proof.Hash, minRound uint64) *singleCall {
	message := &pb.LookupRequest{StateId: id.String(), MinRound: max(minRound, s.rounds.newest.Load())}
	return &singleCall{
		request: request{lookup: true, id: id, minRound: message.MinRound},
		send:    func(ctx context.Context, g *gateway) (*pb.Answer, error) { return g.rpc.Lookup(ctx, message) },
	}
}

// call fills in the result of a call. One that is malformed is never sent.
func (c *Client) call(ctx context.Context, call *singleCall, result *Result) {
	call.byDatagram = c.startsByDatagram(c.waitingCalls.Add(1))
	defer c.waitingCalls.Add(-1)
	c.sent.begin(&call.request)
	if call.refusal == Invalid || !c.pursue(ctx, call, result) {
		*result = call.standing()
	}
	c.allowance.earn(1)
	c.sent.end(&call.request, result)
}

// pursue tries one gateway after another, and waits each time that all have had
// a turn. It reports whether it has filled in the result.
func (c *Client) pursue(ctx context.Context, call *singleCall, result *Result) bool {
	r := &call.request
	r.began = time.Now()
	r.giveUp = r.began.Add(c.options.Timeout)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(r.giveUp) {
		r.giveUp = deadline
	}
	r.reason = "cancelled before it was sent"
	for turn, tries := c.firstTurn(), 1; ctx.Err() == nil; turn, tries = turn+1, tries+1 {
		var v verdict
		if refusal := c.heldBack(r, c.gateway(turn)); refusal != nil {
			v = c.judgeRefusal(r, refusal, result)
		} else {
			v, turn = c.oneTry(ctx, call, turn, result)
		}
		if r.busy && !answered(v, result) {
			if tries%len(c.gateways) != 0 && r.busyAnswers < maxBusyAnswers {
				c.move(turn, turn+1)
				continue
			}
			v = c.afterRefusal(r, result)
		}
		if v == final && result.Unproven {
			c.move(turn, turn+1) // if this gateway lied, the next can show it
		}
		if v == final || (v == interim && call.returnAccepted) {
			return true
		}
		expired := r.mayHaveExpired() && c.findExpiry(ctx, r, turn, result)
		if expired {
			return true
		}
		c.move(turn, turn+1)
		now := time.Now()
		if tries%len(c.gateways) != 0 && now.Before(r.giveUp) && r.refusal == 0 {
			continue
		}
		if at, ok := c.nextTry(r, now); !ok || !pause(ctx, at.Sub(now)) {
			break
		}
	}
	return false
}

// heldBack returns the refusal to give in the name of a busy gateway, or nil if r may be sent there.
func (s *shared) heldBack(r *request, g *gateway) *pb.Failure {
	refusal := g.throttle.draw()
	if refusal == nil || r.deadline != 0 || s.sent.isUnsettled(r.id) {
		return nil
	}
	return refusal
}

// patience is how long a try may take.
func (s *shared) patience(r *request) time.Duration {
	patience := s.tryTimeout()
	if !r.lookup {
		// Only its gateway knows a spend's deadline, so that gets time to report an
		// expiry. If it has died, the connection's pings find that out sooner.
		patience += 7 * s.network.RoundLength
	}
	return min(patience, time.Until(r.giveUp))
}

var noHandshake = &pb.Failure{Refusal: pb.Refusal_REFUSAL_OVERLOADED, GatewayBusy: true, RetryAfterMs: 1000, Message: errNoHandshake.Error()}

// failedToConnect judges a try that never left.
func (c *Client) failedToConnect(r *request, g *gateway, err error, result *Result) verdict {
	if errors.Is(err, errNoHandshake) {
		return c.judge(r, g, &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: noHandshake}, nil, result)
	}
	r.unsent(err)
	return retry
}

func (c *Client) try(ctx context.Context, r *request, g *gateway, send sendFunc, result *Result) verdict {
	began := time.Now()
	a, err := send(ctx, g)
	if a.GetFailure().GetGatewayBusy() {
		g.throttle.rest(time.Since(began))
	}
	var evidence *round
	switch {
	case err == nil && len(a.Checkpoint) > 0:
		evidence, err = c.verifyRound(ctx, g, a.Checkpoint)
		if err != nil {
			r.lost(err)
			return retry
		}
	case err == nil:
	case neverSent(err):
		return c.failedToConnect(r, g, err, result)
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		return c.judgeRefusal(r, &pb.Failure{Refusal: pb.Refusal_REFUSAL_UNAUTHORIZED, Message: strings.TrimPrefix(err.Error(), "unauthenticated: ")}, result)
	default:
		r.lost(fmt.Errorf("no answer from %s: %w", g.url, err))
		return retry
	}
	return c.judge(r, g, &pb.StreamAnswer{Outcome: a.Outcome, Proof: a.Proof, Acceptance: a.Acceptance, Failure: a.Failure, Pending: a.Pending}, evidence, result)
}
