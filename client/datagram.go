package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
)

// CallCarrier is what carries a single spend or lookup.
type CallCarrier uint8

// The carriers of single calls.
const (
	// Auto sends a sealed datagram, and uses HTTPS if datagrams do not get through.
	// It also uses HTTPS for a call made while another is waiting, since many calls
	// are cheaper on one connection, and if Options.Dial or a proxy is set.
	Auto CallCarrier = iota
	Datagrams
	HTTPS
)

// datagramsRest is how long a client keeps to HTTPS once datagrams have failed it.
const datagramsRest = 5 * time.Minute

// datagramGateway returns where the gateway with this checked URL takes datagrams.
func datagramGateway(address string) datagram.Gateway {
	u, _ := url.Parse(address)
	name, port := u.Hostname(), "443"
	if u.Scheme == "http" {
		name, port = "", "80"
	}
	if u.Port() != "" {
		port = u.Port()
	}
	return datagram.Gateway{Address: net.JoinHostPort(u.Hostname(), port), Name: name}
}

// settleCalls fills in how single calls travel. Datagrams must not go round a tunnel or a proxy.
func (o *Options) settleCalls() {
	if o.Calls == Auto && o.DialDatagram == nil {
		tunnelled := o.Dial != nil || behindProxy(o.Gateways)
		if tunnelled {
			o.Calls = HTTPS
		}
	}
	if o.DialDatagram == nil {
		o.DialDatagram = datagram.DialUDP
	}
}

func behindProxy(gateways []string) bool {
	for _, address := range gateways {
		u, _ := url.Parse(address)
		if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: u}); proxy != nil || err != nil {
			return true
		}
	}
	return false
}

// startsByDatagram chooses the carrier of a call that has just been counted among those waiting.
func (c *Client) startsByDatagram(waiting int32) bool {
	if c.options.Calls != Auto {
		return c.options.Calls == Datagrams
	}
	failedAt := c.datagramsFailedAt.Load()
	return waiting == 1 && (failedAt == nil || time.Since(*failedAt) > datagramsRest)
}

// oneTry makes one try, by datagram for as long as those serve, and otherwise over HTTPS.
// It returns the turn at which it did, which is a later one if another gateway connected first.
func (c *Client) oneTry(ctx context.Context, call *singleCall, turn uint32, result *Result) (verdict, uint32) {
	if call.byDatagram {
		v, served := c.hedgedDatagrams(ctx, call, turn, result)
		if served || c.options.Calls == Datagrams {
			return v, turn
		}
		call.byDatagram = false
		c.datagramsFailedAt.Store(new(time.Now()))
	}
	c.connectDevice()
	reached, err := c.reach(ctx, &call.request, turn)
	if reached != turn {
		c.move(turn, reached)
	}
	if err != nil {
		return c.failedToConnect(&call.request, c.gateway(reached), err, result), reached
	}
	return c.hedgedTry(ctx, &call.request, reached, call.send, result), reached
}

// hedgedDatagrams is hedgedTry by datagram. The phone deals with silence by itself,
// which leaves a gateway that still answers but is overdue.
func (c *Client) hedgedDatagrams(ctx context.Context, call *singleCall, turn uint32, result *Result) (_ verdict, served bool) {
	r := &call.request
	ctx, cancel := context.WithTimeout(ctx, c.patience(r))
	defer cancel()
	if len(c.gateways) == 1 {
		return c.tryDatagrams(ctx, r, call.returnAccepted, turn, result)
	}
	h := c.newHedge(ctx, cancel, r, turn, func(a *attempt) verdict {
		v, _ := c.tryDatagrams(ctx, &a.request, call.returnAccepted, a.turn, &a.result)
		return v
	})
	roundTrip := c.phone.RoundTrip(c.datagramGateways[c.order[int(turn)%len(c.order)]])
	overdue := time.AfterFunc(c.overdueAfter(r, roundTrip), h.onOverdue)
	v, served := c.tryDatagrams(ctx, r, call.returnAccepted, turn, result)
	overdue.Stop()
	v = h.settle(r, v, result)
	return v, served || v != retry
}

// tryDatagrams starts at the gateway whose turn it is, and goes on to others if that is silent.
func (c *Client) tryDatagrams(ctx context.Context, r *request, returnAccepted bool, turn uint32, result *Result) (_ verdict, served bool) {
	asked := &pb.StreamRequest{StateId: r.id[:], MinRound: r.minRound}
	if !r.lookup {
		asked = &pb.StreamRequest{Spend: r.spend.Append(nil)}
	}
	gateways := make([]datagram.Gateway, len(c.gateways))
	for i := range gateways {
		gateways[i] = c.datagramGateways[c.order[(int(turn)+i)%len(c.order)]]
	}
	outcome := c.phone.Ask(ctx, gateways, asked, returnAccepted)

	r.noteAcceptance(outcome.Accepted)
	switch {
	case outcome.Err == nil:
		r.maybeLogged = r.maybeLogged || outcome.Unanswered
	case outcome.Unanswered:
		r.lost(fmt.Errorf("no answer by datagram: %w", outcome.Err))
	default:
		r.unsent(outcome.Err)
	}
	if outcome.Err != nil {
		return retry, errors.Is(outcome.Err, ctx.Err())
	}
	from := turn + uint32(outcome.From)
	if from != turn {
		c.move(turn, from)
	}
	var evidence *round
	if len(outcome.Answer.Checkpoint) > 0 {
		var err error
		evidence, err = c.verifyRound(ctx, c.gateway(from), outcome.Answer.Checkpoint)
		if err != nil {
			r.lost(err)
			return retry, true
		}
	}
	return c.judge(r, c.gateway(from), outcome.Answer, evidence, result), true
}
