package client_test

import (
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// spendAtOnce wants many spends, made together, certified by the same round.
func (w *world) spendAtOnce(name string, count int) {
	time.AfterFunc(3*time.Second, w.Certify)
	var calls sync.WaitGroup
	for i := range count {
		calls.Go(func() {
			if r := w.spend(w.Spend([]any{name, i}, "bob")); r.Outcome != client.Certified {
				w.t.Errorf("%s: spend %d is %v: %s", name, i, r.Outcome, r.Reason)
			}
		})
	}
	calls.Wait()
}

// behindProxy puts the client behind a TLS proxy, and returns the counts of its connections and calls.
func (w *world) behindProxy(http2 bool) (dials, calls *atomic.Int32) {
	dials, calls = new(atomic.Int32), new(atomic.Int32)
	target, _ := url.Parse(w.Public().Gateways[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DialContext: w.Dial}
	listener := gatewaytest.NewListener("127.0.0.1")
	count := func(to http.ResponseWriter, r *http.Request) { calls.Add(1); proxy.ServeHTTP(to, r) }
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(count)}, EnableHTTP2: http2}
	server.StartTLS()
	w.t.Cleanup(func() { listener.Break(); server.Close() })
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	w.client, _ = client.New(w.Public(), client.Options{
		Gateways: []string{server.URL, server.URL}, RootCAs: roots,
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials.Add(1)
			far, err := listener.Dial(ctx, "127.0.0.1")
			return w.wires[0].connect(w.t.Context(), far), err
		},
	})
	return dials, calls
}

func TestCallsShareOneHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.wires[0].delay.Store(int64(10 * time.Millisecond))
		dials, calls := w.behindProxy(true)
		w.spendAtOnce("burst", 50)
		if dials.Load() != 1 || calls.Load() != 50 {
			t.Fatalf("%d connections and %d calls", dials.Load(), calls.Load())
		}
	})
}

func TestCallsBehindAnHTTP1ProxyRunTogetherAndOnlyOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		_, calls := w.behindProxy(false)
		w.spendAtOnce("first", 20)
		w.spendAtOnce("second", 20)
		if calls.Load() != 40 {
			t.Fatalf("40 spends took %d calls", calls.Load())
		}
	})
}

func TestCallsPassAPlainProxyThatSpeaksOnlyHTTP1(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		target, _ := url.Parse(w.Public().Gateways[0])
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{DialContext: w.Dial}
		listener := gatewaytest.NewListener("127.0.0.1")
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: proxy}}
		server.Start()
		t.Cleanup(func() { listener.Break(); server.Close() })
		w.client, _ = client.New(w.Public(), client.Options{
			Gateways: []string{server.URL}, NewSpends: true,
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				far, err := listener.Dial(ctx, "127.0.0.1")
				return w.wires[0].connect(t.Context(), far), err
			},
		})
		w.refuse(wire.Overloaded) // which stands only if the first try is known not to have been read
		w.want(w.spend(w.Spend("first", "bob")), client.Refused, client.Overloaded)
		w.refuse(0)
		w.spendAtOnce("rest", 20)
	})
}

// overSlowLink returns a wallet that receives so many bytes a second.
func (w *world) overSlowLink(bytes int) wallet {
	w.t.Cleanup(func() { time.Sleep(time.Second) }) // until the last read has ended
	return w.startWallet(client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, address)
		return trickle{conn, time.Second / time.Duration(bytes)}, err
	}}, false)
}

type trickle struct {
	net.Conn
	perByte time.Duration
}

func (c trickle) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 100)])
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

func TestAnAnswerThatIsStillArrivingIsNotHungUpOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		w.Every(time.Second, w.Certify)
		c := w.overSlowLink(2000)
		ids := make([]proof.Hash, proof.MaxBundleStates)
		for i := range ids {
			ids[i][0] = byte(4 * i)
		}
		time.Sleep(2 * time.Second)
		began := time.Now()
		if _, _, err := c.Prove(t.Context(), ids, 0); err != nil || time.Since(began) < 3*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
