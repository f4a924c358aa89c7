// Package carrier moves bytes to and from gateways. It never retries a request.
//
//	transport.go, connect.go  HTTP for single calls
//	stream.go                 WebSocket and gRPC for streams
//	addresses.go              sockets to a gateway that has several addresses
//	pulse.go, caution.go      whether a connection has fallen silent
package carrier

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// DialTimeout bounds the opening of one connection.
const DialTimeout = 3 * time.Second

// Config is how sockets are opened.
type Config struct {
	Dial         func(ctx context.Context, network, address string) (net.Conn, error)
	DialDatagram func(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error)
	Proxy        func(*http.Request) (*url.URL, error) // nil if none may be used
	TLS          *tls.Config
}

// BehindProxy reports whether the environment names a proxy for the gateway with this URL.
func BehindProxy(gateway string) bool {
	u, _ := url.Parse(gateway) // it has been checked
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: u})
	return proxy != nil || err != nil
}
