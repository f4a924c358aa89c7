package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// maxSendBytes is where a message to the gateway is ended. It leaves room for one more request.
const maxSendBytes = pb.MaxRequestBytes - 512

// link is one connection of a Stream.
type link struct {
	shared  *shared
	gateway *gateway
	carrier carrier
	turn    uint32
	failed  chan error    // the first reason to drop it
	ended   chan struct{} // closed once its tries have been ended
	pulse   *pulse

	// Reviews in a row without a message, and without a proof.
	silent, proofless atomic.Int32
	// leaving takes no more requests. It is guarded by the stream's mu.
	leaving bool
	// Also guarded by that: the stream is moving on, and found it slower than another.
	steered, slow bool
	courses       chan course

	mu      sync.Mutex
	unsent  []pb.Batch
	request pb.StreamRequest
	probing bool // the writer is to send an empty message, which a gateway answers at once
	wake    chan struct{}

	// The reader's.
	kept   [pb.KeptCheckpoints]*round // oldest first
	answer pb.StreamAnswer
}

// dialLink connects to the gateway whose turn it is.
func (s *Stream) dialLink(ctx context.Context, turn uint32) (*link, error) {
	g, began := s.client.gatewayIn(s.order, turn), time.Now()
	l := &link{
		shared: s.client.shared, gateway: g, turn: turn,
		failed: make(chan error, 1), ended: make(chan struct{}), wake: make(chan struct{}, 1), courses: make(chan course, 1),
	}
	l.pulse = newPulse(l.probe, &s.caution)
	var err error
	l.carrier, err = s.client.dial(ctx, g, l.hear)
	if err != nil {
		return nil, err
	}
	l.pulse.greeted(began.Add(time.Since(began) / 2)) // opening takes at least two round trips
	l.pulse.hear()
	return l, nil
}

// hear notes a sign of life.
func (l *link) hear() {
	l.silent.Store(0)
	l.pulse.hear()
}

func (l *link) fail(err error) {
	select {
	case l.failed <- err:
	default:
	}
}

type takeFunc func(*link, *pb.StreamAnswer, *round) error

// serve moves messages until the connection fails, and returns why. It calls
// take for each answer.
func (l *link) serve(ctx context.Context, take takeFunc) (err error) {
	var halves sync.WaitGroup
	stop := make(chan struct{})
	halves.Go(func() { l.fail(l.write(stop)) })
	halves.Go(func() { l.fail(l.read(ctx, take)) })
	select {
	case err = <-l.failed:
		err = fmt.Errorf("lost the stream to %s: %w", l.gateway.url, err)
	case <-ctx.Done():
		err = ErrClosed
	}
	close(stop)
	l.wakeWriter()
	l.carrier.close()
	halves.Wait()
	return err
}

// review is called at intervals, and drops a gateway that is silent while
// requests are waiting, or gives only answers that need retrying.
func (l *link) review(retrying bool) {
	if !l.pulse.waiting() {
		l.silent.Store(0)
	} else if l.silent.Add(1) > silentReviews {
		l.fail(errSilent)
	}
	if l.leaving {
		l.fail(errProofless)
	}
	// Tries in flight get one more interval, so that a refusal does not turn into Unknown.
	l.leaving = l.leaving || (retrying && l.proofless.Add(1) >= prooflessReviews)
}

// queue hands a request to the writer.
func (l *link) queue(p *slot) {
	l.mu.Lock()
	idle := len(l.unsent) == 0
	if n := len(l.unsent); idle || len(l.unsent[n-1]) > maxSendBytes {
		if n < cap(l.unsent) {
			l.unsent = l.unsent[:n+1]
			l.unsent[n] = l.unsent[n][:0]
		} else {
			l.unsent = append(l.unsent, nil)
		}
	}
	r := &l.request
	r.Tag, r.Spend, r.StateId, r.MinRound = p.wireTag, p.spend.Append(r.Spend[:0]), nil, 0
	if p.lookup {
		r.Spend, r.StateId, r.MinRound = r.Spend[:0], p.id[:], p.minRound
	}
	last := &l.unsent[len(l.unsent)-1]
	*last = last.Append(r)
	l.mu.Unlock()
	if idle {
		l.wakeWriter()
	}
}

func (l *link) probe() {
	l.mu.Lock()
	l.probing = true
	l.mu.Unlock()
	l.wakeWriter()
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) write(stop <-chan struct{}) error {
	var sending []pb.Batch
	for range l.wake {
		select {
		case <-stop:
			return ErrClosed
		default:
		}
		l.mu.Lock()
		sending, l.unsent = l.unsent, sending[:0]
		if l.probing {
			sending, l.probing = append(sending, nil), false
		}
		l.mu.Unlock()
		for _, message := range sending {
			if err := l.carrier.send(message); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *link) read(ctx context.Context, take takeFunc) error {
	for {
		message, err := l.carrier.receive()
		if err != nil {
			return err
		}
		l.hear()
		if err := l.readAnswers(ctx, message, take); err != nil {
			return err
		}
	}
}

func (l *link) readAnswers(ctx context.Context, message pb.Batch, take takeFunc) error {
	for {
		item, rest, err := message.Next()
		a := &l.answer
		if item != nil {
			*a = pb.StreamAnswer{}
			err = a.UnmarshalVTUnsafe(item)
		}
		if err != nil {
			return l.shared.badAnswer(l.gateway, err)
		}
		if item == nil {
			return nil
		}
		evidence, err := l.evidence(ctx, a)
		if err != nil {
			return err
		}
		if len(a.Proof) > 0 && l.proofless.Load() != 0 {
			l.proofless.Store(0)
		}
		if err := take(l, a, evidence); err != nil {
			return err
		}
		message = rest
	}
}

// evidence returns the verified round that an answer refers to, or nil. It may
// have to ask the gateway for a new committee, so the caller holds no lock.
func (l *link) evidence(ctx context.Context, a *pb.StreamAnswer) (*round, error) {
	if len(a.Checkpoint) > 0 {
		r, err := l.shared.verifyRound(ctx, l.gateway, a.Checkpoint)
		if err != nil {
			return nil, err
		}
		copy(l.kept[:], l.kept[1:])
		l.kept[len(l.kept)-1] = r
	}
	for _, r := range slices.Backward(l.kept[:]) { // a round may come again, with more votes
		if r != nil && r.checkpoint.Round == a.AsOfRound {
			return r, nil
		}
	}
	return nil, nil
}
