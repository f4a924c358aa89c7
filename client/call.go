package client

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/datagram"
)

// call runs the machine of a single spend or lookup, on the caller's goroutine.
type call struct {
	request
	client        *Client
	untilAccepted bool
	result        Result
	tries         []callTry // by the machine's numbers; nil once closed
	arrivals      chan arrival
	// ended is closed with the call. It is nil until a goroutine needs it.
	ended chan struct{}

	turn *turn // nil unless it has been called in
	// shortestLine is the least wait for a turn that a busy gateway has named, or zero, and shortestAt that gateway.
	shortestLine time.Duration
	shortestAt   int
}

// callTry is one try's carrier. It does as it is told, and turns what comes back into events.
type callTry interface {
	open(ctx context.Context)
	send(ctx context.Context)
	repeat()
	close()
}

// arrival is a datagram for a try, or else work that another goroutine hands back to the call's.
type arrival struct {
	try      *datagramTry
	datagram []byte
	work     func()
}

func (c *call) run(ctx context.Context) {
	c.endBy = time.Now().Add(c.timeout(ctx))
	err := c.client.rounds.awaitSaved(ctx, c.endBy)
	if err == nil && ctx.Err() == nil {
		c.client.enter(&c.request)
	}
	if c.entered != nil {
		err = awaitEntries(ctx, c.entered, c.endBy)
	}
	if err == nil && ctx.Err() != nil {
		err = context.Canceled
	}
	if err == nil {
		c.exchangeInTurn(ctx)
	} else {
		c.result = c.withhold(err)
	}
	c.client.settle(&c.request, &c.result)
}

func (c *call) timeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(c.client.options.Timeout, time.Until(deadline))
	}
	return c.client.options.Timeout
}

// exchangeInTurn runs the machine again after each turn that a refused spend waits for.
func (c *call) exchangeInTurn(ctx context.Context) {
	if !c.lookup {
		c.turn = c.client.turn.Swap(nil)
	}
	c.exchange(ctx)
	for c.foundNoRoom() && c.awaitsTurn(ctx) {
		earlier, refusal := c.Ending, c.refusal
		if c.exchange(ctx); c.reachedNobody() { // so the earlier refusal stands
			c.Ending.Refusal, c.Ending.RetryAfter, c.refusal = earlier.Refusal, earlier.RetryAfter, refusal
		}
	}
	if c.turn != nil && (c.foundNoRoom() || c.reachedNobody()) { // it keeps its place for the caller's next try
		c.client.turn.CompareAndSwap(nil, c.turn)
	}
	c.conclude(&c.result)
}

// carriers says how a single call travels. Many at once are cheaper on one connection.
func (c *Client) carriers(alone bool) machine.Ask {
	ask := machine.Ask{MayUseHTTPS: c.options.Calls == Auto}
	if c.options.Calls == HTTPS || c.options.Calls == Auto && !alone {
		ask.Carrier = machine.HTTPS
	}
	return ask
}

func (c *call) exchange(ctx context.Context) {
	alone := true
	if !c.preparing {
		alone = c.client.waitingCalls.Add(1) == 1
		defer c.client.waitingCalls.Add(-1)
	}
	ask := c.client.carriers(alone || c.turn != nil) // only a datagram can show its ticket
	ask.UntilAccepted = c.untilAccepted
	if c.turn != nil {
		ask.Called, ask.Gateway = true, c.turn.gateway
	}
	c.tries, c.ended, c.arrivals = nil, nil, make(chan arrival, datagram.MaxParts+4)
	c.start(c.client.route, &ask)
	timer := time.NewTimer(ask.Timeout)
	defer timer.Stop()
	for c.act(ctx) {
		timer.Reset(c.Wake() - c.client.clock())
		select {
		case a := <-c.arrivals:
			c.take(ctx, a)
		case <-timer.C:
			c.catchUp()
			if len(c.arrivals) == 0 { // a caller that was itself held up must not blame the gateway
				c.step(nil, machine.Event{Kind: machine.Tick})
			}
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) { // that is the timeout, a moment before the timer says so
				c.Step(c.endBy.Sub(c.client.born), &machine.Event{Kind: machine.Tick})
			}
			c.step(nil, machine.Event{Kind: machine.Cancel})
		}
	}
	if c.ended != nil {
		close(c.ended)
	}
}

