package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// DefaultMaxPending is the default for StreamOptions.MaxPending.
const DefaultMaxPending = 1 << 15

// Errors from Stream.Spend and Stream.Lookup. The request was not taken, and gets no Result.
var (
	ErrBacklog = errors.New("too many requests are pending on this stream; wait for some results")
	ErrClosed  = errors.New("the stream is closed")
)

// StreamOptions configure a Stream.
type StreamOptions struct {
	// OnResult gets exactly one final Result for each request. Calls for one
	// stream never overlap. The Result and its Proof are reused afterwards, so
	// copy what you keep. It may call Spend and Lookup, but not Drain or Close.
	OnResult func(*Result)
	// Interim also reports Accepted, at most once a spend.
	Interim bool
	// MaxPending bounds the requests that have no final Result yet.
	MaxPending int

	retryOverloaded bool // whatever the client's Options say
}

// Stream carries many spends and lookups over one connection, with no goroutine
// or allocation for each. If the connection fails, it moves to the next gateway
// and sends what is pending again. If the gateway falls silent, it does the same
// but keeps listening to the first. If its token's rate limit refuses a request, it
// sends the rest in turn, at that rate. It is safe for concurrent use.
type Stream struct {
	client  *Client
	route   *route
	options StreamOptions
	life    context.Context //nolint:containedctx // links are dialled for as long as the stream lasts
	stop    context.CancelFunc
	workers sync.WaitGroup
	caution carrier.Caution // shared by its links
	// opened gets the end of the request that OpenStream makes.
	opened chan error
	// suspicions has a gateway to ask whether spends have expired.
	suspicions chan *gateway

	// judging is held while answers are verified and results reported. It comes
	// before mu. Neither is ever held while waiting for a gateway.
	judging   sync.Mutex
	result    Result
	reporting []*slot

	// mu guards the rest, and the slots' machines.
	mu       sync.Mutex
	now      machine.Time // when mu was taken
	slots    []*slot
	free     []*slot
	finished []*slot            // their results are yet to be reported
	held     map[*batch][]*slot // those that wait for a write to the record
	links    []*link            // by turn; nil until one is needed
	closed   bool
	drained  chan struct{} // closed when nothing is pending; nil if nobody waits
	// One timer serves all requests. wakes has each slot's time, apart from it so that a scan is quick.
	wakes            []machine.Time
	timer            *time.Timer
	tickAt, tickedAt machine.Time
}

// OpenStream connects to a gateway, once any saved round has been read. ctx bounds only the opening.
func (c *Client) OpenStream(ctx context.Context, o StreamOptions) (*Stream, error) {
	if o.OnResult == nil {
		return nil, errors.New("a stream needs StreamOptions.OnResult")
	}
	endBy := time.Now().Add(c.options.Timeout)
	if err := c.rounds.awaitSaved(ctx, endBy); err != nil {
		return nil, err
	}
	s := c.newStream(o)
	s.workers.Go(s.keepTime)
	s.workers.Go(func() { s.findExpiries(s.life) })
	_ = s.add(0, &request{lookup: true, preparing: true, endBy: endBy}) // a new stream has room
	var err error
	select {
	case err = <-s.opened:
	case <-ctx.Done():
		s.Close()
		err = errors.Join(ctx.Err(), <-s.opened)
	}
	if err != nil {
		s.Close()
		return nil, errors.Join(errors.New("no gateway takes a stream"), err)
	}
	return s, nil
}

func (c *Client) newStream(o StreamOptions) *Stream {
	o.MaxPending = cmp.Or(o.MaxPending, DefaultMaxPending)
	s := &Stream{
		client: c, route: c.newRoute(), options: o, opened: make(chan error, 1), suspicions: make(chan *gateway, 1),
		links: make([]*link, len(c.gateways)), timer: time.NewTimer(machine.Never), tickAt: machine.Never, held: map[*batch][]*slot{},
	}
	s.route.RetryOverloaded = s.route.RetryOverloaded || o.retryOverloaded
	s.life, s.stop = context.WithCancel(context.Background())
	return s
}

// Spend sends a spend. It never blocks.
func (s *Stream) Spend(tag uint64, spend *proof.Spend) error {
	signed := spend.Signed()
	return s.SpendSigned(tag, &signed)
}

// SpendSigned is Spend for a spend of either version.
func (s *Stream) SpendSigned(tag uint64, spend *proof.SignedSpend) error {
	return s.add(tag, &request{spend: *spend, id: spend.StateID()})
}

// Lookup asks for a state's proof, as Client.Lookup does. It never blocks. A
// lookup that fails is reported as Refused or Unknown.
func (s *Stream) Lookup(tag uint64, id proof.Hash, minRound uint64) error {
	return s.add(tag, &request{lookup: true, id: id, minRound: minRound})
}

// Drain waits until every request has had its final Result.
func (s *Stream) Drain(ctx context.Context) error {
	s.mu.Lock()
	if len(s.free) == len(s.slots) {
		s.mu.Unlock()
		return nil
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
	}
	drained := s.drained
	s.mu.Unlock()
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close reports the outcome that stands for each pending request, which is
// Unknown for one in flight, and ends the stream.
func (s *Stream) Close() {
	s.locked(func() { s.closed = true })
	s.forEach(func(p *slot) { s.step(p, 0, &machine.Event{Kind: machine.Cancel}) })
	s.stop()
	s.workers.Wait()
}
