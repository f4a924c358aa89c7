// Package calls carries single requests over HTTP: Spend, Lookup and Prove. Each call
// submits to the intake, and its own goroutine waits for the answer.
package calls

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// Service serves Spend, Lookup and Prove.
type Service struct {
	intake    *intake.Intake
	scheduler *conns.Scheduler
	chain     *netview.Chain
	ancestry  *ancestry.Table
}

// New returns a service whose calls go to in, and whose answers take turns in scheduler.
func New(in *intake.Intake, scheduler *conns.Scheduler, rounds *netview.Chain, hashes *ancestry.Table) *Service {
	return &Service{intake: in, scheduler: scheduler, chain: rounds, ancestry: hashes}
}

// Spend serves the call of that name.
func (s *Service) Spend(ctx context.Context, r *pb.SpendRequest) (*pb.Answer, error) {
	v := guard.CallOf(ctx)
	a, err := s.spend(ctx, v.Caller, r)
	v.Counted = !isMalformed(err)
	return a, err
}

// Lookup serves the call of that name.
func (s *Service) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.Answer, error) {
	v := guard.CallOf(ctx)
	a, err := s.lookup(ctx, v.Caller, r)
	v.Counted = !isMalformed(err)
	return a, err
}

func isMalformed(err error) bool {
	return err != nil && connect.CodeOf(err) == connect.CodeInvalidArgument
}

func (s *Service) spend(ctx context.Context, from *access.Caller, r *pb.SpendRequest) (*pb.Answer, error) {
	o := dispatch.Order{Prompt: r.ReturnAccepted}
	if err := parseSpend(r, &o); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	o.ID = o.Spend.StateID()
	return s.startCall(ctx, from, &o, r.ReturnAccepted, r.HeldRound).await(o.ID)
}

// parseSpend has a frame of its own, so that a waiting call's stack fits in 4 KiB.
func parseSpend(r *pb.SpendRequest, o *dispatch.Order) error {
	s := proof.SignedSpend{LastRound: r.LastRound}
	err := errors.Join(guard.ParseField("owner", r.Owner, &s.Owner), guard.ParseField("source", r.Source, &s.Source),
		guard.ParseField("payload", r.Payload, &s.Payload), guard.ParseField("signature", r.Signature, &s.Signature))
	if err != nil {
		return err
	}
	o.Spend = s
	return s.CheckFormat()
}

