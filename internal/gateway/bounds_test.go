package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

func TestARequestForAStreamHasNoLongerToArriveThanAnyOther(t *testing.T) {
	const unfinished = " HTTP/1.1\r\nHost: x\r\nContent-Type: application/connect+proto\r\nContent-Length: 100\r\n"
	for name, start := range map[string]string{
		"watch":    "POST /keelstone.v1.Gateway/WatchRounds" + unfinished,
		"health":   "POST /grpc.health.v1.Health/Watch" + unfinished,
		"exchange": "POST /keelstone.v1.Gateway/Exchange" + unfinished,
		"upgrade":  "GET /keelstone.v1.Gateway/Exchange" + unfinished + "Connection: upgrade\r\nUpgrade: websocket\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			withGuarded(t, func(g guarded) {
				var open atomic.Int32
				g.hold(&open, "127.0.0.1", start+"\r\n\x00\x00")
				time.Sleep(conns.ReadTimeout + 2*time.Second)
				if open.Load() != 0 {
					g.Error("it is still held")
				}
			})
		})
	}
}

func TestTheStatusOfARequestThatCannotBeRead(t *testing.T) {
	const (
		start   = "POST /keelstone.v1.Gateway/Lookup HTTP/1.1\r\nHost: x\r\n"
		chunked = start + "Content-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"
	)
	long := strings.Repeat("a", 8<<10)
	for name, test := range map[string]struct {
		request string
		want    int
	}{
		"one header many times": {start + strings.Repeat("A: a\r\n", 101) + "\r\n", http.StatusRequestHeaderFieldsTooLarge},
		"a long extension":      {chunked + "2;" + long + "\r\n{}\r\n0\r\n\r\n", http.StatusBadRequest},
		"a long trailer":        {chunked + "2\r\n{}\r\n0\r\nA: " + long + "\r\n\r\n", http.StatusBadRequest},
		// Clients take 400 as final, and these would pass on a better link.
		"a stall":               {chunked + "2\r\n{", http.StatusGatewayTimeout},
		"a stall in plain call": {start + "Content-Type: application/proto\r\nContent-Length: 34\r\n\r\n\n", http.StatusGatewayTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			withGuarded(t, func(g guarded) {
				conn, _ := g.dialFrom("127.0.0.1")(g.Context(), "", "")
				defer conn.Close()
				go io.WriteString(conn, test.request) //nolint:errcheck // the gateway may hang up first
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					g.Fatal(err)
				}
				defer response.Body.Close()
				if response.StatusCode != test.want {
					g.Errorf("got %s", response.Status)
				}
			})
		})
	}
}

// fragments returns a WebSocket message as a client sends it, with a mask of zeros: each part in a frame, and then an empty one.
func fragments(parts [][]byte) (frames []byte) {
	for _, part := range parts {
		frames = append(append(frames, 0, 0x80|byte(len(part)), 0, 0, 0, 0), part...)
	}
	frames[0] = websocket.BinaryMessage
	return append(frames, 0x80, 0x80, 0, 0, 0, 0)
}

func TestAFloodOfEmptyFragmentsIsHungUpOn(t *testing.T) {
	for _, each := range []int{100_000, 1000} {
		t.Run(fmt.Sprint(each, " in a message"), func(t *testing.T) {
			scenario(t, func(t *testing.T, _ *gatewaytest.Network, term *terminal) {
				_, _ = term.conn.NetConn().Write(bytes.Repeat(fragments(make([][]byte, each)), 100_000/each)) // the gateway hangs up
				time.Sleep(time.Second)
				synctest.Wait()
				select {
				case <-term.answers:
				default:
					t.Error("the stream is still open")
				}
			})
		})
	}
}

func TestSmallFragmentsAndPongsNeverEndAStream(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		padding := append([]byte{15<<3 | 2, 14}, make([]byte, 14)...) // an unknown field
		message := fragments(slices.Repeat([][]byte{padding}, 4000))
		for range 10 {
			if _, err := term.conn.NetConn().Write(message); err != nil {
				t.Fatal(err)
			}
		}
		for range 2000 {
			time.Sleep(20 * time.Millisecond)
			if err := term.conn.WriteControl(websocket.PongMessage, make([]byte, 125), time.Time{}); err != nil {
				t.Fatal(err)
			}
		}
		n.Certify()
		term.send(spendRequest(1, n.Spend("voucher", "bob")))
		term.after(moment, outcomes{1: accepted})
	})
}

func TestAnOversizedMessageIsRefusedAtItsPrefix(t *testing.T) {
	for _, protocol := range []string{"application/grpc", "application/connect+proto"} {
		withGuarded(t, func(g guarded) {
			transport := &http.Transport{DialContext: g.Dial, Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			body, send := io.Pipe()
			defer send.Close()
			go func() {
				// A message that holds one unknown field, and then the prefix of one of 4 GiB.
				for _, b := range []byte{0, 0, 0, 0, 2, 15 << 3, 0, 0, 0xff, 0xff, 0xff, 0xff} {
					_, _ = send.Write([]byte{b})
					time.Sleep(time.Millisecond)
				}
			}()
			response, err := (&http.Client{Transport: transport}).Post("http://127.0.0.1:7400"+keelstonev1connect.GatewayExchangeProcedure, protocol, body)
			if err != nil {
				g.Fatal(err)
			}
			defer response.Body.Close()
			defer time.AfterFunc(time.Second, func() { send.CloseWithError(io.ErrClosedPipe) }).Stop()
			end, err := io.ReadAll(response.Body)
			if said := string(end) + response.Trailer.Get("Grpc-Message"); err != nil || !strings.Contains(said, "4294967295 is larger") {
				g.Errorf("%s ended with %q, %v", protocol, said, err)
			}
		})
	}
}

func TestAWatchOutlastsTheTimeToSendIt(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		withGuarded(t, func(g guarded) {
			transport := &http.Transport{DialContext: g.Dial, Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(!http2)
			transport.Protocols.SetUnencryptedHTTP2(http2)
			api := keelstonev1connect.NewGatewayClient(&http.Client{Transport: transport}, "http://127.0.0.1:7400")
			watch, err := api.WatchRounds(g.Context(), &pb.WatchRoundsRequest{})
			if err != nil {
				g.Fatal(err)
			}
			defer watch.Close()
			for range 3 * conns.ReadTimeout / time.Second {
				g.Certify()
				time.Sleep(time.Second)
				if !watch.Receive() {
					g.Fatalf("with HTTP/2 %v it ended: %v", http2, watch.Err())
				}
			}
		})
	}
}
