package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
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
}

// Stream carries many spends and lookups over one connection, with no goroutine
// or allocation for each. If the connection fails, it moves to the next gateway
// and sends what is pending again. If the gateway falls silent, it does the same
// but keeps listening to the first. It is safe for concurrent use.
type Stream struct {
	order     []int // of the client's gateways
	client    *Client
	options   StreamOptions
	stop      context.CancelFunc
	stopped   chan struct{}
	caution   caution // shared by its links
	allowance allowance
	// holding has a value while heldBack has some to report.
	holding chan struct{}
	// suspicions has a gateway to ask whether spends have expired.
	suspicions chan *gateway

	// judging is held while answers and timeouts are handled and reported. It
	// guards the fields of a slot that is in use, and comes before mu. Neither is
	// ever held while waiting for a gateway.
	judging sync.Mutex
	result  Result

	mu        sync.Mutex
	slots     []*slot
	free      []*slot
	link      *link // nil between connections
	former    *link // the one before link, while that may still answer
	failure   error // why the last connection failed
	closed    bool
	steeredAt time.Time
	heldBack  []heldBack
	drained   chan struct{} // closed when nothing is pending; nil if nobody waits
}

// OpenStream connects to a gateway. ctx bounds only the opening.
func (c *Client) OpenStream(ctx context.Context, o StreamOptions) (*Stream, error) {
	if o.OnResult == nil {
		return nil, errors.New("a stream needs StreamOptions.OnResult")
	}
	o.MaxPending = cmp.Or(o.MaxPending, DefaultMaxPending)
	life, stop := context.WithCancel(context.Background())
	s := &Stream{
		client: c, options: o, stop: stop, stopped: make(chan struct{}),
		holding: make(chan struct{}, 1), suspicions: make(chan *gateway, 1),
	}
	opening, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	defer context.AfterFunc(opening, stop)()
	s.order = c.deal()
	first := s.connect(life, 0, true)
	if first == nil {
		stop()
		return nil, errors.Join(errors.New("no gateway takes a stream"), s.failure)
	}
	s.attach(life, first)
	go s.run(life, first)
	return s, nil
}

// Spend sends a spend. It never blocks.
func (s *Stream) Spend(tag uint64, spend *proof.Spend) error {
	signed := spend.Signed()
	return s.SpendSigned(tag, &signed)
}

// SpendSigned is Spend for a spend of either version.
func (s *Stream) SpendSigned(tag uint64, spend *proof.SignedSpend) error {
	return s.add(tag, &request{spend: *spend, id: spend.StateID(), minRound: s.client.rounds.newest.Load()})
}

// Lookup asks for a state's proof, as Client.Lookup does. It never blocks. A
// lookup that fails is reported as Refused or Unknown.
func (s *Stream) Lookup(tag uint64, id proof.Hash, minRound uint64) error {
	return s.add(tag, &request{lookup: true, id: id, minRound: max(minRound, s.client.rounds.newest.Load())})
}

func (s *Stream) add(tag uint64, r *request) error {
	r.streamed, r.began = true, time.Now()
	r.giveUp = r.began.Add(s.client.options.Timeout)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return ErrClosed
	}
	if len(s.free) == 0 {
		if len(s.slots) >= s.options.MaxPending {
			return ErrBacklog
		}
		s.slots = append(s.slots, &slot{wireTag: uint64(len(s.slots))})
		s.free = append(s.free, s.slots[len(s.slots)-1])
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	p.request, p.tag, p.inUse, p.retryAt = *r, tag, true, time.Time{}
	s.client.sent.begin(&p.request)
	if !s.holdBack(p) {
		s.send(p)
	}
	return nil
}

// send queues a try, if there is a connection. The caller holds mu.
func (s *Stream) send(p *slot) {
	if s.link != nil && !s.link.leaving {
		p.beginTry(s.link)
	}
}

// owner returns the slot whose try on l has this tag, or nil, and whether it has another in flight.
func (s *Stream) owner(l *link, wireTag uint64) (p *slot, hedged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := int(uint32(wireTag)); i < len(s.slots) && s.slots[i].isOn(l) && s.slots[i].wireTag == wireTag {
		return s.slots[i], s.slots[i].on[1] != nil
	}
	return nil, false
}

// take acts on one answer, and returns an error if it failed verification.
func (s *Stream) take(l *link, a *pb.StreamAnswer, evidence *round) error {
	s.judging.Lock()
	defer s.judging.Unlock()
	defer l.hear() // time spent in the caller's OnResult is not the gateway's silence
	p, hedged := s.owner(l, a.Tag)
	if p == nil {
		return nil
	}
	wasAccepted := p.deadline != 0
	p.wrong = nil
	v := s.client.judge(&p.request, l.gateway, a, evidence, &s.result)
	wrong := p.wrong
	switch {
	case hedged && !answered(v, &s.result):
		s.endTry(p, l) // a refusal speaks only for its own try, so the other decides
	case p.busy && s.divert(p, l):
	case v == final:
		s.finish(p)
	case v == retry:
		s.postpone(p, l)
	case s.options.Interim && !wasAccepted:
		s.report(p)
	}
	return wrong
}

// postpone ends a try, and schedules the next if there is time for one.
func (s *Stream) postpone(p *slot, l *link) {
	var ok bool
	p.retryAt, ok = s.client.nextTry(&p.request, time.Now())
	if !ok {
		s.abandon(p)
		return
	}
	s.endTry(p, l)
	if p.mayHaveExpired() {
		s.suspectExpiry(l.gateway)
	}
}

func (s *Stream) endTry(p *slot, l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.endTry(l)
}

func (s *Stream) abandon(p *slot) {
	s.result = p.standing()
	s.finish(p)
}

func (s *Stream) report(p *slot) {
	s.result.Tag = p.tag
	s.options.OnResult(&s.result)
}

// finish reports s.result and frees the slot. The caller holds judging.
func (s *Stream) finish(p *slot) {
	s.client.sent.end(&p.request, &s.result)
	s.report(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	for p.inFlight() {
		p.endTry(p.on[0])
	}
	p.inUse = false
	s.allowance.earn(1)
	s.free = append(s.free, p)
	if s.drained != nil && len(s.free) == len(s.slots) {
		close(s.drained)
		s.drained = nil
	}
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
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.stop()
	<-s.stopped
}