func (s *Service) lookup(ctx context.Context, from *access.Caller, r *pb.LookupRequest) (*pb.Answer, error) {
	o := dispatch.Order{Lookup: true, MinRound: r.MinRound}
	if err := errors.Join(guard.ParseField("state_id", r.StateId, &o.ID), parseNonce(r.Nonce, &o.Nonce)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	a, err := s.startCall(ctx, from, &o, false, r.HeldRound).await(o.ID)
	if a.GetOutcome() == pb.Outcome_OUTCOME_UNSPENT && !o.Nonce.IsZero() && a.Confirmation == nil {
		a.Failure = unconfirmed
	}
	return a, err
}

// unconfirmed tells a person who asked a mirror why their nonce has no answer.
var unconfirmed = &pb.Failure{Message: "this is a mirror, which cannot confirm that its newest round is the network's; ask a gateway, or go by the round's age"}

// parseNonce leaves into as it is if the request has no nonce.
func parseNonce(text string, into *proof.Nonce) error {
	if text == "" {
		return nil
	}
	err := guard.ParseField("nonce", text, into)
	if err == nil && into.IsZero() {
		return intake.ErrBadNonce
	}
	return err
}

// call is the sink of a single call.
type call struct {
	ctx            context.Context
	from           *access.Caller
	scheduler      *conns.Scheduler
	born           clock.Instant
	returnAccepted bool
	held           uint64 // the round that the client holds, or zero
	ancestry       *ancestry.Table
	replies        chan dispatch.Reply
	final          dispatch.Reply // while it waits for its turn
}

func (c *call) Gone() bool { return c.ctx.Err() != nil }

func (c *call) Withhold(id proof.Hash, stateProof []byte, _ clock.Instant) *pb.Failure {
	return c.from.Withhold(id, stateProof)
}

func (c *call) Deliver(_ uint64, r dispatch.Reply, now clock.Instant, _ time.Duration) {
	c.from.Note(r)
	interim := r.Outcome == pb.Outcome_OUTCOME_ACCEPTED
	switch {
	case interim && !c.returnAccepted:
	case !interim && r.Accepted.Deadline != 0: // it comes with the rest of its round
		c.final = r
		c.scheduler.WakeInTurn(c, c.born, now)
	default:
		c.send(r)
	}
}

func (c *call) Wake() { c.send(c.final) }

func (c *call) send(r dispatch.Reply) {
	select {
	case c.replies <- r:
	default: // the call has returned with the first
	}
}

// startCall submits an order without waiting for it.
func (s *Service) startCall(ctx context.Context, from *access.Caller, o *dispatch.Order, returnAccepted bool, held uint64) *call {
	c := s.newCall(ctx, from, returnAccepted)
	if _, why := s.intake.Submit(from, admission.Connection{}, o, c); why != nil {
		c.send(dispatch.Refused(why))
	} else {
		c.held = held
		s.ancestry.Prepare(held)
	}
	return c
}

func (s *Service) newCall(ctx context.Context, from *access.Caller, returnAccepted bool) *call {
	return &call{
		ctx: ctx, from: from, scheduler: s.scheduler, ancestry: s.ancestry,
		born: clock.Now(), returnAccepted: returnAccepted, replies: make(chan dispatch.Reply, 1),
	}
}

// noteRefusal holds a refusal against the connection. It may hang up on the caller,
// so only the request's own handler may run it.
func noteRefusal(ctx context.Context, from *access.Caller, why *pb.Failure) {
	switch why {
	case access.Flooding:
		conns.FromContext(ctx).HangUpOn(from)
	case intake.Busy:
		conns.FromContext(ctx).NoteBusy(clock.Now())
	}
}

// await returns the answer to a call about the state id.
func (c *call) await(id proof.Hash) (*pb.Answer, error) {
	select {
	case r := <-c.replies:
		noteRefusal(c.ctx, c.from, r.Failure)
		a, err := spellOut(id, r)
		if err == nil {
			a.HeldHash = c.ancestry.Await(c.ctx, c.held, r.Evidence)
		}
		return a, err
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

// spellOut makes the answer to a single call, with what its proof shows in readable form.
func spellOut(id proof.Hash, r dispatch.Reply) (*pb.Answer, error) {
	r = r.WithLateVotes()
	a := &pb.Answer{Outcome: r.Outcome, StateId: id.String(), Acceptance: r.Accepted.Encode(new(pb.Acceptance)), Failure: r.Failure, Proof: r.Proof, Pending: r.Pending}
	if r.Evidence != nil {
		a.AsOfRound, a.Checkpoint = new(r.Evidence.Round()), r.Evidence.Encoded
	}
	if r.Confirmation != nil {
		a.Confirmation, a.NoncePath = r.Confirmation.Encoded, r.NoncePath
	}
	if r.Proof == nil {
		return a, nil
	}
	state, err := r.Evidence.State(id, r.Proof, proof.Freshness{MaxAge: proof.AnyAge})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("a replica's proof does not verify; send the request again: %w", err))
	}
	if state.Spent {
		a.Payload, a.Round = state.Payload.String(), new(state.Round)
	}
	if r.Outcome == pb.Outcome_OUTCOME_PROOF {
		a.Outcome = pb.Outcome_OUTCOME_UNSPENT
		if state.Spent {
			a.Outcome = pb.Outcome_OUTCOME_SPENT
		}
	}
	return a, nil
}
