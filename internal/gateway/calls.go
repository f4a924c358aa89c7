package gateway

import (
	"context"
	"encoding"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

func (s service) Spend(ctx context.Context, r *pb.SpendRequest) (*pb.Answer, error) {
	v := visitOf(ctx)
	a, err := s.spend(ctx, v.caller, r)
	v.understood = !isMalformed(err)
	return a, err
}

func (s service) Lookup(ctx context.Context, r *pb.LookupRequest) (*pb.Answer, error) {
	v := visitOf(ctx)
	a, err := s.lookup(ctx, v.caller, r)
	v.understood = !isMalformed(err)
	return a, err
}

func isMalformed(err error) bool {
	return err != nil && connect.CodeOf(err) == connect.CodeInvalidArgument
}

func (g *Gateway) spend(ctx context.Context, from *access.Caller, r *pb.SpendRequest) (*pb.Answer, error) {
	var o dispatch.Order
	if err := parseSpend(r, &o); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	o.ID = o.Spend.StateID()
	return g.startCall(ctx, from, &o, r.ReturnAccepted).await(o.ID)
}

// parseSpend has a frame of its own, so that a waiting call's stack fits in 4 KiB.
func parseSpend(r *pb.SpendRequest, o *dispatch.Order) error {
	s := proof.SignedSpend{LastRound: r.LastRound}
	err := errors.Join(parseField("owner", r.Owner, &s.Owner), parseField("source", r.Source, &s.Source),
		parseField("payload", r.Payload, &s.Payload), parseField("signature", r.Signature, &s.Signature))
	if err != nil {
		return err
	}
	o.Spend = s
	return s.CheckFormat()
}

func (g *Gateway) lookup(ctx context.Context, from *access.Caller, r *pb.LookupRequest) (*pb.Answer, error) {
	o := dispatch.Order{Lookup: true, MinRound: r.MinRound}
	if err := parseField("state_id", r.StateId, &o.ID); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return g.startCall(ctx, from, &o, false).await(o.ID)
}

func parseField(name, text string, into encoding.TextUnmarshaler) error {
	if text == "" {
		return fmt.Errorf("%s is missing", name)
	}
	if err := into.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// call is the sink of a single call.
type call struct {
	ctx            context.Context
	from           *access.Caller
	usher          *usher
	returnAccepted bool
	replies        chan dispatch.Reply
	final          dispatch.Reply // while it waits for the usher
}

func (c *call) Gone() bool { return c.ctx.Err() != nil }

func (c *call) Withhold(id proof.Hash, stateProof []byte, _ instant) *pb.Failure {
	return c.from.Withhold(id, stateProof)
}

func (c *call) Deliver(_ uint64, r dispatch.Reply, now instant, _ time.Duration) {
	c.from.Note(r)
	interim := r.Outcome == pb.Outcome_OUTCOME_ACCEPTED
	switch {
	case interim && !c.returnAccepted:
	case !interim && r.Accepted.Deadline != 0: // it comes with the rest of its round
		c.final = r
		c.usher.wakeInTurn(c, now)
	default:
		c.send(r)
	}
}

func (c *call) wake() { c.send(c.final) }

func (c *call) send(r dispatch.Reply) {
	select {
	case c.replies <- r:
	default: // the call has returned with the first
	}
}

// startCall submits an order without waiting for it. It may hang up on the caller, so
// only the request's own handler may run it.
func (g *Gateway) startCall(ctx context.Context, from *access.Caller, o *dispatch.Order, returnAccepted bool) *call {
	c := &call{ctx: ctx, from: from, usher: g.connections.usher, returnAccepted: returnAccepted, replies: make(chan dispatch.Reply, 1)}
	why := g.Submit(from, o, c)
	switch why {
	case nil:
		return c
	case access.Flooding:
		connectionOf(ctx).hangUpOn(from)
	case busy:
		connectionOf(ctx).noteBusy(o.Born)
	}
	c.send(dispatch.Refused(why))
	return c
}

// await returns the answer to a call about the state id.
func (c *call) await(id proof.Hash) (*pb.Answer, error) {
	select {
	case r := <-c.replies:
		return spellOut(id, r)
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
	if r.Proof == nil {
		return a, nil
	}
	state, err := r.Evidence.State(id, r.Proof, proof.Freshness{})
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
