package datagram

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	// Hellos go to one gateway after another, helloGap apart. If maxHellos in a row
	// draw nothing, nor for lastHelloWait more, datagrams do not get through.
	helloGap      = 125 * time.Millisecond
	lastHelloWait = 225 * time.Millisecond
	maxHellos     = 4
	// Nor do they if maxUnheard sealed requests in a row draw no answer, whatever the Hellos draw.
	maxUnheard = 3
	// maxLegs bounds the sockets that one request opens.
	maxLegs = 16
)

// ErrSilence means that no gateway answers datagrams.
var ErrSilence = errors.New("no gateway answers datagrams")

// busy is what a Busy stands for.
var busy = &pb.Failure{
	Refusal: pb.Refusal_REFUSAL_OVERLOADED, RetryAfterMs: 1000, GatewayBusy: true,
	Message: "the gateway is overloaded; try another, or try again shortly",
}

// Dialer opens a socket to a gateway. Each Write sends one datagram. Each datagram
// that comes is passed to receive, which keeps it and never blocks. If the socket
// fails, as when the gateway's port is closed, receive gets nil.
type Dialer = func(ctx context.Context, address string, receive func(datagram []byte)) (io.WriteCloser, error)

// Gateway is where datagrams go.
type Gateway struct {
	Address string // host:port
	Name    string // that its certificate must have; see Trust.Verify
}

// Phone sends requests. It is safe for concurrent use.
type Phone struct {
	Trust *Trust
	Dial  Dialer
	Seal  Sealer
	Token func() string

	kept sync.Map // from a Gateway to its *keptKey, which saves the next request a round trip
}

// keptKey is a verified announcement, and when it came.
type keptKey struct {
	key       [32]byte
	time      int64
	heard     time.Time
	roundTrip time.Duration
}

// RoundTrip returns how long the gateway took to give its key, or zero if none is kept.
func (p *Phone) RoundTrip(g Gateway) time.Duration {
	kept, _ := p.kept.Load(g)
	if key, ok := kept.(*keptKey); ok {
		return key.roundTrip
	}
	return 0
}

// Outcome is what came of Ask.
type Outcome struct {
	// Answer is final, unless Ask was to return at the acceptance. It is nil if Err is set.
	Answer *pb.StreamAnswer
	Err    error
	From   int // the gateway that answered
	// Accepted is the first acceptance that was heard of, if any.
	Accepted *pb.Acceptance
	// Unanswered is set if a sealed request went out that Answer does not speak for.
	Unanswered bool
}

// errand is one request on its way. It belongs to the goroutine in Ask.
type errand struct {
	*Phone
	gateways []Gateway
	asked    *pb.StreamRequest
	arrivals chan arrival
	legs     []*leg
	// hellos counts those sent since a gateway was last heard.
	hellos int
	// unheard counts the requests sealed since an answer last opened.
	unheard int
	// nextLegAt is zero while some gateway is answering.
	nextLegAt time.Time
	// sealed counts the requests that have left, less those that were refused.
	sealed int
	// refusal is held back while another request of the spend may yet be answered.
	refusal   *pb.StreamAnswer
	refusedBy int
	outcome   Outcome
}

type arrival struct {
	leg      *leg
	datagram []byte
}

