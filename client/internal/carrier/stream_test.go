package carrier

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// throughProxy dials a stream through a proxy of this scheme, which serve plays.
func throughProxy(t *testing.T, scheme string, serve func(*bufio.Reader, net.Conn)) error {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		serve(bufio.NewReader(far), far)
	}()
	c := Config{
		Dial:  func(context.Context, string, string) (net.Conn, error) { return near, nil },
		Proxy: http.ProxyURL(&url.URL{Scheme: scheme, Host: "proxy.test:1", User: url.UserPassword("a", "b")}),
	}
	_, err := c.DialWebSocket(t.Context(), "http://gateway.test:2", nil, func() {})
	return err
}

func TestAProxyMayRefuseAStreamWithNoReason(t *testing.T) {
	err := throughProxy(t, "http", func(in *bufio.Reader, out net.Conn) {
		if r, err := http.ReadRequest(in); err != nil || r.Host != "gateway.test:2" || r.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			t.Errorf("the proxy got %v, %v", r, err)
		}
		_, _ = io.WriteString(out, "HTTP/1.1 503\r\n\r\n")
	})
	if !NeverSent(err) || !strings.Contains(err.Error(), "503") {
		t.Fatal(err)
	}
}

func TestAStreamPassesAProxy(t *testing.T) {
	err := throughProxy(t, "http", func(in *bufio.Reader, out net.Conn) {
		for _, status := range []string{"200 OK", "401 Unauthorized"} {
			_, _ = http.ReadRequest(in)
			_, _ = io.WriteString(out, "HTTP/1.1 "+status+"\r\n\r\n")
		}
	})
	if err != ErrUnauthorized { //nolint:errorlint // it is not wrapped
		t.Fatal(err)
	}
}

func TestAStreamSpeaksToASOCKSProxy(t *testing.T) {
	for _, scheme := range []string{"socks5", "socks5h"} {
		version := make(chan byte, 1)
		err := throughProxy(t, scheme, func(in *bufio.Reader, _ net.Conn) {
			first, _ := in.ReadByte()
			version <- first
		})
		if <-version != 5 {
			t.Errorf("%s: %v", scheme, err)
		}
	}
}

func TestAStreamEndsAtAMessageOfEndlessEmptyFragments(t *testing.T) {
	const sound = 20 // messages of the largest size, which together are over the bound for one
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer conn.Close()
		for range sound {
			_ = conn.WriteMessage(websocket.BinaryMessage, make([]byte, pb.MaxStreamBytes))
		}
		// Each two zeros are an empty fragment. The last one ends the message.
		_, _ = conn.NetConn().Write(slices.Concat([]byte{websocket.BinaryMessage, 0}, make([]byte, 2<<20), []byte{0x80, 0}))
	}))
	defer server.Close()
	c := Config{Dial: new(net.Dialer).DialContext, Proxy: http.ProxyURL(nil)}
	stream, err := c.DialWebSocket(t.Context(), server.URL, nil, func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	for range sound {
		if message, err := stream.Receive(); err != nil || len(message) != pb.MaxStreamBytes {
			t.Fatalf("got %d bytes, %v", len(message), err)
		}
	}
	if _, err := stream.Receive(); err == nil {
		t.Fatal("it read them all")
	}
}

// overlaps is an interceptor that notes a CloseRequest beside a Send, which Connect forbids.
type overlaps struct {
	connect.Interceptor
	connect.StreamingClientConn
	sending, found atomic.Bool
	large          chan struct{}
}

func (o *overlaps) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		o.StreamingClientConn = next(ctx, spec)
		return o
	}
}

func (o *overlaps) Send(message any) error {
	o.sending.Store(true)
	defer o.sending.Store(false)
	if message != nil {
		close(o.large)
	}
	return o.StreamingClientConn.Send(message)
}

func (o *overlaps) CloseRequest() error {
	o.found.CompareAndSwap(false, o.sending.Load())
	return o.StreamingClientConn.CloseRequest()
}

func TestClosingAGRPCStreamEndsASendAndAReceiveThatAreBlocked(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_, _ = w.Write(make([]byte, 5)) // a heartbeat; it reads nothing
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	o := &overlaps{Interceptor: connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc { return next }), large: make(chan struct{})}
	stream, err := DialGRPC(t.Context(), server.Client(), server.URL+"/a.B/C", func() {}, connect.WithCodec(pb.Codec{}), connect.WithInterceptors(o))
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- stream.Send(make(pb.Batch, 16<<20)) }()
	go func() { _, err := stream.Receive(); ended <- err }()
	<-o.large
	stream.Close()
	if first, second := <-ended, <-ended; first == nil || second == nil || o.found.Load() {
		t.Fatalf("a blocked call did not fail, or CloseRequest ran beside Send: %v", o.found.Load())
	}
}
