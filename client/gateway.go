package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
)

const (
	dialTimeout = 3 * time.Second
	// maxResponseBytes bounds a message from a gateway. An audit page is the largest.
	maxResponseBytes = 4 << 20
)

// gateway is one client's connection to one gateway.
type gateway struct {
	url       string
	token     func() string
	transport *transport
	rpc       keelstonev1connect.GatewayClient
	throttle  throttle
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
	g := &gateway{url: url, token: s.currentToken, transport: s.newTransport(url)}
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
	return g.transport.roundTrip(r)
}

func (g *gateway) authorize(h http.Header) {
	if token := g.token(); token != "" {
		h.Set("Authorization", "Bearer "+token)
	}
}

// neverSent reports whether err shows that no byte of a request left this machine.
func neverSent(err error) bool {
	var op *net.OpError
	return errors.As(err, &op) && (op.Op == "dial" || op.Op == "proxyconnect")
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
