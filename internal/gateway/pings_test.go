package gateway_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// pingers each return a function that pings over a connection, and reports whether that was answered.
var pingers = map[string]func(net.Conn) func() bool{
	"GET /ping": func(conn net.Conn) func() bool {
		replies := bufio.NewReader(conn)
		return func() bool {
			_, _ = io.WriteString(conn, "GET /ping HTTP/1.1\r\nHost: x\r\n\r\n") // a failure shows in the reply
			reply, err := http.ReadResponse(replies, nil)
			return err == nil && reply.Body.Close() == nil
		}
	},
	"HTTP/2's own": func(conn net.Conn) func() bool { return pingAfterCall(conn, "GET", "/ping") },
}

// pingAfterCall makes one call over HTTP/2, which stays open unless it is a GET.
func pingAfterCall(conn net.Conn, method, path string) func() bool {
	frames, acks := http2.NewFramer(conn, conn), make(chan bool, 1)
	go func() {
		defer close(acks)
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
				acks <- true
			}
		}
	}()
	_, _ = io.WriteString(conn, http2.ClientPreface) // as above
	_ = frames.WriteSettings()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", method}, {":scheme", "http"}, {":path", path}, {"content-type", "application/connect+proto"}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndStream: method == "GET", EndHeaders: true})
	return func() bool { return frames.WritePing(false, [8]byte{}) == nil && <-acks }
}

func TestOnlyAFloodOfPingsIsHungUpOn(t *testing.T) {
	const pings = 5000
	for name, pinger := range pingers {
		for _, c := range []struct {
			gap     time.Duration
			proxies []netip.Prefix
			hungUp  bool
		}{{0, nil, true}, {11 * time.Millisecond, nil, false}, {0, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, false}} {
			synctest.Test(t, func(t *testing.T) {
				n := gatewaytest.New(t, 1, 1)
				n.Start(0, gateway.Config{TokensFile: t.TempDir() + "/none", TrustedProxies: c.proxies})
				conn, err := n.Dial(t.Context(), "tcp", "127.0.0.1:7400")
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				ping, answered := pinger(conn), 0
				for answered < pings && ping() {
					answered++
					time.Sleep(c.gap)
				}
				if answered < 1000 || answered < pings != c.hungUp {
					t.Errorf("%s, %+v: %d were answered", name, c, answered)
				}
			})
		}
	}
}

func TestAFloodOfPingsBesideAnOpenCallIsHungUpOn(t *testing.T) {
	overEitherHTTP2(t, func(t *testing.T, conn net.Conn) {
		ping := pingAfterCall(conn, "POST", "/keelstone.v1.Gateway/Exchange")
		for range 5000 {
			if !ping() {
				return
			}
		}
		t.Error("all were answered")
	})
}

func TestAFloodOfOtherFramesIsHungUpOn(t *testing.T) {
	for name, write := range map[string]func(*http2.Framer) error{
		"settings":        func(f *http2.Framer) error { return f.WriteSettings() },
		"window updates":  func(f *http2.Framer) error { return f.WriteWindowUpdate(0, 1) },
		"empty data":      func(f *http2.Framer) error { return f.WriteData(1, false, nil) },
		"padding":         func(f *http2.Framer) error { return f.WriteDataPadded(1, false, nil, []byte{0}) },
		"an unknown type": func(f *http2.Framer) error { return f.WriteRawFrame(0xf0, 0, 0, []byte("junk")) },
	} {
		overEitherHTTP2(t, func(t *testing.T, conn net.Conn) {
			ping, frames := pingAfterCall(conn, "POST", "/keelstone.v1.Gateway/Exchange"), http2.NewFramer(conn, nil)
			for _, count := range []int{1000, 4000} {
				for i := 0; i < count && write(frames) == nil; {
					i++
				}
				if answered := ping(); answered != (count == 1000) {
					t.Errorf("%s: after %d more, a ping is answered: %v", name, count, answered)
				}
			}
		})
	}
}

// gRPC clients send these to size their windows.
func TestPingsThatFollowAnswersAreNoFlood(t *testing.T) {
	overEitherHTTP2(t, func(t *testing.T, conn net.Conn) {
		client, err := new(http2.Transport).NewClientConn(conn) //nolint:staticcheck // net/http cannot ping
		for i := 0; i < 3500 && err == nil; i++ {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, base+"GetHandovers", strings.NewReader("{}"))
			request.Header.Set("Content-Type", "application/json")
			var answer *http.Response
			if answer, err = client.RoundTrip(request); err == nil {
				err = errors.Join(answer.Body.Close(), client.Ping(t.Context()))
			}
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// overEitherHTTP2 runs a test on a new connection to an open gateway, without TLS and then with it.
func overEitherHTTP2(t *testing.T, test func(*testing.T, net.Conn)) {
	for _, secure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := gatewaytest.New(t, 1, 1)
			config, roots := secured(t)
			if !secure {
				config = gateway.Config{}
			}
			n.Start(0, config)
			conn, err := n.Dial(t.Context(), "tcp", "127.0.0.1:7400")
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if secure {
				conn = tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", NextProtos: []string{"h2"}})
			}
			test(t, conn)
		})
	}
}
