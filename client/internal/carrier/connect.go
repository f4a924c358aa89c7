package carrier

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"
)

// Connected reports whether a request can be sent without waiting for a handshake first.
// Plain HTTP is only on loopback, and behind an HTTP/1 proxy each call connects for itself.
func (t *Transport) Connected() bool {
	return !strings.HasPrefix(t.url, "https:") || t.onlyHTTP1.Load() || t.pulse.heardLately()
}

// RoundTripTime is the distance to the gateway, or zero if it is not known.
func (t *Transport) RoundTripTime() time.Duration { return t.pulse.RoundTrip() }

// Watch calls silent if the gateway falls silent before stop is called.
func (t *Transport) Watch(silent func()) (stop func()) {
	t.pulse.Begin()
	disarm := context.AfterFunc(t.pulse.Silent(), func() {
		if !t.onlyHTTP1.Load() {
			silent()
		}
	})
	return func() {
		disarm()
		t.pulse.End()
	}
}

// Connect waits for a connection, and leaves it for the next call. The HTTP library
// connects only for a request, so this makes one and cancels it before it is written.
func (t *Transport) Connect(ctx context.Context) error {
	asking, cancel := context.WithCancelCause(context.WithValue(ctx, wantedKey{}, ctx))
	defer cancel(nil)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel(errConnected) }}
	ping, err := http.NewRequestWithContext(httptrace.WithClientTrace(asking, trace), http.MethodGet, t.url+"/ping", nil)
	if err != nil {
		return err
	}
	response, err := t.http2.RoundTrip(ping)
	switch {
	case err == nil:
		return response.Body.Close()
	case errors.Is(context.Cause(asking), errConnected), errors.Is(err, errOnlyHTTP1):
		return nil
	case NeverSent(err):
		return err
	}
	return &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

// wantedKey finds the context of the Connect that began a dial. The HTTP library hides its
// end, and would finish a handshake that nobody waits for, on a link that may be full.
type wantedKey struct{}

var errConnected = errors.New("connected")

// NeverSent reports whether err shows that no byte of a request left this machine.
func NeverSent(err error) bool {
	var op *net.OpError
	return errors.As(err, &op) && (op.Op == "dial" || op.Op == "proxyconnect")
}
