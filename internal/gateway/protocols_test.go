package gateway_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	rpc "keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// onSocket starts a gateway on a real port and the real clock, with quick rounds.
func onSocket(t *testing.T) (*gatewaytest.Network, string) {
	n := gatewaytest.New(t, 2, 1)
	g := n.Start(0, gateway.Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go g.Serve(listener) //nolint:errcheck // a gateway that does not serve fails the test
	n.Every(50*time.Millisecond, n.Certify)
	return n, listener.Addr().String()
}

func TestStockGRPCClient(t *testing.T) {
	n, address := onSocket(t)
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	spend, answer := n.Spend("voucher", "bob"), new(pb.Answer)
	signature, _ := spend.Signature().MarshalText()
	request := &pb.SpendRequest{Owner: spend.Owner().String(), Source: spend.Source().String(), Payload: spend.Payload().String(), Signature: string(signature)}
	if err := conn.Invoke(t.Context(), rpc.GatewaySpendProcedure, request, answer); err != nil || answer.Outcome != certified {
		t.Fatalf("spend: %v, %v", answer, err)
	}
	err = conn.Invoke(t.Context(), rpc.GatewayLookupProcedure, &pb.LookupRequest{StateId: "xyz"}, answer)
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "state_id") {
		t.Fatalf("bad lookup: %v", err)
	}

	open := func() grpc.ClientStream {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, rpc.GatewayExchangeProcedure)
		if err != nil {
			t.Fatal(err)
		}
		return stream
	}
	// drain returns the final outcomes on a stream, and how it ended.
	drain := func(stream grpc.ClientStream) (outcomes, error) {
		for got := (outcomes{}); ; {
			var response pb.ExchangeResponse
			if err := stream.RecvMsg(&response); err != nil {
				return got, err
			}
			for _, a := range response.Answers {
				got[a.Tag] = a.Outcome
			}
		}
	}
	stream := open()
	batch := []*pb.StreamRequest{spendRequest(1, n.Spend("another", "bob")), spendRequest(2, n.Spend("voucher", "eve")), lookupRequest(3, proof.Hash{})}
	if err := errors.Join(stream.SendMsg(&pb.ExchangeRequest{Requests: batch}), stream.SendMsg(&pb.ExchangeRequest{}), stream.CloseSend()); err != nil {
		t.Fatal(err)
	}
	if got, err := drain(stream); !errors.Is(err, io.EOF) || got[1] != certified || got[2] != conflict || got[3] != proved {
		t.Fatalf("after closing its side, the client got %v, then %v", got, err)
	}

	stream = open()
	_ = stream.SendMsg(&pb.ExchangeRequest{Requests: []*pb.StreamRequest{{Spend: make([]byte, pb.MaxRequestBytes)}}}) // RecvMsg has the verdict
	if _, err := drain(stream); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("an oversized message ended the stream with %v", err)
	}
}

func TestJSONCalls(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		n.Every(time.Second, n.Certify)
		spend, forged := n.Spend("voucher", "bob"), n.Spend("forged", "bob")
		forged[proof.SpendPayloadOffset]++
		id, bound := spend.StateID().String(), `"payload":"`+spend.Payload().String()+`","round":"2"`
		for _, test := range []struct {
			call, body string
			status     int
			want       string
		}{
			{"Lookup", `{"state_id":"` + id + `"}`, 200, `"OUTCOME_UNSPENT"`},
			{"Spend", spendJSON(spend, `,"return_accepted":true`), 200, `"deadline":"11"`},
			{"Spend", spendJSON(spend, ""), 200, `"OUTCOME_CERTIFIED","state_id":"` + id + `",` + bound},
			{"Spend", spendJSON(n.Spend("voucher", "eve"), ""), 200, `"OUTCOME_CONFLICT","state_id":"` + id + `",` + bound},
			{"Lookup", `{"stateId":"0x` + strings.ToUpper(id) + `","min_round":2}`, 200, bound},
			{"Spend", spendJSON(forged, ""), 200, `"REFUSAL_INVALID"`},
			{"Spend", `{"owner":"abc"}`, 400, "source is missing"},
			{"Spend", spendJSON(spend, `,"wait":true`), 400, `unknown field`},
			{"Spend", spendJSON(spend, "")[:100], 400, "invalid_argument"},
			{"Spend", `{"owner":"` + strings.Repeat("0", pb.MaxRequestBytes) + `"}`, 429, "larger than"},
			{"Status", `{}`, 200, `"name":"aggregator-1-0","role":"aggregator","up":true,"ready":true,"leader":true`},
			{"GetRound", `{"round":0}`, 200, `"hash":"` + n.Public().Genesis.Hash().String()},
			{"GetRound", `{"round":99}`, 404, "not certified yet"},
			{"Consistency", `{"from":0,"to":2}`, 200, `"from_root":"` + n.Public().Genesis.Root.String()},
			{"Consistency", `{"from":2,"to":1}`, 400, "must not be after"},
			{"GetHandovers", ``, 200, `"handovers":[]`},
		} {
			if status, body := post(t, transport, base+test.call, "", test.body); status != test.status || !strings.Contains(body, test.want) {
				t.Errorf("%s %.200s:\n got %d %.400s\nwant %d with %s", test.call, test.body, status, body, test.status, test.want)
			}
		}
	})
}

