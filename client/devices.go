package client

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/proof"
)

// Devices makes each call as a new phone would, for load tests: with no
// connection, TLS session or gateway key from any earlier call. They share only
// what a gateway cannot see, which is the rounds and signatures already verified.
//
// A gateway on loopback is called over TLS even if its URL says http.
type Devices struct {
	common  *Client // its connections fetch changes of committee
	options DeviceOptions
}

// DeviceOptions replace the client's Options of the same names, where they are set.
type DeviceOptions struct {
	Calls CallCarrier
	Dial  func(ctx context.Context, network, address string) (net.Conn, error)
	// DialDatagram may return a socket with a method CatchUp(), which delivers all that
	// has come. A device calls that before it takes a gateway to be silent.
	DialDatagram func(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error)
	// MayConnect, if set, is asked before each try by HTTPS, with the call's context.
	// If it says no, the try repeats a Hello, and a second later fails as one that could not connect.
	MayConnect func(ctx context.Context) bool
	// KeepsKeys gives each device the gateways' keys that the others have fetched, as if it had paid earlier that day.
	KeepsKeys bool
	// Seal, if set, stands in for the HPKE library: it seals one message, and exports 16 bytes.
	Seal func(to [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error)
}

// Devices returns a crowd of phones for the client's network.
func (c *Client) Devices(o DeviceOptions) *Devices {
	s := &shared{network: c.network, options: c.options, paths: c.paths, born: c.born, rounds: c.rounds, record: c.record, trust: c.trust, datagramGateways: c.datagramGateways}
	s.token.Store(c.token.Load())
	s.options.Calls = o.Calls
	if o.Dial != nil {
		s.paths.Dial, s.paths.Proxy = o.Dial, nil
	}
	if o.DialDatagram != nil {
		s.paths.DialDatagram = o.DialDatagram
	}
	s.paths.TLS = c.paths.TLS.Clone()
	s.paths.TLS.ClientSessionCache = nil
	// Plain HTTP is allowed only on loopback, where a gateway makes up its own certificate.
	s.paths.TLS.InsecureSkipVerify = !slices.ContainsFunc(s.options.Gateways, func(url string) bool { return strings.HasPrefix(url, "https:") })
	return &Devices{s.newClient(), o}
}

// newDevice borrows the common connections until it needs its own, which most never do.
func (d *Devices) newDevice(token string) *Client {
	c := d.common.clientOf(d.common.gateways)
	c.crowd, c.borrowing = d, true
	if token != "" {
		c.callToken = func() string { return token }
	}
	if d.options.KeepsKeys {
		c.keys = d.common.keys
	}
	if d.options.Seal != nil {
		c.seal = d.options.Seal
	}
	return c
}

// connectDevice gives a device its own connection to a gateway. It does nothing for any other client.
func (c *Client) connectDevice(turn int) {
	i := c.route.order[turn%len(c.gateways)]
	if c.crowd == nil || c.gateways[i] != c.crowd.common.gateways[i] {
		return
	}
	if c.borrowing {
		c.borrowing, c.gateways = false, slices.Clone(c.gateways)
	}
	url := c.gateways[i].url
	if c.paths.TLS.InsecureSkipVerify {
		url = strings.Replace(url, "http:", "https:", 1)
	}
	c.gateways[i] = c.newGateway(url)
	c.gateways[i].token = c.callToken
}

func (c *Client) mayConnect(ctx context.Context) bool {
	return c.crowd == nil || c.crowd.options.MayConnect == nil || c.crowd.options.MayConnect(ctx)
}

var errForbidden = errors.New("the load test has no room for another connection")

// forbiddenTry stands in for a try that MayConnect did not allow.
type forbiddenTry struct {
	call  *call
	index int // of the client's gateways
}

// open says Hello again in place of the handshake. A real device would have got through
// by HTTPS, so it has no rule of its own for Hellos that were lost before it turned.
func (t *forbiddenTry) open(context.Context) {
	for _, other := range t.call.tries {
		if d, ok := other.(*datagramTry); ok && d.index == t.index && !d.sealed {
			d.repeat()
			break
		}
	}
	// It fails no sooner than a lost SYN would be sent again, or the device would send more than a real one.
	post := t.call.mailbox()
	time.AfterFunc(time.Second, func() {
		post(func() {
			if t.call.isOpen(t) {
				t.call.step(t, t.call.unsent(errForbidden))
			}
		})
	})
}

func (*forbiddenTry) send(context.Context) {}
func (*forbiddenTry) repeat()              {}
func (*forbiddenTry) close()               {}

// catchUp fetches what lies unread in sockets that the call shares with other devices.
func (c *call) catchUp() {
	for _, t := range c.tries {
		if t, ok := t.(*datagramTry); ok {
			if socket, ok := t.socket.(interface{ CatchUp() }); ok {
				socket.CatchUp()
			}
		}
	}
}

func (c *Client) closeDevice() {
	for i, g := range c.gateways {
		if g != c.crowd.common.gateways[i] {
			g.transport.CloseIdle()
		}
	}
}

// SpendSigned is Client.SpendSigned from a new device. An empty token stands for the client's.
func (d *Devices) SpendSigned(ctx context.Context, token string, spend proof.SignedSpend) (Result, error) {
	c := d.newDevice(token)
	defer c.closeDevice()
	return c.SpendSigned(ctx, spend)
}

// SpendInTurn does as an app should in a sale: Client.AwaitTurn and then SpendSigned, again while that has the Refusal
// Overloaded or Unreachable and patience lasts. It calls onTurn, if set, before each spend. If no turn ever comes, the spend is Refused, as no client has been given it.
func (d *Devices) SpendInTurn(ctx context.Context, token string, spend proof.SignedSpend, patience time.Duration, onTurn func()) (Result, error) {
	c := d.newDevice(token)
	defer c.closeDevice()
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for soFar := Refused; ; {
		if err := c.AwaitTurn(waiting); err != nil {
			return Result{Outcome: soFar, Refusal: Overloaded, StateID: spend.StateID(), Reason: err.Error()}, nil //nolint:nilerr // a refusal is an outcome
		}
		if onTurn != nil {
			onTurn()
		}
		result, err := c.SpendSigned(ctx, spend)
		if err != nil || result.Refusal != Overloaded && result.Refusal != Unreachable || !pause(waiting, time.Second) {
			return result, err
		}
		if result.Outcome == Unknown {
			soFar = Unknown
		}
	}
}

// Lookup is Client.Lookup from a new device.
func (d *Devices) Lookup(ctx context.Context, token string, id proof.Hash, minRound uint64) (Result, error) {
	c := d.newDevice(token)
	defer c.closeDevice()
	return c.Lookup(ctx, id, minRound)
}

// WrongAnswers counts the answers to the devices that failed verification.
func (d *Devices) WrongAnswers() uint64 { return d.common.WrongAnswers() }

// Close drops the connections that the devices share.
func (d *Devices) Close() { d.common.Close() }
