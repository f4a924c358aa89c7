package client

import "context"

// attempt is where a single call stands after a try.
type attempt struct {
	request
	turn    uint32
	verdict verdict
	result  Result
}

// hedgedTry makes one try. If its gateway falls silent meanwhile, the others
// are tried beside it. An answer from either side ends both, but a refusal
// speaks only for its own try, and so waits for the other.
func (c *Client) hedgedTry(ctx context.Context, r *request, turn uint32, send sendFunc, result *Result) verdict {
	g := c.gateway(turn)
	ctx, cancel := context.WithTimeout(ctx, c.patience(r))
	defer cancel()
	if len(c.gateways) == 1 {
		return c.try(ctx, r, g, send, result)
	}
	pulse := g.transport.pulse
	pulse.begin()
	before, hedged := *r, make(chan *attempt, 1)
	disarm := context.AfterFunc(pulse.silent(), func() {
		second := &attempt{request: before, turn: turn}
		if !g.transport.onlyHTTP1.Load() {
			c.tryOthers(ctx, second, send)
		}
		if answered(second.verdict, &second.result) {
			c.move(turn, second.turn)
			cancel()
		}
		hedged <- second
	})
	v := c.try(ctx, r, g, send, result)
	pulse.end()
	if disarm() || answered(v, result) {
		return v
	}
	return c.join(r, <-hedged, result)
}

// tryOthers goes on from the gateway after a's until one answers or refuses, or each has been tried.
func (c *Client) tryOthers(ctx context.Context, a *attempt, send sendFunc) {
	for left := len(c.gateways) - 1; left > 0 && a.verdict == retry && ctx.Err() == nil; left-- {
		a.turn++
		a.verdict = c.try(ctx, &a.request, c.gateway(a.turn), send, &a.result)
	}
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