func TestJSONStream(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		transport := &http.Transport{DialContext: n.Dial, Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		stream, err := rpc.NewGatewayClient(&http.Client{Transport: transport}, "http://127.0.0.1:7400", connect.WithProtoJSON()).Exchange(t.Context())
		if err == nil {
			err = stream.Send(&pb.ExchangeRequest{Requests: []*pb.StreamRequest{lookupRequest(7, proof.Hash{})}})
		}
		response := new(pb.ExchangeResponse)
		for err == nil && len(response.Answers) == 0 {
			response, err = stream.Receive()
		}
		if err != nil || response.Answers[0].Tag != 7 || response.Answers[0].Outcome != proved {
			t.Fatalf("got %v, %v", response, err)
		}
		if err := errors.Join(stream.CloseRequest(), stream.CloseResponse()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestBrowsersAndTheExplorer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		n.Start(0, gateway.Config{Explorer: http.RedirectHandler("/explorer", http.StatusFound)})
		transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		do := func(method, url string, header http.Header) (int, http.Header) {
			request := httptest.NewRequest(method, url, nil)
			request.RequestURI, request.Header = "", header
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			return response.StatusCode, response.Header
		}
		_, header := do(http.MethodOptions, base+"Spend", http.Header{
			"Origin": {"https://wallet.example"}, "Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"authorization,content-type"},
		})
		if header.Get("Access-Control-Allow-Origin") != "*" || header.Get("Access-Control-Allow-Credentials") != "" {
			t.Errorf("preflight answered %v", header)
		}
		status, header := do(http.MethodGet, "http://127.0.0.1:7400/ping", http.Header{"Origin": {"https://wallet.example"}})
		if status != http.StatusNoContent || header.Get("Access-Control-Allow-Origin") != "*" || header.Get("Cache-Control") != "no-store" {
			t.Errorf("/ping answered %d, %v", status, header)
		}
		if status, _ := do(http.MethodGet, "http://127.0.0.1:7400/", http.Header{}); status != http.StatusFound {
			t.Errorf("/ answered %d, not with the explorer", status)
		}
	})
}

func TestGarbageEndsOnlyItsOwnStream(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		for _, test := range []struct {
			kind    int
			message []byte
			want    int
		}{
			{websocket.BinaryMessage, []byte{0x0a, 0x7f, 1}, websocket.CloseUnsupportedData},
			{websocket.TextMessage, []byte("{}"), websocket.CloseUnsupportedData},
			{websocket.BinaryMessage, make([]byte, pb.MaxRequestBytes+1), websocket.CloseMessageTooBig},
		} {
			conn, err := dial(t, n, "")
			if err != nil {
				t.Fatal(err)
			}
			conn.SetCloseHandler(func(int, string) error { return nil })
			go conn.WriteMessage(test.kind, test.message) //nolint:errcheck // the gateway may hang up first
			for err == nil {
				_, _, err = conn.ReadMessage()
			}
			if !websocket.IsCloseError(err, test.want) {
				t.Errorf("closed with %v, want code %d", err, test.want)
			}
		}
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(moment, outcomes{1: proved})
	})
}

func TestStatusWhilePaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 3)
		g := n.Start(0, gateway.Config{})
		n.Start(1, gateway.Config{})
		time.Sleep(time.Second)
		if !g.Ready() {
			t.Fatal("not ready, with a fresh round and a leader")
		}
		n.Do(func() { n.Shards[0].Down[2] = true })
		time.Sleep(time.Minute)
		_, body := post(t, &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}, base+"Status", "", "{}")
		for _, want := range []string{
			`"paused":true`, `"latest":{"round":"1"`, `"aggregator-0-2","role":"aggregator","up":false`,
			`"gateway-1","role":"gateway","up":true,"ready":false`, `"gateway-2","role":"gateway","up":false`,
		} {
			if !strings.Contains(body, want) {
				t.Errorf("status lacks %s:\n%s", want, body)
			}
		}
		if g.Ready() || n.Start(2, gateway.Config{}).Ready() {
			t.Fatal("ready while rounds are paused")
		}
	})
}

// A proxy takes a request that gets no reply for the gateway's failure.
func TestAnUpgradeWithABodyIsAnswered(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		conn, err := n.Dial(t.Context(), "tcp", "127.0.0.1:7400")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "GET /keelstone.v1.Gateway/Exchange HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nContent-Length: 5\r\n\r\nhello")
		if reply, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(reply, " 400 ") {
			t.Fatalf("got %q, %v", reply, err)
		}
	})
}
