package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client/internal/carrier"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/proof"
)

// maxSendBytes is where a message to the gateway is ended. It leaves room for one more request.
const maxSendBytes = pb.MaxRequestBytes - 512

const (
	// A link is dropped after this long found silent.
	hangUpAfter = 2 * time.Second
	// A spare link is dropped after one to two spareFor. While it is up, a false alarm sends everything twice.
	spareFor = 250 * time.Millisecond
	// listenEvery is how often a silent link is checked for a word.
	listenEvery = 10 * time.Millisecond
	// redialAfter is about how long a gateway is not dialled again after a failure.
	redialAfter = 200 * time.Millisecond
)

var (
	errSilent = errors.New("the gateway has gone silent")
	errUnused = errors.New("the stream has moved to another gateway")
)

// link is a Stream's connection to one gateway. It moves messages, and tells the
// requests that have a try on it when it is ready, silent or lost.
type link struct {
	stream  *Stream
	turn    int
	gateway *gateway
	token   string // the client's, when it was dialled
	conn    carrier.Stream
	pulse   *carrier.Pulse
	fail    context.CancelCauseFunc

	// Guarded by the stream's mu.
	up       bool
	silent   bool
	trouble  error        // why it takes no new try
	redialAt machine.Time // Never until it has ended
	tries    int
	used     bool // since it was last checked

	mu      sync.Mutex
	unsent  []pb.Batch
	request pb.StreamRequest
	named   uint64 // the held round, as the gateway was last told it
	// nonce serves the lookups in unsent. Nobody has seen it yet, so it is as new for the last of them as for the first.
	nonce   proof.Nonce
	probing bool // the writer is to send an empty message, which a gateway answers at once
	wake    chan struct{}

	// The reader's.
	kept          [pb.KeptCheckpoints]*round          // oldest first
	confirmations [pb.KeptConfirmations]*confirmation // oldest first
	at            contact
	answer        pb.StreamAnswer
}

// linkTo returns the link to a gateway, which may be new, or may have just failed. One with
// an earlier token is replaced, and lasts only until its tries have ended. The caller holds mu.
func (s *Stream) linkTo(turn int) *link {
	token := s.client.currentToken()
	if l := s.links[turn]; l != nil && s.now < l.redialAt && l.token == token {
		return l
	}
	ctx, fail := context.WithCancelCause(s.life)
	l := &link{stream: s, turn: turn, gateway: s.route.gateway(turn), token: token, fail: fail, redialAt: machine.Never, wake: make(chan struct{}, 1)}
	l.at = s.client.contactNow()
	l.pulse = carrier.NewPulse(l.probe, &s.caution)
	s.links[turn] = l
	s.workers.Go(func() { l.end(l.serve(ctx)) })
	return l
}

// serve connects, moves messages until the connection fails, and returns why.
func (l *link) serve(ctx context.Context) (err error) {
	began := time.Now()
	l.conn, err = l.stream.client.dialStream(ctx, l.gateway, l.pulse.Hear)
	if err != nil {
		return err
	}
	l.pulse.Greeted(began.Add(time.Since(began) / 2)) // opening takes at least two round trips
	l.pulse.Hear()
	var halves sync.WaitGroup
	halves.Go(func() { l.fail(l.write(ctx)) })
	halves.Go(func() { l.fail(l.read(ctx)) })
	spare := false
	l.tell(func() { spare, l.up = l.stream.isConnected(), true }, func(*slot, *streamTry) machine.Event { return l.ready() })
	if !spare { // a network that goes back breaks every connection, and a spare's link may be too full for another
		halves.Go(func() {
			if err := l.stream.client.checkNewest(ctx, l.gateway); err != nil {
				l.fail(err)
			}
		})
	}
	l.watch(ctx)
	l.wakeWriter()
	l.conn.Close()
	halves.Wait()
	return fmt.Errorf("lost the stream to %s: %w", l.gateway.url, context.Cause(ctx))
}

// isConnected reports whether any link is up. The caller holds mu.
func (s *Stream) isConnected() bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l != nil && l.up && l.trouble == nil })
}

func (l *link) ready() machine.Event {
	return machine.Event{Kind: machine.Ready, RoundTrip: l.pulse.RoundTrip()}
}

// end tells the link's tries that it has failed.
func (l *link) end(err error) {
	l.fail(err)
	l.tell(func() {
		l.trouble, l.redialAt = err, l.stream.now+redialAfter/2+rand.N(redialAfter)
		if errors.Is(err, errUnused) {
			l.redialAt = 0
		}
	}, func(p *slot, t *streamTry) machine.Event {
		if t.wireTag != 0 {
			return p.failed(machine.Lost, err)
		}
		return p.notOpened(err)
	})
}

// notOpened notes a try whose stream could not be opened.
func (r *request) notOpened(err error) machine.Event {
	if errors.Is(err, carrier.ErrUnauthorized) {
		return r.refused(&pb.Failure{Refusal: pb.Refusal_REFUSAL_UNAUTHORIZED, Message: strings.TrimPrefix(err.Error(), "unauthorized: ")})
	}
	if isFork(err) {
		r.wrong = err
	}
	return r.unsent(err)
}

// tell changes the link's state, and gives an event to each try that is on it.
func (l *link) tell(change func(), event func(*slot, *streamTry) machine.Event) {
	s := l.stream
	s.locked(func() {
		change()
		for _, p := range s.slots {
			for i := range p.tries { // a kept try shares its link with a later one
				if p.tries[i].link == l {
					s.step(p, i, new(event(p, &p.tries[i])))
				}
			}
		}
	})
}

