package carrier

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/sys/cork"
	"keelstone.example/keelstone/internal/sys/tcpopt"
)

const (
	idleTimeout = 10 * time.Second // short, since an idle connection is pinged too
	// A connection that has said nothing for probeAfter is pinged, and dropped if
	// it then says nothing for pingTimeout.
	pingTimeout = 2*time.Second - probeAfter
	// frameTimeout is how long a ping's reply may wait behind a frame that is still arriving.
	frameTimeout = 30 * time.Second
	// maxIdleHTTP1 is how many connections are kept where each call needs its own.
	maxIdleHTTP1 = 64
)

var (
	errOnlyHTTP1 = errors.New("the server does not speak HTTP/2")
	// ErrNoHandshake is how a busy gateway turns away a new connection.
	ErrNoHandshake = errors.New("the gateway refused to shake hands, as it does when overloaded; try another, or try again shortly")
)

// Transport carries calls to one gateway.
type Transport struct {
	url string
	// http2 dials one connection at a time. Otherwise each call that found no
	// connection would shake hands for itself, a thousand at once in a failover.
	http2 *http.Transport
	// pulse's probes are the pings that http2 sends by itself.
	pulse *Pulse
	// dialled is its newest connection.
	dialled atomic.Pointer[watchedConn]
	// http1 takes over behind a proxy that speaks nothing else. It has no pings,
	// so its silence shows nothing.
	http1     *http.Transport
	onlyHTTP1 atomic.Bool
	// spokeHTTP2 is set once a connection without TLS has.
	spokeHTTP2 atomic.Bool
}

// NewTransport returns the transport to the gateway with this URL. It connects when first used.
func (c *Config) NewTransport(gateway string) *Transport {
	u, _ := url.Parse(gateway) // it has been checked
	secure := u.Scheme == "https"
	t := &Transport{url: gateway, http1: c.newHTTP(), http2: c.newHTTP(), pulse: NewPulse(func() {}, new(Caution))}
	t.http1.Protocols.SetHTTP1(true)
	t.http1.MaxIdleConnsPerHost = maxIdleHTTP1
	t.http2.Protocols.SetHTTP1(secure) // offered only to learn that it is all there is
	t.http2.Protocols.SetHTTP2(secure)
	t.http2.Protocols.SetUnencryptedHTTP2(!secure)
	t.http2.MaxConnsPerHost = 1
	t.http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: probeAfter, PingTimeout: frameTimeout}
	t.http2.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			t.onlyHTTP1.Store(true)
			return errOnlyHTTP1
		}
		t.dialled.Load().watch()
		return nil
	}
	dial, ownHandshake := c.Dial, c.Proxy == nil || !BehindProxy(gateway)
	if secure && c.Proxy != nil {
		// The library would hold such a proxy's own handshake to VerifyConnection, and to the gateways' roots.
		if proxy, _ := c.Proxy(&http.Request{URL: u}); proxy != nil && proxy.Scheme == "https" {
			t.http2.Proxy, dial, ownHandshake = nil, boundedDial(c.tunnel(proxy, c.Dial)), true
			t.http1.Proxy, t.http1.DialContext = nil, dial
		}
	}
	t.http2.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if t.onlyHTTP1.Load() {
			return nil, errOnlyHTTP1
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		tcpopt.DelayAcks(conn)
		socket := conn
		t.pulse.Greeted(time.Now())
		watched := &watchedConn{Conn: conn}
		t.dialled.Store(watched)
		conn = watched
		if !secure {
			watched.watch()
			conn = &sniffedConn{Conn: conn, transport: t}
		}
		corked := cork.New(conn)
		corked.Cork()
		return dialledConn{heardConn{corked, t.pulse.Hear}, socket}, nil
	}
	if ownHandshake {
		t.http2.DialTLSContext = t.shakeHands
	}
	return t
}

func (c *Config) newHTTP() *http.Transport {
	return &http.Transport{
		Protocols:              new(http.Protocols),
		Proxy:                  c.Proxy,
		OnProxyConnectResponse: checkTunnel,
		DialContext:            c.Dial,
		TLSClientConfig:        c.TLS.Clone(),
		TLSHandshakeTimeout:    2 * DialTimeout,
		IdleConnTimeout:        idleTimeout,
		DisableCompression:     true,
	}
}

