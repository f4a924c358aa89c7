package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/url"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

var (
	errSocket = errors.New("the gateway takes no datagrams")
	errStale  = errors.New("the gateway says that the request or its key is too old")
)

// datagramGateway is where a gateway takes datagrams.
type datagramGateway struct {
	address string // host:port
	room    string // host:port of its waiting room, if it has another for that
	name    string // that its certificate must have; see datagram.Trust
}

// newDatagramGateway takes a URL that has been checked.
func newDatagramGateway(address, room string) datagramGateway {
	u, _ := url.Parse(address)
	name, port := u.Hostname(), "443"
	if u.Scheme == "http" {
		name, port = "", "80"
	}
	if u.Port() != "" {
		port = u.Port()
	}
	return datagramGateway{net.JoinHostPort(u.Hostname(), port), room, name}
}

// gatewayKey is a verified announcement, when it came, and how long it took.
type gatewayKey struct {
	key       [32]byte
	time      int64
	heard     time.Time
	roundTrip time.Duration
}

// stamp is the time on the gateway's clock.
func (k *gatewayKey) stamp() int64 { return k.time + time.Since(k.heard).Milliseconds() }

// datagramTry carries a call's try in sealed datagrams, over a socket of its own.
type datagramTry struct {
	call          *call
	gateway       int // by the machine's numbers
	index         int // of the client's gateways
	mayUseKeptKey bool

	id       datagram.ID
	socket   io.WriteCloser
	datagram []byte // the Hello, and later the Request
	sentAt   time.Time
	key      *gatewayKey
	cookie   datagram.Cookie
	nonce    proof.Nonce
	quiet    bool // it asks for no notice, and has had no Reminder
	sealed   bool
	opener   datagram.AnswerKey
	pieces   datagram.Pieces
}

func (t *datagramTry) open(ctx context.Context) {
	c := t.call
	_, _ = rand.Read(t.id[:]) // never fails
	arrivals := c.arrivals
	socket, err := c.client.paths.DialDatagram(ctx, c.client.datagramGateways[t.index].address, func(b []byte) {
		select {
		case arrivals <- arrival{try: t, datagram: b}:
		default: // as good as lost
		}
	})
	if err != nil {
		c.step(t, c.unsent(err))
		return
	}
	t.socket = socket
	if kept := c.client.keys[t.index].Load(); kept != nil && t.mayUseKeptKey && datagram.InDate(kept.time, time.Now()) {
		t.key = kept
		c.step(t, machine.Event{Kind: machine.Ready, RoundTrip: kept.roundTrip})
		return
	}
	hello := datagram.NewHello(t.id)
	switch {
	case slices.ContainsFunc(c.tries, awaitsKey):
		// That Key may only be late. A bare Hello draws a Retry, so it adds next to nothing to a full link.
		hello = hello[:datagram.HeaderSize]
	case c.client.trust.Roots == nil && c.client.datagramGateways[t.index].name != "": // a public authority's chain is long
		hello = append(hello, make([]byte, datagram.LongAskSize-len(hello))...)
	}
	datagram.SetCookie(hello, c.ticketFor(t.gateway))
	t.datagram = hello
	t.repeat()
}

func awaitsKey(t callTry) bool {
	d, ok := t.(*datagramTry)
	return ok && d.datagram != nil && !d.sealed
}

func (t *datagramTry) send(context.Context) {
	c := t.call
	asked := &pb.StreamRequest{StateId: c.id[:], MinRound: c.minRound}
	if t.nonce = c.client.newNonce(&c.request); !t.nonce.IsZero() {
		asked.Nonce = t.nonce[:]
	}
	if !c.looksUp() {
		asked = &pb.StreamRequest{Spend: c.spend.Append(nil)}
	}
	asked.HeldRound = c.client.toName()
	if t.quiet {
		asked.Tag = datagram.Quiet
	} else if c.untilAccepted {
		asked.Tag = datagram.Prompt
	}
	contents := datagram.Contents{Stamp: t.key.stamp(), Token: c.client.callToken(), Asked: asked, Proven: t.cookie != datagram.Cookie{}}
	sealed, opener, err := datagram.SealRequest(c.client.seal, c.client.network.ID, t.key.key, t.id, contents)
	if err != nil {
		c.step(t, c.unsent(err))
		return
	}
	datagram.SetCookie(sealed, cmp.Or(t.cookie, c.ticketFor(t.gateway)))
	t.datagram, t.opener, t.sealed, t.pieces = sealed, opener, true, nil
	t.repeat()
}

