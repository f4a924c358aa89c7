//go:debug x509usefallbackroots=1

package carrier

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
)

// trustOnce guards the system's roots, which can be set only once. Every test server has the same certificate.
var trustOnce sync.Once

func TestAProxyIsCheckedAgainstTheSystemsRootsToo(t *testing.T) {
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
	defer proxy.Close()
	trustOnce.Do(func() {
		system := x509.NewCertPool()
		system.AddCert(proxy.Certificate())
		x509.SetFallbackRoots(system)
	})
	c := Config{
		Dial:  new(net.Dialer).DialContext,
		Proxy: http.ProxyURL(&url.URL{Scheme: "https", Host: proxy.Listener.Addr().String()}),
		TLS:   &tls.Config{RootCAs: x509.NewCertPool()},
	}
	const gateway = "https://gateway.test"
	reached := func(way string, err error) {
		if !NeverSent(err) || !strings.Contains(err.Error(), "answers 418") {
			t.Errorf("%s: %v", way, err)
		}
	}
	_, err := c.DialWebSocket(t.Context(), gateway, nil, func() {})
	reached("a stream", err)
	for _, onlyHTTP1 := range []bool{false, true} {
		transport := c.NewTransport(gateway)
		transport.onlyHTTP1.Store(onlyHTTP1)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway, nil)
		_, err := transport.RoundTrip(request) //nolint:bodyclose // there is no response
		reached(fmt.Sprint("a call with only HTTP/1 ", onlyHTTP1), err)
	}

	c.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, proxy.Listener.Addr().String())
	}
	c.Proxy = http.ProxyURL(&url.URL{Scheme: "https", Host: "impostor.test"})
	if _, err := c.DialWebSocket(t.Context(), gateway, nil, func() {}); !errors.As(err, new(x509.HostnameError)) {
		t.Errorf("a proxy with another's certificate: %v", err)
	}
}

func TestAnEndlessHeaderIsNotReadWhole(t *testing.T) {
	const offered = 16 * maxHandshakeBytes
	for name, first := range map[string]string{"the proxy's": "", "the gateway's": "HTTP/1.1 200 OK\r\n\r\n"} {
		taken := make(chan int, 1)
		err := throughProxy(t, "http", func(in *bufio.Reader, out net.Conn) {
			_, _ = http.ReadRequest(in)
			if first != "" {
				_, _ = io.WriteString(out, first)
				_, _ = http.ReadRequest(in)
			}
			n, _ := io.WriteString(out, "HTTP/1.1 101 Switching Protocols\r\nLong: "+strings.Repeat("a", offered))
			taken <- n
		})
		if n := <-taken; err == nil || n > 2*maxHandshakeBytes {
			t.Errorf("%s: read %d bytes, and got %v", name, n, err)
		}
	}
}
