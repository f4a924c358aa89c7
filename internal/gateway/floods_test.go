package gateway_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// guarded is a gateway with two tokens.
type guarded struct {
	*testing.T
	*gatewaytest.Network
	gateway     *gatewaytest.Gateway
	shop, other string
}

// withGuarded also checks that nothing stays charged once every client has gone.
func withGuarded(t *testing.T, test func(g guarded)) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		g := guarded{T: t, Network: n, shop: addToken(t, path, access.Token{Name: "shop", Streams: 1})}
		g.other = addToken(t, path, access.Token{Name: "other"})
		page := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "a short page") })
		g.gateway = n.Start(0, gateway.Config{TokensFile: path, Explorer: page})
		test(g)
		g.gateway.Listener.Break()
		time.Sleep(time.Second)
		if bytes, connections := g.gateway.Charged(); bytes != 0 || connections != 0 {
			t.Errorf("%d bytes and %d connections are still charged", bytes, connections)
		}
	})
}

// wantShopServed requires that a token holder on a new connection, from the
// flood's own address, can probe the gateway and spend.
func (g guarded) wantShopServed() {
	g.Helper()
	transport := &http.Transport{DialContext: g.Dial}
	probe, _ := http.NewRequest(http.MethodGet, "http://127.0.0.1:7400/ping", nil)
	response, err := transport.RoundTrip(probe)
	if err != nil || response.StatusCode != http.StatusNoContent {
		g.Fatalf("the shop's probe got %v, %v", response, err)
	}
	response.Body.Close()
	_, answer := post(g.T, transport, base+"Spend", g.shop, spendJSON(g.Spend("voucher", "bob"), `,"return_accepted":true`))
	if !strings.Contains(answer, "OUTCOME_ACCEPTED") {
		g.Fatalf("the shop's spend got %s", answer)
	}
}

func (g guarded) dialFrom(address string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return g.gateway.Listener.Dial(ctx, address) }
}

// hold opens a connection, sends each text, and counts it in open until the gateway closes it.
func (g guarded) hold(open *atomic.Int32, address string, texts ...string) {
	conn, err := g.gateway.Listener.Dial(g.Context(), address)
	if err != nil {
		g.Fatal(err)
	}
	open.Add(1)
	go func() {
		for _, text := range texts {
			_, _ = io.WriteString(conn, text) // the gateway may hang up first
		}
	}()
	go func() {
		defer open.Add(-1)
		for buffer := make([]byte, 64); err == nil; {
			_, err = conn.Read(buffer)
		}
	}()
}

// stall starts calls whose bodies stop after size bytes, and returns how many the gateway keeps waiting.
func (g guarded) stall(from bearer, calls, size int) int32 {
	var waiting atomic.Int32
	for range calls {
		body, writer := io.Pipe()
		g.Cleanup(func() { writer.Close() })
		request, _ := http.NewRequestWithContext(g.Context(), http.MethodPost, base+"Spend", body)
		request.Header.Set("Content-Type", "application/json")
		waiting.Add(1)
		go writer.Write([]byte(strings.Repeat(" ", size))) //nolint:errcheck // the gateway may refuse it
		go func() {
			response, err := from.Do(request)
			waiting.Add(-1)
			writer.Close()
			if err == nil {
				response.Body.Close()
			}
		}()
		time.Sleep(2 * time.Millisecond) // a refusal has come by now
	}
	time.Sleep(moment)
	return waiting.Load()
}

func TestFewLargeBodiesMayBeUnfinished(t *testing.T) {
	withGuarded(t, func(g guarded) {
		for _, token := range []string{"", g.other} {
			if held := g.stall(bearer{overHTTP2(g.Dial), token}, 200, 60_000); held == 0 || held > 16 {
				g.Errorf("the gateway holds %d bodies of 60 kB for one caller", held)
			}
		}
		g.wantShopServed()
		padded := `{"round":0` + strings.Repeat(" ", 60_000) + `}`
		if status, answer := post(g.T, &http.Transport{DialContext: g.Dial}, base+"GetRound", g.shop, padded); status != http.StatusOK {
			g.Errorf("the shop's own large call got %d %s", status, answer)
		}
	})
}

func TestUnfinishedCallsUseUpOnlyTheirCallersBudget(t *testing.T) {
	withGuarded(t, func(g guarded) {
		var held int32
		for range 3 {
			held += g.stall(bearer{overHTTP2(g.Dial), ""}, 700, 100)
		}
		if held < 700 || held > 1100 {
			g.Errorf("the gateway holds %d of 2,100 unfinished calls for one address", held)
		}
		g.wantShopServed()
	})
}

func TestManyAddressesShareOneBudget(t *testing.T) {
	withGuarded(t, func(g guarded) {
		var open atomic.Int32
		const upgrade = "GET /keelstone.v1.Gateway/Exchange HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
		for i := range 2000 {
			g.hold(&open, fmt.Sprint("198.51.100.", i%250), upgrade)
		}
		time.Sleep(time.Second)
		if held := open.Load(); held < 1000 || held > 1500 {
			g.Errorf("the gateway holds %d of 2,000 streams without a token", held)
		}
		openTerminal(g.T, g.Network, g.shop)
	})
}

