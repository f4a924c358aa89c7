package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/sys/cork"
)

const (
	idleTimeout = 10 * time.Second // short, since an idle connection is pinged too
	// A connection that has said nothing for probeAfter is pinged, and dropped if
	// it then says nothing for pingTimeout.
	pingTimeout = 2*time.Second - probeAfter
)

var errOnlyHTTP1 = errors.New("the server does not speak HTTP/2")

// transport carries calls to one gateway.
type transport struct {
	// http2 dials one connection at a time. Otherwise each call that found no
	// connection would shake hands for itself, a thousand at once in a failover.
	http2 *http.Transport
	// pulse's probes are the pings that http2 sends by itself.
	pulse *pulse
	// http1 takes over behind a proxy that speaks nothing else. It has no pings,
	// so its silence shows nothing.
	http1     *http.Transport
	onlyHTTP1 atomic.Bool
}

func (s *shared) newTransport(secure bool) *transport {
	t := &transport{http1: s.newHTTP(), http2: s.newHTTP(), pulse: newPulse(func() {}, new(caution))}
	t.http1.Protocols.SetHTTP1(true)
	t.http2.Protocols.SetHTTP1(secure) // offered only to learn that it is all there is
	t.http2.Protocols.SetHTTP2(secure)
	t.http2.Protocols.SetUnencryptedHTTP2(!secure)
	t.http2.MaxConnsPerHost = 1
	t.http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: probeAfter, PingTimeout: pingTimeout}
	t.http2.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			t.onlyHTTP1.Store(true)
			return errOnlyHTTP1
		}
		return nil
	}
	t.http2.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if t.onlyHTTP1.Load() {
			return nil, errOnlyHTTP1
		}
		conn, err := s.options.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		t.pulse.greeted(time.Now())
		corked := cork.New(conn)
		corked.Cork()
		return heardConn{corked, t.pulse.hear}, nil
	}
	return t
}

func (s *shared) newHTTP() *http.Transport {
	return &http.Transport{
		Protocols:           new(http.Protocols),
		DialContext:         s.options.Dial,
		TLSClientConfig:     s.tls.Clone(),
		TLSHandshakeTimeout: 2 * dialTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
}

func (t *transport) roundTrip(r *http.Request) (*http.Response, error) {
	if t.onlyHTTP1.Load() {
		return t.http1.RoundTrip(r)
	}
	response, err := t.http2.RoundTrip(r)
	if !errors.Is(err, errOnlyHTTP1) || r.GetBody == nil {
		return response, err
	}
	again := r.Clone(r.Context())
	if again.Body, err = r.GetBody(); err != nil {
		return nil, err
	}
	return t.http1.RoundTrip(again)
}

func (t *transport) closeIdle() {
	t.http2.CloseIdleConnections()
	t.http1.CloseIdleConnections()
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

func heardDial(dial dialFunc, hear func()) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{conn, hear}, nil
	}
}
