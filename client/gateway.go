package client

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/client/internal/carrier"
)

const (
	dialTimeout = carrier.DialTimeout
	// maxResponseBytes bounds a message from a gateway. An audit page is the largest.
	maxResponseBytes = 4 << 20
)

// gateway is one client's connection to one gateway.
type gateway struct {
	url       string
	token     func() string
	transport *carrier.Transport
	rpc       keelstonev1connect.GatewayClient
	// linking is held while it is asked for a consistency proof.
	linking chan struct{}
}

func checkURL(address string) (string, error) {
	u, err := url.Parse(address)
	web := err == nil && (u.Scheme == "http" || u.Scheme == "https")
	if !web || u.Host == "" {
		return "", fmt.Errorf("gateway %q is not a URL such as https://gateway.example:7400", address)
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	if u.Scheme == "http" && u.Hostname() != "localhost" && !ip.IsLoopback() {
		return "", fmt.Errorf("gateway %q is not on loopback: use https://", address)
	}
	return strings.TrimSuffix(address, "/"), nil
}

func (s *shared) newGateway(url string) *gateway {
	g := &gateway{url: url, token: s.currentToken, transport: s.paths.NewTransport(url), linking: make(chan struct{}, 1)}
	g.rpc = keelstonev1connect.NewGatewayClient(g, url, rpcOptions)
	return g
}

// Proofs are hashes, which do not compress.
var rpcOptions = connect.WithClientOptions(
	connect.WithCodec(pb.Codec{}),
	connect.WithReadMaxBytes(maxResponseBytes),
	connect.WithAcceptCompression("gzip", nil, nil),
)

// Do sends one HTTP request. It follows no redirect.
func (g *gateway) Do(r *http.Request) (*http.Response, error) {
	g.authorize(r.Header)
	// The client hangs up when its time is out, so the gateway need not keep a timer too.
	delete(r.Header, "Connect-Timeout-Ms")
	return g.transport.RoundTrip(r)
}

func (g *gateway) authorize(h http.Header) {
	if token := g.token(); token != "" {
		h.Set("Authorization", "Bearer "+token)
	}
}

// dialStream opens a stream to g. It may call hear for a sign of life short of a whole message.
func (s *shared) dialStream(ctx context.Context, g *gateway, hear func()) (carrier.Stream, error) {
	if s.options.Carrier == GRPC {
		own := s.newGateway(g.url) // a connection of its own, as a WebSocket has
		return carrier.DialGRPC(ctx, own, g.url+keelstonev1connect.GatewayExchangeProcedure, own.transport.CloseIdle, rpcOptions)
	}
	header := http.Header{}
	g.authorize(header)
	return s.paths.DialWebSocket(ctx, g.url, header, hear)
}

// hopeless reports whether err blames the request or its token, so that trying again will not help.
func hopeless(err error) bool {
	return connect.CodeOf(err) == connect.CodeInvalidArgument || denied(err)
}

// denied reports whether err says that the token is missing, unknown, or lacks a right.
func denied(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