func TestAnswersThatAreNotReadStayCharged(t *testing.T) {
	withGuarded(t, func(g guarded) {
		served := 0
		for range 3 {
			transport := overHTTP2(g.Dial)
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
			for range 400 {
				request, _ := http.NewRequestWithContext(g.Context(), http.MethodGet, "http://127.0.0.1:7400/", nil)
				response, err := transport.RoundTrip(request)
				if err != nil {
					break // it hung up
				}
				defer response.Body.Close()
				if response.StatusCode == http.StatusOK {
					served++
				}
			}
		}
		if served < 700 || served > 1100 {
			g.Errorf("the gateway holds %d of 1,200 unread pages for one address", served)
		}
		g.wantShopServed()
	})
}

func TestIdleSocketsDoNotLockATokenOut(t *testing.T) {
	withGuarded(t, func(g guarded) {
		term := openTerminal(g.T, g.Network, g.other)
		var flood, elsewhere atomic.Int32
		g.hold(&elsewhere, "198.51.100.1", "GET /pi")
		for range 17_000 {
			g.hold(&flood, "127.0.0.1")
		}
		synctest.Wait()
		if flood.Load() > 8192 || elsewhere.Load() != 1 {
			g.Errorf("%d sockets of the flood are open, and %d of a slow client elsewhere", flood.Load(), elsewhere.Load())
		}
		g.wantShopServed()
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(moment, outcomes{1: proved})
	})
}

func TestUnfinishedHeadersAreCharged(t *testing.T) {
	withGuarded(t, func(g guarded) {
		// Showing a token first does not make them free.
		first := "GET /ping HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + g.other + "\r\n\r\n"
		var open atomic.Int32
		for range 1200 {
			g.hold(&open, "127.0.0.1", first, "GET /ping HTTP/1.1\r\nHost: x\r\nA: "+strings.Repeat("a", 19_000))
		}
		synctest.Wait()
		// At over 1 MiB each once parsed, 384 MiB has room for no more.
		if held := open.Load(); held > 384 {
			g.Errorf("the gateway holds %d of 1,200 unfinished headers of 19 kB", held)
		}
		g.wantShopServed()
	})
}

// TLS reads a whole record, so much can arrive before the call in front of it begins.
func TestHeadersSentBehindACallAreNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		config, roots := secured(t)
		n.Start(0, config)
		const call = "GET /ping HTTP/1.1\r\nHost: x\r\nA: "
		long := strings.Repeat("a", 12_000)
		for text, wantClose := range map[string]bool{call + long + "\r\n\r\n": false, call + "a\r\n\r\n" + call + long: true} {
			socket, _ := n.Dial(t.Context(), "", "127.0.0.1:7400")
			conn := tls.Client(socket, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true})
			fmt.Fprint(conn, text)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil || response.StatusCode != http.StatusNoContent || response.Close != wantClose {
				t.Fatalf("got %v, %v; want it closed: %v", response, err, wantClose)
			}
			response.Body.Close()
		}
	})
}

func TestTooManyHeadersAreRefusedAtOnce(t *testing.T) {
	withGuarded(t, func(g guarded) {
		request := "POST /ping HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n"
		for i := range 200 {
			request += fmt.Sprintf("H%d: a\r\n", i)
		}
		conn, _ := g.dialFrom("127.0.0.1")(g.Context(), "", "")
		start := time.Now()
		fmt.Fprint(conn, request, "\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || response.StatusCode != http.StatusRequestHeaderFieldsTooLarge || time.Since(start) > time.Second {
			g.Fatalf("got %v, %v after %v", response, err, time.Since(start))
		}
		response.Body.Close()
	})
}

// fadingConn is a client that can vanish, as one does that loses its power: what
// is sent to it is taken by the network, and nothing more comes from it.
type fadingConn struct {
	net.Conn
	gone *atomic.Bool
}

func (c fadingConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil || !c.gone.Load() {
			return n, err
		}
	}
}

func TestAVanishedClientFreesItsStream(t *testing.T) {
	type dialer = func(context.Context, string, string) (net.Conn, error)
	for name, open := range map[string]func(g guarded, dial dialer){
		"websocket": func(g guarded, dial dialer) {
			conn, response, err := (&websocket.Dialer{NetDialContext: dial}).Dial(exchangeURL, http.Header{"Authorization": {"Bearer " + g.shop}})
			for err == nil {
				response.Body.Close()
				_, _, err = conn.ReadMessage()
			}
		},
		"grpc": func(g guarded, dial dialer) {
			stream, err := rpcClient(overHTTP2(dial), g.shop).Exchange(g.Context())
			if err == nil {
				defer stream.CloseRequest() //nolint:errcheck // the stream has ended
				err = stream.Send(&pb.ExchangeRequest{})
			}
			for err == nil {
				_, err = stream.Receive()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGuarded(t, func(g guarded) {
				var gone atomic.Bool
				go open(g, func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := g.Dial(ctx, network, address)
					return fadingConn{conn, &gone}, err
				})
				time.Sleep(5 * time.Minute)
				if _, err := dial(g.T, g.Network, g.shop); err == nil {
					g.Fatal("a client that is only idle lost its stream")
				}
				gone.Store(true)
				time.Sleep(16 * time.Second)
				if _, err := dial(g.T, g.Network, g.shop); err != nil {
					g.Fatal("the token is still locked out: ", err)
				}
			})
		})
	}
}