// Ask sends a request until it has an answer. It starts at the first gateway, and
// goes on to the next, still listening to the last, whenever one falls silent.
func (p *Phone) Ask(ctx context.Context, gateways []Gateway, asked *pb.StreamRequest, returnAccepted bool) Outcome {
	e := &errand{Phone: p, gateways: gateways, asked: asked, arrivals: make(chan arrival, 2*MaxParts), nextLegAt: time.Now()}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for e.actOnTime(ctx, time.Now()); e.outcome.Answer == nil && e.outcome.Err == nil; {
		timer.Reset(time.Until(e.due()))
		select {
		case a := <-e.arrivals:
			e.take(a, time.Now())
		case <-timer.C:
			for len(e.arrivals) > 0 { // a phone that was itself held up must not blame the gateway
				e.take(<-e.arrivals, time.Now())
			}
			e.actOnTime(ctx, time.Now())
		case <-ctx.Done():
			e.outcome.Err = ctx.Err()
		}
		if returnAccepted && e.outcome.Accepted != nil && e.outcome.Answer == nil {
			e.outcome.Answer = &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Acceptance: e.outcome.Accepted}
		}
	}
	for _, l := range e.legs {
		l.end()
	}
	if e.outcome.Answer != nil {
		e.outcome.Err = nil
	}
	if e.outcome.Answer != nil && e.outcome.Answer != e.refusal {
		e.sealed--
	}
	e.outcome.Unanswered = e.sealed > 0
	return e.outcome
}

// due returns when actOnTime next has something to do.
func (e *errand) due() time.Time {
	due := e.nextLegAt
	for _, l := range e.legs {
		if l.stage == asking && (due.IsZero() || l.repeatAt.Before(due)) {
			due = l.repeatAt
		}
	}
	return due
}

func (e *errand) actOnTime(ctx context.Context, now time.Time) {
	if e.outcome.Answer != nil {
		return
	}
	for _, l := range e.legs {
		switch {
		case l.stage != asking || now.Before(l.repeatAt):
		case l.unanswered < maxSends:
			l.send(now)
		default:
			l.stage = listening
			e.replace(now)
		}
	}
	switch {
	case e.nextLegAt.IsZero() || now.Before(e.nextLegAt):
	case e.refusal != nil:
		e.outcome.Answer, e.outcome.From = e.refusal, e.refusedBy
	case e.hellos == maxHellos || e.unheard >= maxUnheard || len(e.legs) == maxLegs:
		e.outcome.Err = ErrSilence
	default:
		e.startLeg(ctx, now)
	}
}

// replace has another gateway tried at once, unless one is still answering.
func (e *errand) replace(now time.Time) {
	for _, l := range e.legs {
		if l.stage == asking {
			return
		}
	}
	e.nextLegAt = now
}

func (e *errand) startLeg(ctx context.Context, now time.Time) {
	l := newLeg(len(e.legs) % len(e.gateways))
	e.legs = append(e.legs, l)
	e.hellos++
	e.nextLegAt = now.Add(helloGap)
	if e.hellos == maxHellos {
		e.nextLegAt = now.Add(lastHelloWait)
	}
	socket, err := e.Dial(ctx, e.gateways[l.gateway].Address, func(datagram []byte) {
		select {
		case e.arrivals <- arrival{l, datagram}:
		default: // as good as lost
		}
	})
	if err != nil {
		e.drop(l, now)
		return
	}
	l.socket, now = socket, time.Now() // finding the address may have taken a while
	e.nextLegAt = maxTime(e.nextLegAt, now.Add(helloGap))
	// Only the first leg is sealed unasked. A phone that has met silence makes sure
	// of a gateway before it sends a second copy of its request.
	kept, _ := e.kept.Load(e.gateways[l.gateway])
	if key, ok := kept.(*keptKey); ok && len(e.legs) == 1 && inDate(key.time, now) {
		e.ask(l, key, Cookie{}, now)
		return
	}
	l.datagram = NewHello(l.id)
	l.send(now)
}

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// drop gives up on a leg that cannot lead to an answer.
func (e *errand) drop(l *leg, now time.Time) {
	wasAsking := l.stage == asking
	l.end()
	e.kept.Delete(e.gateways[l.gateway])
	for _, other := range e.legs {
		if other.stage == greeting && !wasAsking && e.hellos == maxHellos {
			return // it gets the rest of its time
		}
	}
	e.replace(now)
}

