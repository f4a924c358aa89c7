package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/test/bubble"
)

// The proxy gives the first spend to a frozen gateway, and every other request to a sound one.
func TestACallBehindAProxyLeavesAFrozenGateway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Every(time.Second, w.Certify)
		sound, err := url.Parse(w.Public().Gateways[1])
		w.must(err)
		forward, transport := httputil.NewSingleHostReverseProxy(sound), &http.Transport{DialContext: w.Dial}
		forward.Transport = transport
		defer transport.CloseIdleConnections()
		var held atomic.Bool
		proxy := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/Spend") && !held.Swap(true) {
				<-t.Context().Done()
				return
			}
			forward.ServeHTTP(out, r)
		})}
		proxy.Protocols.SetHTTP1(true)
		proxy.Protocols.SetUnencryptedHTTP2(true)
		listener := gatewaytest.NewListener("127.0.0.1")
		go func() { _ = proxy.Serve(listener) }() // until it is closed
		defer proxy.Close()

		dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.Dial(ctx, "127.0.0.1") }
		c, began := w.startWallet(client.Options{Gateways: w.Public().Gateways[1:], Dial: dial}, false), time.Now()
		if r := c.spend(w.Spend("voucher", "bob")); r.Outcome != client.Certified || time.Since(began) > 10*time.Second {
			t.Errorf("the spend ended %v after %v of its 15 s", r.Outcome, time.Since(began))
		}
	})
}
