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
	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// httpsTry carries a call's try as one RPC.
type httpsTry struct {
	call    *call
	gateway *gateway
	cancel  context.CancelFunc // ends what it is waiting for
}

// await runs wait on a goroutine of its own. That passes work back through report, which drops it once the try is closed.
func (t *httpsTry) await(ctx context.Context, wait func(ctx context.Context, report func(func()))) {
	t.close()
	ctx, t.cancel = context.WithCancel(ctx)
	post := t.call.mailbox()
	go wait(ctx, func(work func()) {
		post(func() {
			if t.call.isOpen(t) && ctx.Err() == nil {
				work()
			}
		})
	})
}

func (t *httpsTry) open(ctx context.Context) {
	if t.gateway.transport.Connected() {
		t.connected(nil)
		return
	}
	t.await(ctx, func(ctx context.Context, report func(func())) {
		err := t.gateway.transport.Connect(ctx)
		report(func() { t.connected(err) })
	})
}

func (t *httpsTry) connected(err error) {
	switch c := t.call; {
	case err == nil:
		c.step(t, machine.Event{Kind: machine.Ready, RoundTrip: t.gateway.transport.RoundTripTime()})
	case errors.Is(err, carrier.ErrNoHandshake):
		c.step(t, c.refused(busy(err.Error())))
	default:
		c.step(t, c.unsent(err))
	}
}

func (t *httpsTry) send(ctx context.Context) {
	c, g, at := t.call, t.gateway, t.call.at
	nonce := c.client.newNonce(&c.request)
	ask, check := t.question(nonce), t.check()
	t.await(ctx, func(ctx context.Context, report func(func())) {
		if len(c.client.options.Gateways) > 1 {
			defer g.transport.Watch(func() { report(func() { c.step(t, machine.Event{Kind: machine.Silent}) }) })()
		}
		take := func(a *pb.Answer, err error) {
			if err != nil {
				report(func() { t.failed(err) })
				return
			}
			evidence, err := c.client.readEvidence(ctx, g, at.told(a.HeldHash), a.Checkpoint, a.Confirmation, nonce)
			report(func() {
				c.takeFinal(t, g, &pb.StreamAnswer{
					Outcome: a.Outcome, Proof: a.Proof, Acceptance: a.Acceptance, Failure: a.Failure, Pending: a.Pending, NoncePath: a.NoncePath,
				}, evidence, err)
			})
		}
		if check != nil {
			defer time.AfterFunc(c.client.checkEvery(), func() { take(check(ctx)) }).Stop()
		}
		take(ask(ctx))
	})
}

// checkEvery is longer than a spend takes with a slow committee.
func (s *shared) checkEvery() time.Duration { return 3*s.network.RoundLength + 1500*time.Millisecond }

// overtakenBy is how long a spend's own answer may come after a lookup that shows it to have ended.
const overtakenBy = 500 * time.Millisecond

var errNotWaiting = errors.New("the spend has not reached its shard")

// check returns what to do about a spend whose answer is long overdue, or nil for a lookup. A proxy answers pings
// even while its gateway is frozen. So the state is looked up, until that gives a proof or shows that no spend is waiting.
func (t *httpsTry) check() func(context.Context) (*pb.Answer, error) {
	if t.call.looksUp() {
		return nil
	}
	client, rpc, id := t.call.client, t.gateway.rpc, t.call.id
	return func(ctx context.Context) (*pb.Answer, error) {
		for {
			next := time.Now().Add(client.checkEvery())
			asking, cancel := context.WithDeadline(ctx, next)
			a, err := rpc.Lookup(asking, &pb.LookupRequest{StateId: id.String(), HeldRound: client.toName()})
			cancel()
			switch {
			case err == nil && a.Outcome == pb.Outcome_OUTCOME_SPENT:
				return a, nil
			case err == nil && a.Outcome == pb.Outcome_OUTCOME_UNSPENT && !a.Pending:
				pause(ctx, overtakenBy)
				return nil, errNotWaiting
			case !pause(ctx, time.Until(next)):
				return nil, ctx.Err()
			}
		}
	}
}

// question returns the try's RPC, which reads nothing of the call: that goes on changing.
func (t *httpsTry) question(nonce proof.Nonce) func(context.Context) (*pb.Answer, error) {
	c, rpc := t.call, t.gateway.rpc
	if c.looksUp() {
		request := &pb.LookupRequest{StateId: c.id.String(), MinRound: c.minRound, Nonce: nonceText(nonce), HeldRound: c.client.toName()}
		return func(ctx context.Context) (*pb.Answer, error) { return rpc.Lookup(ctx, request) }
	}
	request := &pb.SpendRequest{
		Owner: c.spend.Owner.String(), Source: c.spend.Source.String(), Payload: c.spend.Payload.String(),
		Signature: hex.EncodeToString(c.spend.Signature[:]), LastRound: c.spend.LastRound, ReturnAccepted: c.untilAccepted,
		HeldRound: c.client.toName(),
	}
	return func(ctx context.Context) (*pb.Answer, error) { return rpc.Spend(ctx, request) }
}

func nonceText(nonce proof.Nonce) string {
	if nonce.IsZero() {
		return ""
	}
	return nonce.String()
}

func (t *httpsTry) failed(err error) {
	switch c := t.call; {
	case carrier.NeverSent(err):
		t.connected(err)
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		c.step(t, c.refused(&pb.Failure{Refusal: pb.Refusal_REFUSAL_UNAUTHORIZED, Message: strings.TrimPrefix(err.Error(), "unauthenticated: ")}))
	default:
		c.step(t, c.failed(machine.Lost, fmt.Errorf("no answer from %s: %w", t.gateway.url, err)))
	}
}

func (*httpsTry) repeat() {} // TCP does

func (t *httpsTry) close() {
	if t.cancel != nil {
		t.cancel()
	}
}
