package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// target is the network under load. Tests put a made-up one in its place.
type target interface {
	Latest(context.Context) (proof.Checkpoint, error)
	Shards(context.Context) (proof.Cut, error)
	Handovers() []proof.Handover
	WrongAnswers() uint64
	// open returns a connection that gives each request one final result,
	// at the latest when it is closed.
	open(ctx context.Context, calls bool, o client.StreamOptions) (sender, error)
	// openPhones returns a sender for each group, whose requests each come from a new phone.
	openPhones(c Config, tallies *PhoneTallies, behind func() bool, groups []phoneGroup) ([]sender, error)
}

// phoneGroup is where some phones' news goes.
type phoneGroup struct {
	onResult func(*client.Result, *trip)
	// onTurn, if set, makes them patient. It is told the tag of each whose turn has come.
	onTurn func(tag uint64)
}

// sender is a client.Stream, or single calls made to look like one.
type sender interface {
	SpendSigned(tag uint64, spend *proof.SignedSpend) error
	Lookup(tag uint64, id proof.Hash, minRound uint64) error
	Close()
}

type liveTarget struct {
	*client.Client
	calls atomic.Int64 // in flight
	crowd *crowd       // nil without phones
}

func (t *liveTarget) WrongAnswers() uint64 {
	if t.crowd == nil {
		return t.Client.WrongAnswers()
	}
	return t.Client.WrongAnswers() + t.crowd.wrongAnswers()
}

func (t *liveTarget) openPhones(c Config, tallies *PhoneTallies, behind func() bool, groups []phoneGroup) (senders []sender, err error) {
	t.crowd, err = newCrowd(t.Client, c, tallies, behind)
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		phones := newCaller(t.crowd.picker(g.onTurn != nil), &t.crowd.inFlight, maxPhonesInFlight, g.onResult)
		if g.onTurn != nil {
			phones.onTurn, phones.inFlight, phones.limit = g.onTurn, &t.crowd.inLine, maxPhonesInLine
		}
		senders = append(senders, phones)
	}
	return senders, nil
}

func (t *liveTarget) close() {
	if t.crowd != nil {
		t.crowd.close()
	}
}

func (t *liveTarget) open(ctx context.Context, calls bool, o client.StreamOptions) (sender, error) {
	if !calls {
		return t.OpenStream(ctx, o)
	}
	own := t.Fork()
	if _, err := own.Latest(ctx); err != nil { // connects before the clock starts
		own.Close()
		return nil, err
	}
	same := func(ctx context.Context) (context.Context, singleCalls, *trip) { return ctx, own, nil }
	c := newCaller(same, &t.calls, maxCallsInFlight, func(result *client.Result, _ *trip) { o.OnResult(result) })
	c.closeClient = own.Close
	return c, nil
}

// singleCalls are those of a client.Client.
type singleCalls interface {
	SpendSigned(context.Context, proof.SignedSpend) (client.Result, error)
	Lookup(ctx context.Context, id proof.Hash, minRound uint64) (client.Result, error)
}

// picker returns the client for one call, the context to call it with, and its trip if it is a phone.
type picker func(context.Context) (context.Context, singleCalls, *trip)

func newCaller(pick picker, inFlight *atomic.Int64, limit int64, onResult func(*client.Result, *trip)) *caller {
	c := &caller{idle: make(chan func()), pick: pick, closeClient: func() {}, inFlight: inFlight, limit: limit, onResult: onResult}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// caller sends each request as a single call, in a goroutine of its own.
type caller struct {
	pick        picker
	closeClient func()
	inFlight    *atomic.Int64
	limit       int64
	onResult    func(*client.Result, *trip)
	onTurn      func(tag uint64) // nil unless its calls are patient phones'
	ctx         context.Context
	cancel      context.CancelFunc
	idle        chan func()
	calls       sync.WaitGroup
}

var errTooManyCalls = errors.New("too many single calls are waiting for answers")

func (c *caller) SpendSigned(tag uint64, spend *proof.SignedSpend) error {
	own := *spend
	return c.call(tag, func(ctx context.Context, by singleCalls) (client.Result, error) { return by.SpendSigned(ctx, own) })
}

func (c *caller) Lookup(tag uint64, id proof.Hash, minRound uint64) error {
	return c.call(tag, func(ctx context.Context, by singleCalls) (client.Result, error) { return by.Lookup(ctx, id, minRound) })
}

// call runs ask, and drops its error: the result says the same.
func (c *caller) call(tag uint64, ask func(context.Context, singleCalls) (client.Result, error)) error {
	if c.inFlight.Add(1) > c.limit {
		c.inFlight.Add(-1)
		return errTooManyCalls
	}
	c.start(func() {
		defer c.inFlight.Add(-1)
		ctx, by, phone := c.pick(c.ctx)
		if c.onTurn != nil {
			phone.onTurn = func() { c.onTurn(tag) }
		}
		result, _ := ask(ctx, by)
		result.Tag = tag
		c.onResult(&result, phone)
	})
	return nil
}

// start runs work on a goroutine that an earlier call has left, if there is one. A new one would have to grow its stack.
func (c *caller) start(work func()) {
	select {
	case c.idle <- work:
	default:
		c.calls.Go(func() {
			for work(); ; {
				select {
				case next := <-c.idle:
					next()
				case <-c.ctx.Done():
					return
				}
			}
		})
	}
}

func (c *caller) Close() {
	c.cancel()
	c.calls.Wait()
	c.closeClient()
}