func (c *call) take(ctx context.Context, a arrival) {
	switch {
	case a.work != nil:
		a.work()
	case c.isOpen(a.try):
		a.try.take(ctx, a.datagram)
	}
}

// act does what the machine says, and reports whether the call goes on.
func (c *call) act(ctx context.Context) bool {
	for a, ok := c.Next(); ok; a, ok = c.Next() {
		switch a.Kind {
		case machine.Open:
			c.open(ctx, a)
		case machine.Send:
			c.sending()
			if c.preparing {
				c.step(nil, machine.Event{Kind: machine.Cancel})
			} else {
				c.tries[a.Try].send(ctx)
			}
		case machine.Repeat:
			c.tries[a.Try].repeat()
		case machine.Close:
			c.tries[a.Try].close()
			c.tries[a.Try] = nil
		case machine.CheckRounds:
			c.checkRounds(ctx, a.Gateway)
		case machine.Finish:
			return false
		}
	}
	return true
}

func (c *call) open(ctx context.Context, a machine.Action) {
	first := len(c.tries) == 0
	if a.Try == len(c.tries) {
		c.tries = append(c.tries, nil)
	}
	if a.Carrier == machine.Datagram {
		c.tries[a.Try] = &datagramTry{call: c, gateway: a.Gateway, index: c.client.route.order[a.Gateway], mayUseKeptKey: first && !c.preparing}
	} else if !c.client.mayConnect(ctx) {
		c.tries[a.Try] = &forbiddenTry{c, c.client.route.order[a.Gateway]}
	} else {
		c.client.connectDevice(a.Gateway)
		c.tries[a.Try] = &httpsTry{call: c, gateway: c.client.gateway(a.Gateway)}
	}
	c.tries[a.Try].open(ctx)
}

func (c *call) isOpen(t callTry) bool { return slices.Contains(c.tries, t) }

// step gives the machine an event about a try that is open, or about none.
func (c *call) step(t callTry, e machine.Event) {
	e.Try, e.Deadline = slices.Index(c.tries, t), c.eventDeadline()
	c.Step(c.client.clock(), &e)
}

// mailbox returns the way for another goroutine to have work done on the call's, unless the call ends first.
func (c *call) mailbox() func(work func()) {
	if c.ended == nil {
		c.ended = make(chan struct{})
	}
	arrivals, ended := c.arrivals, c.ended
	return func(work func()) {
		select {
		case arrivals <- arrival{work: work}:
		case <-ended:
		}
	}
}

func (c *call) checkRounds(ctx context.Context, turn int) {
	c.suspected = true
	c.client.connectDevice(turn)
	g, post := c.client.gateway(turn), c.mailbox()
	go func() {
		evidence, cut := c.client.newestCut(ctx, g)
		post(func() {
			if c.client.missedDeadline(&c.request, evidence, cut, &c.result) {
				c.step(nil, machine.Event{Kind: machine.Missed})
			}
		})
	}()
}

// takeFinal takes the last answer that a try will get. err says why its round could not be verified.
func (c *call) takeFinal(t callTry, g *gateway, a *pb.StreamAnswer, evidence evidence, err error) {
	if err != nil {
		c.step(t, c.failed(machine.Inconclusive, err))
		return
	}
	e, _ := c.client.judge(&c.request, g, a, evidence, &c.result) // the request keeps the error
	if e.Kind == machine.Notice && (!c.untilAccepted || c.Confirming()) {
		e.Kind = machine.Inconclusive
	}
	c.step(t, e)
}