// checkTunnel makes a proxy's refusal a failure to dial, which shows that nothing was sent.
func checkTunnel(_ context.Context, proxy *url.URL, _ *http.Request, r *http.Response) error {
	if r.StatusCode == http.StatusOK {
		return nil
	}
	return &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("the proxy %s answers %d", proxy.Host, r.StatusCode)}
}

// shakeHands does what the HTTP library would, but reports a failure as one to dial.
func (t *Transport) shakeHands(ctx context.Context, network, address string) (net.Conn, error) {
	if wanted, ok := ctx.Value(wantedKey{}).(context.Context); ok {
		ctx = wanted
	}
	conn, err := t.http2.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := t.http2.TLSClientConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	config.NextProtos = []string{"h2", "http/1.1"}
	ctx, cancel := context.WithTimeout(ctx, t.http2.TLSHandshakeTimeout)
	defer cancel()
	// The kernel would repeat an abandoned ClientHello for minutes, and a crowd of those keeps a link full.
	socket := conn.(dialledConn).socket
	tcpopt.ResetOnClose(socket, true)
	secured := tls.Client(conn, config)
	err = secured.HandshakeContext(ctx)
	if err == nil {
		tcpopt.ResetOnClose(socket, false)
		return secured, nil
	}
	conn.Close()
	// Package tls gives a received alert no type that can be named.
	var alert *net.OpError
	if errors.As(err, &alert) && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(internalErrorAlert).Error() {
		err = ErrNoHandshake
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: err}
}

const internalErrorAlert = 80

// RoundTrip sends one HTTP request.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if t.onlyHTTP1.Load() {
		return t.http1.RoundTrip(r)
	}
	// With GetBody, the library sends a request again unseen if its stream is refused. HAProxy
	// refuses the stream of a gateway that has died, which may have logged the spend.
	once := *r
	once.GetBody = nil
	response, err := t.http2.RoundTrip(&once)
	// Without TLS the library may hide the cause. A server that ever spoke HTTP/2 may have taken the request.
	neverHTTP2 := t.onlyHTTP1.Load() && !t.spokeHTTP2.Load()
	causeHidden := err != nil && r.URL.Scheme == "http" && neverHTTP2
	unread := errors.Is(err, errOnlyHTTP1) || causeHidden
	if !unread || r.GetBody == nil {
		return response, err
	}
	again := r.Clone(r.Context())
	again.Body, err = r.GetBody()
	if err != nil {
		return nil, err
	}
	return t.http1.RoundTrip(again)
}

// CloseIdle drops the connections that are not in use.
func (t *Transport) CloseIdle() {
	t.http2.CloseIdleConnections()
	t.http1.CloseIdleConnections()
}

// sniffedConn is HTTP/2 without TLS, where only the first reply shows that the
// server speaks HTTP/1. Such a server has understood no request.
type sniffedConn struct {
	net.Conn
	transport *Transport
	sniffed   bool
}

func (c *sniffedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.sniffed || n == 0 {
		return n, err
	}
	c.sniffed = true
	if b[0] == 'H' { // as the length of a first frame, that would be megabytes
		c.transport.onlyHTTP1.Store(true)
		return 0, errOnlyHTTP1
	}
	c.transport.spokeHTTP2.Store(true)
	return n, err
}

// dialledConn keeps its socket within reach.
type dialledConn struct {
	heardConn
	socket net.Conn
}

// heardConn reports everything that arrives.
type heardConn struct {
	net.Conn
	hear func()
}

func (c heardConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.hear()
	}
	return n, err
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// boundedDial limits a dial of several steps, and reports a failure of any as one to dial.
func boundedDial(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 4*DialTimeout)
		defer cancel()
		conn, err := dial(ctx, network, address)
		if err != nil && !NeverSent(err) {
			err = &net.OpError{Op: "proxyconnect", Net: network, Err: err}
		}
		return conn, err
	}
}

func heardDial(dial dialFunc, hear func()) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{conn, hear}, nil
	}
}
