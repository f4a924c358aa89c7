package gateway_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func wantIdle(t *testing.T, g *gatewaytest.Gateway, streams int) {
	t.Helper()
	synctest.Wait()
	if pending, open, backlog := g.Holdings(); pending != 0 || open != streams || backlog != 0 {
		t.Fatalf("holding %d requests, %d streams and %d bytes; want only %d streams", pending, open, backlog, streams)
	}
}

func TestClientThatNeverReadsIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		deaf, err := dial(t, n, "")
		if err != nil {
			t.Fatal(err)
		}
		term := openTerminal(t, n, "")
		for tag := range uint64(5) {
			if err := deaf.WriteMessage(websocket.BinaryMessage, encode(lookupRequest(tag, proof.Hash{}))); err != nil {
				t.Fatal(err)
			}
			term.send(lookupRequest(tag, proof.Hash{}))
			term.after(time.Second, outcomes{tag: proved})
		}
		time.Sleep(7 * time.Second)
		wantIdle(t, g, 1)
	})
}

func TestClientThatFloodsAndNeverReadsHoldsBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		deaf, err := dial(t, n, "")
		// Each empty request takes two bytes, and earns a much longer refusal.
		message := []byte(strings.Repeat("\x0a\x00", pb.MaxRequestBytes/2))
		for sent := 0; err == nil; sent++ {
			if _, _, backlog := g.Holdings(); backlog > 65<<20 || sent > 1000 {
				t.Fatalf("still connected after %d messages, with %d bytes waiting", sent, backlog)
			}
			err = deaf.WriteMessage(websocket.BinaryMessage, message)
		}
		wantIdle(t, g, 0)
	})
}

func TestClientsThatHangUpLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term := openTerminal(t, n, "")
		spend := n.Spend("voucher", "bob")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		term.conn.Close()

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, base+"Spend", strings.NewReader(spendJSON(n.Spend("another", "bob"), "")))
		request.Header.Set("Content-Type", "application/json")
		if response, err := (&http.Transport{DialContext: n.Dial}).RoundTrip(request); err == nil {
			response.Body.Close()
			t.Fatal("a spend was answered with no round")
		}
		time.Sleep(3 * time.Second)
		wantIdle(t, g, 0)

		// The shard still answers the old tags. They must not reach the slots' new requests.
		lose[wire.Submit](n)
		term = openTerminal(t, n, "")
		term.send(spendRequest(2, n.Spend("third", "bob")), spendRequest(3, n.Spend("fourth", "bob")))
		term.after(moment, nil)
		n.Certify()
		term.after(moment, nil)
	})
}

func TestOneStreamHasABoundedShare(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		const bound = 1 << 15
		lose[wire.Lookup](n)
		for tag := uint64(0); tag < bound; {
			var batch []*pb.StreamRequest
			for ; len(batch) < 1024; tag++ {
				batch = append(batch, lookupRequest(tag, proof.Hash{}))
			}
			term.send(batch...)
		}
		term.send(spendRequest(bound, n.Spend("voucher", "bob")))
		wantRefusal(t, term.after(moment, outcomes{bound: refused})[bound], pb.Refusal_REFUSAL_OVERLOADED)

		other := openTerminal(t, n, "")
		other.send(spendRequest(1, n.Spend("voucher", "bob")))
		other.after(moment, outcomes{1: accepted})
	})
}

func TestLoneAnswersDoNotWaitToShareAWrite(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		const batchWait = 2 * time.Millisecond
		term.send(spendRequest(1, n.Spend("voucher", "bob")))
		term.after(batchWait, outcomes{1: accepted})
		n.Certify()
		term.after(0, outcomes{1: certified})
	})
}

func TestOldestProofIsSentAtOnce(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		young := openTerminal(t, n, "")
		term.send(spendRequest(1, n.SpendIn(0, 0, "old"))) // one subtree has one dispatcher
		term.after(800*time.Millisecond, outcomes{1: accepted})
		n.Do(func() { n.Shards[1].Stalled = true }) // keeps both streams busy
		term.send(spendRequest(2, n.SpendIn(128, 255, "busy")))
		young.send(spendRequest(1, n.SpendIn(0, 0, "young")), spendRequest(2, n.SpendIn(128, 255, "busy too")))
		term.after(moment, outcomes{2: accepted})
		young.after(0, outcomes{1: accepted, 2: accepted})

		n.Certify()
		term.after(0, outcomes{1: certified})
		young.after(0, nil)
		young.after(moment, outcomes{1: certified})
	})
}

func TestShutdownLetsSingleCallsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term := openTerminal(t, n, "")
		n.Every(time.Second, n.Certify)
		stopped := make(chan error)
		time.AfterFunc(moment, func() { stopped <- g.Shutdown(t.Context()) })
		_, body := post(t, &http.Transport{DialContext: n.Dial}, base+"Spend", "", spendJSON(n.Spend("voucher", "bob"), ""))
		if err := <-stopped; err != nil || !strings.Contains(body, "OUTCOME_CERTIFIED") {
			t.Fatalf("shut down with %v; the call got %s", err, body)
		}
		if _, open := <-term.answers; open || g.Ready() {
			t.Fatal("still serving a stream, or still ready")
		}
	})
}

func TestAStreamOnANarrowLinkIsRefusedSoonAndAlone(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, other *terminal) {
		const seconds, perMessage, bytesPerSecond = 10, 50, 150_000
		for i := range 50 {
			other.send(spendRequest(0, n.Spend(i, "bob"))) // so that proofs are long
		}
		time.Sleep(moment)
		n.Certify()
		other.countOverloaded()
		narrow, err := dial(t, n, "")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			for range seconds * 20 {
				request := lookupRequest(uint64(time.Now().UnixNano()), proof.Hash{1})
				_ = narrow.WriteMessage(websocket.BinaryMessage, encode(slices.Repeat([]*pb.StreamRequest{request}, perMessage)...)) // a failure shows in the answers
				time.Sleep(time.Second / 20)
			}
		}()
		counts, longest := map[pb.Outcome]int{}, map[pb.Outcome]time.Duration{}
		for counts[proved]+counts[refused] < seconds*20*perMessage {
			var response pb.ExchangeResponse
			_, message, err := narrow.ReadMessage()
			if err != nil || proto.Unmarshal(message, &response) != nil {
				t.Fatal(err)
			}
			for _, a := range response.Answers {
				counts[a.Outcome]++
				longest[a.Outcome] = max(longest[a.Outcome], time.Since(time.Unix(0, int64(a.Tag))))
			}
			other.send(lookupRequest(1, proof.Hash{2}))
			other.after(max(time.Duration(len(message))*time.Second/bytesPerSecond, 30*time.Millisecond), outcomes{1: proved}) // it may wait 20 ms for a poll of the seats
		}
		if counts[refused] == 0 || longest[proved] > 5*time.Second || longest[refused] > time.Second {
			t.Fatalf("the answers are %v, and their longest waits %v", counts, longest)
		}
		t.Log(counts, longest)
	})
}
