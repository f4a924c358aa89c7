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
}

func (t *liveTarget) open(ctx context.Context, calls bool, o client.StreamOptions) (sender, error) {
	if !calls {
		return t.OpenStream(ctx, o)
	}
	c := &caller{client: t.Fork(), inFlight: &t.calls, onResult: o.OnResult}
	if _, err := c.client.Latest(ctx); err != nil { // connects before the clock starts
		c.client.Close()
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// caller sends each request as a single call, in a goroutine of its own.
type caller struct {
	client   *client.Client
	inFlight *atomic.Int64
	onResult func(*client.Result)
	ctx      context.Context
	cancel   context.CancelFunc
	calls    sync.WaitGroup
}

var errTooManyCalls = errors.New("too many single calls are waiting for answers")

func (c *caller) SpendSigned(tag uint64, spend *proof.SignedSpend) error {
	own := *spend
	return c.call(tag, func(result *client.Result) { *result, _ = c.client.SpendSigned(c.ctx, own) })
}

func (c *caller) Lookup(tag uint64, id proof.Hash, minRound uint64) error {
	return c.call(tag, func(result *client.Result) { *result, _ = c.client.Lookup(c.ctx, id, minRound) })
}

// call runs fill, which may drop its error: the result says the same.
func (c *caller) call(tag uint64, fill func(*client.Result)) error {
	if c.inFlight.Add(1) > maxCallsInFlight {
		c.inFlight.Add(-1)
		return errTooManyCalls
	}
	c.calls.Go(func() {
		defer c.inFlight.Add(-1)
		result := new(client.Result)
		fill(result)
		result.Tag = tag
		c.onResult(result)
	})
	return nil
}

func (c *caller) Close() {
	c.cancel()
	c.calls.Wait()
	c.client.Close()
}