func TestAStreamFarOverItsRateIsHungUpOn(t *testing.T) {
	for name, test := range map[string]struct {
		message  []byte
		every    time.Duration
		survives bool
	}{
		"twice its rate":      {encode(lookupRequest(1, proof.Hash{})), 5 * time.Millisecond, true},
		"twenty times":        {encode(lookupRequest(1, proof.Hash{})), 500 * time.Microsecond, false},
		"the SDKs' probes":    {nil, 300 * time.Millisecond, true},
		"a flood of probes":   {nil, time.Millisecond, false},
		"only unknown fields": {[]byte{0x10, 1}, time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			withGuarded(t, func(g guarded) {
				term := openTerminal(g.T, g.Network, g.other)
				var err error
				for start := time.Now(); err == nil && time.Since(start) < 30*time.Second; time.Sleep(test.every) {
					err = term.conn.WriteMessage(websocket.BinaryMessage, test.message)
				}
				if (err == nil) != test.survives {
					g.Errorf("the last write gave %v", err)
				}
				g.wantShopServed()
			})
		})
	}
}

func TestCallsFarOverTheirRateAreHungUpOn(t *testing.T) {
	for name, throughProxy := range map[string]bool{"alone": false, "beside a token's calls": true} {
		t.Run(name, func(t *testing.T) {
			withGuarded(t, func(g guarded) {
				var dials atomic.Int32
				transport := overHTTP2(func(ctx context.Context, network, address string) (net.Conn, error) {
					dials.Add(1)
					return g.Dial(ctx, network, address)
				})
				shop, flooder := rpcClient(transport, g.shop), rpcClient(transport, "")
				if throughProxy {
					_, _ = shop.Status(g.Context(), &pb.StatusRequest{}) // the call below checks it
				}
				var unanswered atomic.Int32
				for range 60 {
					for range 50 {
						go func() {
							_, err := flooder.GetHandovers(g.Context(), &pb.GetHandoversRequest{})
							if err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
								unanswered.Add(1)
							}
						}()
					}
					time.Sleep(10 * time.Millisecond)
				}
				_, err := shop.Status(g.Context(), &pb.StatusRequest{})
				if unanswered.Load() == 0 || err != nil || (dials.Load() == 1) != throughProxy {
					g.Errorf("%d calls got no answer, on %d connections; then the shop got %v", unanswered.Load(), dials.Load(), err)
				}
			})
		})
	}
}

func TestAFloodOfMalformedSpendsIsHungUpOn(t *testing.T) {
	for _, contentType := range []string{"application/json", "application/proto"} {
		withGuarded(t, func(g guarded) {
			flooder := bearer{&http.Transport{DialContext: g.Dial}, g.other}
			for range 5000 {
				request, _ := http.NewRequest(http.MethodPost, base+"Spend", strings.NewReader("nonsense"))
				request.Header.Set("Content-Type", contentType)
				response, err := flooder.Do(request)
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body) // so that the connection is kept
				response.Body.Close()
			}
			g.Errorf("5,000 malformed spends in %s were all answered", contentType)
		})
	}
}

func TestAConnectionThatMakesNoCallIsClosed(t *testing.T) {
	withGuarded(t, func(g guarded) {
		var silent atomic.Int32
		const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		g.hold(&silent, "127.0.0.1", prefaceAndSettings)
		term := openTerminal(g.T, g.Network, g.shop)
		time.Sleep(21 * time.Second)
		if silent.Load() != 0 {
			g.Error("a connection that has made no call is still open")
		}
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(moment, outcomes{1: proved})
	})
}

// Prove makes many lookups in one call. To hang up from any goroutine but the handler's would end the process.
func TestAFloodOfProveIsHungUpOnAndTheGatewayGoesOn(t *testing.T) {
	withGuarded(t, func(g guarded) {
		request := new(pb.ProveRequest)
		for i := range proof.MaxBundleStates {
			request.StateIds = append(request.StateIds, proof.Hash{byte(i)}.String())
		}
		flooder, unanswered := rpcClient(overHTTP2(g.Dial), ""), 0
		for range 60 {
			if _, err := flooder.Prove(g.Context(), request); err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
				unanswered++
			}
		}
		response, err := rpcClient(overHTTP2(g.Dial), g.shop).Prove(g.Context(), request)
		if unanswered == 0 || len(response.GetBundle()) == 0 {
			g.Errorf("%d calls got no answer; then the shop got %v, %v", unanswered, response.GetFailure(), err)
		}
	})
}
