package client

import (
	"context"
	"sync/atomic"
	"time"
)

// attempt is where a single call stands after a try.
type attempt struct {
	request
	turn    uint32
	verdict verdict
	result  Result
}

// hedgedTry makes one try. If its gateway falls silent meanwhile, or its answer is
// overdue and the allowance has room, others are tried beside it. An answer from
// either side ends both, but a refusal speaks only for its own try, and so waits
// for the other.
func (c *Client) hedgedTry(ctx context.Context, r *request, turn uint32, send sendFunc, result *Result) verdict {
	g := c.gateway(turn)
	ctx, cancel := context.WithTimeout(ctx, c.patience(r))
	defer cancel()
	if len(c.gateways) == 1 {
		return c.try(ctx, r, g, send, result)
	}
	pulse := g.transport.pulse
	pulse.begin()
	h := c.newHedge(ctx, cancel, r, turn, func(a *attempt) verdict { return c.try(ctx, &a.request, c.gateway(a.turn), send, &a.result) })
	overdue := time.AfterFunc(c.overdueAfter(r, pulse.shortestRoundTrip()), h.onOverdue)
	disarm := context.AfterFunc(pulse.silent(), h.onSilence)
	v := c.try(ctx, r, g, send, result)
	pulse.end()
	overdue.Stop()
	disarm()
	return h.settle(r, v, result)
}

// hedge is the attempt that may be made beside a try.
type hedge struct {
	client *Client
	try    func(*attempt) verdict
	ctx    context.Context //nolint:containedctx // it lasts for one try
	cancel func()          // ends the first try
	// claimed is set by whichever comes first: silence, an overdue answer, or the end of the first try.
	claimed atomic.Bool
	second  attempt
	ended   chan struct{} // closed once second is
}

func (c *Client) newHedge(ctx context.Context, cancel func(), r *request, turn uint32, try func(*attempt) verdict) *hedge {
	return &hedge{client: c, try: try, ctx: ctx, cancel: cancel, second: attempt{request: *r, turn: turn}, ended: make(chan struct{})}
}

// settle takes the first try's verdict. If that is no answer, it waits for the second, if one was made.
func (h *hedge) settle(r *request, first verdict, result *Result) verdict {
	alone := h.claim() // no second attempt has begun, and now none will
	if alone || answered(first, result) {
		return first
	}
	<-h.ended
	return h.client.join(r, &h.second, result)
}

func (h *hedge) claim() bool { return h.claimed.CompareAndSwap(false, true) }

func (h *hedge) onSilence() {
	c, first := h.client, h.second.turn
	claimed := !c.gateway(first).transport.onlyHTTP1.Load() && h.claim()
	if !claimed {
		return
	}
	gotAnswer := h.tryOthers()
	if gotAnswer {
		c.move(first, h.second.turn)
	}
	close(h.ended)
}

// onOverdue moves the client only if another gateway is prompt. Otherwise the shard or the committee may be what is slow.
func (h *hedge) onOverdue() {
	c := h.client
	allowed := !h.claimed.Load() && c.allowance.take()
	claimed := allowed && h.claim()
	if !claimed {
		return
	}
	first, began := h.second.turn, time.Now()
	gotAnswer := h.tryOthers()
	if gotAnswer && c.prompt(c.gateway(h.second.turn), &h.second.result, began) {
		c.allowance.reward()
		c.move(first, h.second.turn)
	}
	close(h.ended)
}

// prompt reports whether g has answered in good time a try that began then. It may have had to connect
// first. A pending state shows nothing, as the first gateway may be waiting for its proof.
func (c *Client) prompt(g *gateway, answer *Result, began time.Time) bool {
	return !answer.Pending && time.Since(began) < lateBy+3*g.transport.pulse.shortestRoundTrip()
}

// tryOthers goes on from the gateway after the first until one answers or refuses,
// or each has been tried. It reports whether one answered.
func (h *hedge) tryOthers() bool {
	c, a := h.client, &h.second
	for left := len(c.gateways) - 1; left > 0 && a.verdict == retry && h.ctx.Err() == nil; left-- {
		a.turn++
		if g := c.gateway(a.turn); c.heldBack(&a.request, g) == nil {
			a.verdict = h.try(a)
		}
	}
	if !answered(a.verdict, &a.result) {
		return false
	}
	h.cancel()
	return true
}

// join settles a try that got no answer with the attempt that was made beside it.
func (s *shared) join(r *request, second *attempt, result *Result) verdict {
	r.absorb(&second.request)
	switch {
	case answered(second.verdict, &second.result):
		*result = second.result
		return second.verdict
	case r.refusal != 0:
		return s.afterRefusal(r, result)
	}
	return retry
}