// ask seals the request for l's gateway, and sends it.
func (e *errand) ask(l *leg, key *keptKey, cookie Cookie, now time.Time) {
	contents := Contents{key.time + now.Sub(key.heard).Milliseconds(), e.Token(), e.asked}
	sealed, answerKey, err := SealRequest(e.Seal, e.Trust.Network, key.key, l.id, contents)
	if err != nil {
		e.outcome.Err = err
		return
	}
	SetCookie(sealed, cookie)
	l.datagram, l.key, l.roundTrip, l.pieces = sealed, answerKey, key.roundTrip, nil
	e.sealed++
	e.unheard++
	e.relyOn(l)
	l.send(now)
}

// relyOn makes l the leg to wait for, and stops looking for other gateways.
func (e *errand) relyOn(l *leg) {
	l.stage, l.unanswered = asking, 0
	e.hellos, e.nextLegAt = 0, time.Time{}
	for _, other := range e.legs {
		if other.stage == greeting {
			other.end()
		}
	}
}

func (e *errand) take(a arrival, now time.Time) {
	l := a.leg
	m, ok := Parse(a.datagram)
	switch {
	case l.stage == ended || e.outcome.Answer != nil:
	case a.datagram == nil:
		e.drop(l, now)
	case !ok || m.ID != l.id:
	case m.Kind == Retry:
		l.retry(m.Cookie, now)
	case m.Kind == Key && l.stage == greeting:
		e.takeKey(l, m, now)
	case m.Kind == Busy && l.stage == greeting:
		e.takeRefusal(l, &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: busy}, now)
	case m.Kind == Stale && l.stage == asking:
		e.drop(l, now)
	case m.Kind == Answer && l.stage != greeting:
		e.takeAnswer(l, m, now)
	}
}

func (e *errand) takeKey(l *leg, m Message, now time.Time) {
	part, err := ParsePart(m.Body)
	if err != nil {
		return
	}
	whole := l.pieces.Add(part)
	if whole == nil {
		return
	}
	gateway := e.gateways[l.gateway]
	a, err := e.Trust.Verify(whole, gateway.Name, now)
	if err != nil {
		e.drop(l, now)
		return
	}
	key := &keptKey{a.Key, a.Time, now, now.Sub(l.sentAt)}
	e.kept.Store(gateway, key)
	e.ask(l, key, m.Cookie, now)
}

func (e *errand) takeAnswer(l *leg, m Message, now time.Time) {
	part, err := l.key.Open(m)
	if err != nil {
		return
	}
	e.relyOn(l)
	e.outcome.From, e.unheard = l.gateway, 0
	if part.Count == 0 {
		e.takeNotice(l, part.Piece, now)
		return
	}
	whole := l.pieces.Add(part)
	if whole == nil {
		l.repeatAt = now.Add(partGap)
		return
	}
	answer := new(pb.StreamAnswer)
	e.outcome.Err = answer.UnmarshalVTUnsafe(whole)
	switch {
	case e.outcome.Err != nil:
	case answer.Outcome == pb.Outcome_OUTCOME_REFUSED:
		e.sealed--
		e.takeRefusal(l, answer, now)
	default:
		e.outcome.Answer = answer
	}
}

// takeRefusal asks once more each gateway that has a request and has not answered.
// One that was only slow then refuses too, and the spend need not be unknown.
func (e *errand) takeRefusal(l *leg, refusal *pb.StreamAnswer, now time.Time) {
	l.end()
	e.refusal, e.refusedBy = refusal, l.gateway
	for _, other := range e.legs {
		if other.stage == listening {
			e.relyOn(other)
			other.send(now)
		}
	}
	e.replace(now)
}

func (e *errand) takeNotice(l *leg, piece []byte, now time.Time) {
	notice, err := ParseNotice(piece)
	if err != nil {
		e.outcome.Err = err
		return
	}
	if e.outcome.Accepted == nil {
		e.outcome.Accepted = notice.Accepted
	}
	if l.pieces == nil { // or it has been overtaken by the answer
		l.repeatAt = now.Add(min(max(notice.Expect, l.patience()), MaxExpect))
	}
}
