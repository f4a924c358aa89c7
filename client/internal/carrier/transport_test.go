package carrier

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

func TestHTTP2PassesAnHTTPSProxyThatSpeaksOnlyHTTP1(t *testing.T) {
	gateway := httptest.NewUnstartedServer(http.NotFoundHandler())
	gateway.EnableHTTP2 = true
	gateway.StartTLS()
	defer gateway.Close()
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		far, err := new(net.Dialer).DialContext(context.Background(), "tcp", gateway.Listener.Addr().String())
		if err != nil {
			t.Error(err)
			return
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	through, _ := url.Parse(proxy.URL)
	c := Config{Dial: new(net.Dialer).DialContext, Proxy: http.ProxyURL(through), TLS: proxy.Client().Transport.(*http.Transport).TLSClientConfig}
	transport := c.NewTransport(gateway.URL)
	defer transport.CloseIdle()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.ProtoMajor != 2 {
		t.Fatal(response.Proto)
	}
}