func (t *datagramTry) repeat() {
	t.sentAt = time.Now()
	_, _ = t.socket.Write(t.datagram) // one that cannot be sent is as good as lost
}

func (t *datagramTry) close() {
	if t.socket != nil {
		t.socket.Close()
	}
}

// take turns what has come into an event. Nil means that the socket has failed.
func (t *datagramTry) take(ctx context.Context, b []byte) {
	c := t.call
	m, ok := datagram.Parse(b)
	switch {
	case b == nil:
		t.drop(machine.Lost, errSocket)
	case !ok || m.ID != t.id:
	case m.Kind == datagram.Retry:
		datagram.SetCookie(t.datagram, m.Cookie)
		c.step(t, machine.Event{Kind: machine.Cookie})
	case m.Kind == datagram.Reminder && t.quiet:
		t.quiet = false
		c.step(t, machine.Event{Kind: machine.Cookie})
	case m.Kind == datagram.Key && !t.sealed:
		t.takeKey(m)
	case m.Kind == datagram.Busy && !t.sealed: // anyone on the path can send one, so it never speaks for a Request
		e := c.refused(busy(busyText))
		c.noteLine(t.gateway, m.Line())
		e.HTTPSRoom = m.Cookie[0] == datagram.TryHTTPS
		c.step(t, e)
	case m.Kind == datagram.Stale && t.sealed:
		t.drop(machine.Stale, errStale)
	case m.Kind == datagram.Answer && t.sealed:
		t.takeAnswer(ctx, m)
	default:
		t.heard()
	}
}

func (t *datagramTry) heard() { t.call.step(t, machine.Event{Kind: machine.Heard}) }

// drop ends a try that cannot lead to an answer, and forgets its gateway's key.
func (t *datagramTry) drop(kind machine.EventKind, err error) {
	c := t.call
	c.client.keys[t.index].Store(nil)
	if t.sealed {
		c.step(t, c.failed(kind, err))
	} else {
		c.step(t, c.unsent(err))
	}
}

func (t *datagramTry) takeKey(m datagram.Message) {
	c, now := t.call, time.Now()
	var whole []byte
	expect, body := datagram.CutExpect(m.Body)
	if part, err := datagram.ParsePart(body); err == nil {
		whole = t.pieces.Add(part)
	}
	if whole == nil {
		t.heard()
		return
	}
	a, err := c.client.trust.Verify(whole, c.client.datagramGateways[t.index].name, now)
	if err != nil {
		t.drop(machine.Lost, err)
		return
	}
	t.key, t.cookie = &gatewayKey{a.Key, a.Time, now, now.Sub(t.sentAt)}, m.Cookie
	c.client.keys[t.index].Store(t.key)
	e := machine.Event{Kind: machine.Key, RoundTrip: t.key.roundTrip}
	if t.quiet = expect > 0 && e.RoundTrip <= datagram.QuietRoundTrip && !c.looksUp() && !c.untilAccepted; t.quiet {
		e.Expect = expect
	}
	c.step(t, e)
}

func (t *datagramTry) takeAnswer(ctx context.Context, m datagram.Message) {
	c := t.call
	part, err := t.opener.Open(m)
	if err != nil {
		t.heard()
		return
	}
	if part.Count == 0 {
		t.takeNotice(part.Piece)
		return
	}
	whole := t.pieces.Add(part)
	if whole == nil {
		c.step(t, machine.Event{Kind: machine.Part})
		return
	}
	g := c.client.gateways[t.index]
	var evidence evidence
	a, err := datagram.ParseFinal(whole, c.client.network.ID, c.id, c.spend.Payload)
	if err == nil {
		ctx, cancel := context.WithDeadline(ctx, c.endBy) // it may have to fetch a committee or a link, and no tick comes meanwhile
		defer cancel()
		evidence, err = c.client.readEvidence(ctx, g, c.at.told(a.HeldHash), a.Checkpoint, a.Confirmation, t.nonce)
	}
	if err == nil && a.Failure.GetGatewayBusy() { // it has had no Busy to tell it of the line, and a knock costs little
		c.noteLine(t.gateway, time.Millisecond)
	}
	c.takeFinal(t, g, a, evidence, err)
}

func (t *datagramTry) takeNotice(piece []byte) {
	c := t.call
	notice, err := datagram.ParseNotice(piece)
	if err != nil {
		c.step(t, c.failed(machine.Inconclusive, err))
		return
	}
	c.noteAcceptance(notice.Accepted)
	c.step(t, machine.Event{Kind: machine.Notice, Expect: notice.Expect})
}