// watch reports silence, and drops a link that is of no more use. It returns once ctx has ended.
func (l *link) watch(ctx context.Context) {
	s := l.stream
	check := time.NewTicker(spareFor)
	defer check.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.pulse.Silent().Done():
			l.sitOutSilence(ctx)
		case <-check.C:
			s.mu.Lock()
			if !l.used {
				l.dropIfSpare()
			}
			l.used = false
			s.mu.Unlock()
		}
	}
}

// dropIfSpare ends a link that has no tries, unless it is the one that the stream uses. The caller holds mu.
func (l *link) dropIfSpare() {
	if l.trouble == nil && l.tries == 0 && l != l.stream.links[l.stream.route.Current()] {
		l.trouble, l.redialAt = errUnused, 0
		l.fail(errUnused)
	}
}

func (s *Stream) dropSpareLinks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.links {
		if l != nil {
			l.dropIfSpare()
		}
	}
}

// sitOutSilence returns once the gateway has spoken again, or the link is dropped.
func (l *link) sitOutSilence(ctx context.Context) {
	if !l.isSilent() {
		return
	}
	l.tell(func() { l.silent = true }, func(*slot, *streamTry) machine.Event { return machine.Event{Kind: machine.Silent} })
	for since := time.Now(); pause(ctx, listenEvery); {
		if !l.isSilent() {
			l.tell(func() { l.silent = false }, func(*slot, *streamTry) machine.Event { return machine.Event{Kind: machine.Heard} })
			l.stream.dropSpareLinks() // or the next false alarm would find one ready, and send everything twice
			return
		}
		if time.Since(since) >= hangUpAfter {
			l.fail(errSilent)
		}
	}
}

// isSilent waits for any answer that is being reported, as the link is not read meanwhile.
func (l *link) isSilent() bool {
	l.stream.judging.Lock()
	defer l.stream.judging.Unlock()
	return l.pulse.Silent().Err() != nil
}

// queue hands a request to the writer, and returns the nonce that goes with it.
func (l *link) queue(p *slot, wireTag uint64) (nonce proof.Nonce) {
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
	r.Tag, r.Spend, r.StateId, r.MinRound, r.Nonce = wireTag, p.spend.Append(r.Spend[:0]), nil, 0, nil
	r.HeldRound = 0
	if held := l.stream.client.toName(); held != l.named {
		r.HeldRound, l.named = held, held
	}
	if p.looksUp() {
		r.Spend, r.StateId, r.MinRound = r.Spend[:0], p.id[:], p.minRound
	}
	if l.stream.client.needsNonce(&p.request) {
		if l.nonce.IsZero() {
			l.nonce = proof.NewNonce()
		}
		nonce, r.Nonce = l.nonce, l.nonce[:]
	}
	last := &l.unsent[len(l.unsent)-1]
	*last = last.Append(r)
	l.mu.Unlock()
	if idle {
		l.wakeWriter()
	}
	return nonce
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

func (l *link) write(ctx context.Context) error {
	var sending []pb.Batch
	for range l.wake {
		if ctx.Err() != nil {
			break
		}
		sending = l.takeUnsent(sending[:0])
		for _, message := range sending {
			if err := l.conn.Send(message); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeUnsent returns the queued messages. spare takes the next ones.
func (l *link) takeUnsent(spare []pb.Batch) []pb.Batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	messages := l.unsent
	if l.probing {
		messages = append(messages, nil)
	}
	l.unsent, l.probing, l.nonce = spare, false, proof.Nonce{}
	return messages
}

func (l *link) read(ctx context.Context) error {
	for {
		message, err := l.conn.Receive()
		if err != nil {
			return err
		}
		l.pulse.Hear()
		if err := l.readAnswers(ctx, message); err != nil {
			return err
		}
	}
}

func (l *link) readAnswers(ctx context.Context, message pb.Batch) error {
	for {
		item, rest, err := message.Next()
		a := &l.answer
		if item != nil {
			*a = pb.StreamAnswer{}
			err = a.UnmarshalVTUnsafe(item)
		}
		if err != nil {
			return l.stream.client.badAnswer(l.gateway, err)
		}
		if item == nil {
			return nil
		}
		evidence, err := l.evidence(ctx, a)
		if err != nil {
			return err
		}
		if err := l.stream.take(l, a, evidence); err != nil {
			return err
		}
		message = rest
	}
}

// evidence returns the verified round that an answer refers to, if any, and the latest confirmations.
// It may have to ask the gateway for a new committee or a link, so the caller holds no lock.
func (l *link) evidence(ctx context.Context, a *pb.StreamAnswer) (evidence, error) {
	client, e := l.stream.client, evidence{confirmations: l.confirmations[:]}
	if len(a.Confirmation) > 0 {
		c, err := client.verifyConfirmation(ctx, l.gateway, a.Confirmation)
		if err != nil {
			return e, err
		}
		keepLast(l.confirmations[:], c)
	}
	if len(a.Checkpoint) > 0 {
		r, err := client.takeRound(ctx, l.gateway, l.at.told(a.HeldHash), a.Checkpoint)
		if err != nil {
			return e, err
		}
		keepLast(l.kept[:], r)
	}
	for _, r := range slices.Backward(l.kept[:]) { // a round may come again, with more votes
		if r != nil && r.checkpoint.Round == a.AsOfRound {
			e.round = r
			break
		}
	}
	return e, nil
}

func keepLast[T any](kept []T, newest T) {
	copy(kept, kept[1:])
	kept[len(kept)-1] = newest
}
