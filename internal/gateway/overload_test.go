package gateway_test

import (
	"context"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// makeBusy leaves a gateway room only for spends that it has admitted.
func makeBusy(g *gatewaytest.Gateway) {
	g.Fill(0.96)
	time.Sleep(moment)
}

func TestABusyGatewayAnswersOnlyForAcceptedSpends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term, taken, other := openTerminal(t, n, ""), n.Spend("taken", "bob"), n.Spend("other", "bob")
		term.send(spendRequest(1, taken))
		term.after(moment, outcomes{1: accepted})
		makeBusy(g)
		n.Certify()
		term.after(moment, outcomes{1: certified})

		term.send(spendRequest(2, taken), lookupRequest(3, taken.StateID()), spendRequest(4, other), lookupRequest(5, other.StateID()))
		got := term.after(moment, outcomes{2: certified, 3: proved, 4: refused, 5: refused})
		if !got[4].Failure.GatewayBusy {
			t.Fatalf("the refusal is %v", got[4].Failure)
		}

		g.Fill(0.04)
		time.Sleep(moment)
		term.send(spendRequest(6, taken))
		term.after(moment, outcomes{6: refused})

		g.Fill(-1)
		time.Sleep(moment)
		term.send(spendRequest(7, other))
		term.after(moment, outcomes{7: accepted})
	})
}

func TestAnOverloadedShardCostsTheWastefulTheirShareFirst(t *testing.T) {
	for name, waste := range map[string]func(n *gatewaytest.Network, i uint64) *pb.StreamRequest{
		"forgeries": func(n *gatewaytest.Network, i uint64) *pb.StreamRequest {
			forged := n.Spend(i, "bob")
			forged[proof.SpendPayloadOffset]++
			return spendRequest(i, forged)
		},
		"replays": func(n *gatewaytest.Network, i uint64) *pb.StreamRequest { return spendRequest(i, n.Spend(i%50, "bob")) },
		"old lookups": func(n *gatewaytest.Network, i uint64) *pb.StreamRequest {
			return lookupRequest(i, new(n.Spend(i%50, "bob")).StateID())
		},
		"ground IDs": func(_ *gatewaytest.Network, i uint64) *pb.StreamRequest {
			return lookupRequest(i, proof.Hash{0: 7, 31: byte(i)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, path := gatewaytest.New(t, 1, 1), filepath.Join(t.TempDir(), "tokens.json")
				abuserToken := addToken(t, path, access.Token{Name: "abuser", Rate: 1000})
				shopToken := addToken(t, path, access.Token{Name: "shop", Rate: 1000})
				n.Start(0, gateway.Config{TokensFile: path})
				abuser, shop := openTerminal(t, n, abuserToken), openTerminal(t, n, shopToken)
				for i := range uint64(50) {
					shop.send(spendRequest(i, n.Spend(i, "bob")))
				}
				time.Sleep(moment)
				n.Certify()
				for range map[string]int{"replays": 11, "old lookups": 1001}[name] {
					n.Certify()
				}
				for i := range uint64(1000) {
					abuser.send(waste(n, 100+i))
				}
				if lost := abuser.countOverloaded(); lost > 0 {
					t.Fatalf("with room for all, %d were refused", lost)
				}

				n.Do(func() { n.Shards[0].Refusing = wire.Overloaded })
				shop.send(spendRequest(99, n.Spend("refused", "bob")))
				shop.countOverloaded()
				for i := range uint64(100) {
					unspent := new(n.Spend(5000+i, "bob")).StateID()
					abuser.send(lookupRequest(i, unspent))
					shop.send(lookupRequest(i, unspent))
				}
				if abusers, shops := abuser.countOverloaded(), shop.countOverloaded(); abusers < 50 || shops > 0 {
					t.Fatalf("the abuser lost %d of 100, and the shop %d", abusers, shops)
				}
			})
		})
	}
}

// countOverloaded reads all the answers that come in a moment.
func (term *terminal) countOverloaded() (count int) {
	time.Sleep(moment)
	for len(term.answers) > 0 {
		if a := <-term.answers; a.Failure.GetRefusal() == pb.Refusal_REFUSAL_OVERLOADED {
			count++
		}
	}
	return count
}

func TestAGatewayWhoseShardIsSlowAdmitsNoLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term := openTerminal(t, n, "")
		lose[wire.Answers](n) // so each is answered only when it is sent again
		for tag := range uint64(200) {
			term.send(lookupRequest(tag, proof.Hash{byte(tag)}))
			time.Sleep(5 * time.Millisecond)
		}
		heal(n)
		time.Sleep(2 * time.Second)
		if rate := g.Admitted(); !math.IsInf(rate, 1) {
			t.Fatalf("it admits %.2f", rate)
		}
	})
}

// countingClient returns a client, and a count of the writes to its connections.
func countingClient(t *testing.T, n *gatewaytest.Network) (*client.Client, *atomic.Int32) {
	var writes atomic.Int32
	c, err := client.New(n.Public(), client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.Dial(ctx, network, address)
		return countedConn{conn, &writes}, err
	}})
	if err != nil {
		t.Fatal(err)
	}
	return c, &writes
}

type countedConn struct {
	net.Conn
	writes *atomic.Int32
}

func (c countedConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestABusyGatewaysCallersGoToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		n.Start(1, gateway.Config{})
		makeBusy(n.Start(0, gateway.Config{}))
		n.Every(time.Second, n.Certify)
		c, _ := countingClient(t, n)
		for i := range 2 { // forks and streams are dealt out in turn
			if result, _ := c.Fork().Spend(t.Context(), n.Spend(i, "call")); result.Outcome != client.Certified {
				t.Errorf("call %d: %v, %s", i, result.Outcome, result.Reason)
			}
		}
		for i := range 2 {
			results := make(chan client.Outcome, 1)
			stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { results <- r.Outcome }})
			if err != nil || stream.Spend(0, new(n.Spend(10+i, "stream"))) != nil {
				t.Fatal(err)
			}
			if outcome := <-results; outcome != client.Certified {
				t.Errorf("stream %d: %v", i, outcome)
			}
			stream.Close()
		}
	})
}

func TestAClientSparesABusyGatewayAllButItsAcceptedSpends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		c, writes := countingClient(t, n)
		taken := n.Spend("taken", "bob")
		if result, _ := c.Submit(t.Context(), taken); result.Outcome != client.Accepted {
			t.Fatal(result.Outcome)
		}
		n.Certify()
		makeBusy(g)
		for i := range 500 {
			if result, _ := c.Spend(t.Context(), n.Spend(i, "bob")); result.Refusal != client.Overloaded {
				t.Fatal(result.Outcome, result.Reason)
			}
			time.Sleep(10 * time.Millisecond)
		}
		if result, _ := c.Spend(t.Context(), taken); result.Outcome != client.Certified || writes.Load() > 150 {
			t.Fatalf("the accepted spend is %v, after %d writes for 500 refusals", result.Outcome, writes.Load())
		}
		g.Fill(-0.96)
		time.Sleep(3 * time.Second)
		for i := range 50 {
			if result, _ := c.Submit(t.Context(), n.Spend(i, "bob")); result.Outcome != client.Accepted {
				t.Fatalf("3 s after the overload: %v", result.Outcome)
			}
		}
	})
}

func TestABusyGatewayRefusesBeforeTheHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		config, roots := secured(t)
		g := n.Start(0, config)
		c, _ := client.New(n.Public(), client.Options{Gateways: []string{"https://127.0.0.1:7400"}, RootCAs: roots, Dial: n.Dial})
		g.UseUpRate()
		g.Crowd()
		result, _ := c.Spend(t.Context(), n.Spend(1, "bob"))
		if result.Refusal != client.Overloaded || !strings.Contains(result.Reason, "shake hands") {
			t.Fatalf("got %v: %s", result.Outcome, result.Reason)
		}
	})
}

// It is busy with its old clients. A newcomer cannot say that it has come about an accepted spend until it is let in.
func TestABusyGatewayHearsTheFewNewcomersOut(t *testing.T) { pollAsANewcomer(t, false) }

func pollAsANewcomer(t *testing.T, crowded bool) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		config, roots := secured(t)
		g := n.Start(0, config)
		newcomer := func() *client.Client {
			c, _ := client.New(n.Public(), client.Options{Gateways: []string{"https://127.0.0.1:7400"}, RootCAs: roots, Dial: n.Dial})
			t.Cleanup(c.Close)
			return c
		}
		spend := n.Spend(1, "bob")
		if result, _ := newcomer().Submit(t.Context(), spend); result.Outcome != client.Accepted {
			t.Fatal(result.Outcome)
		}
		n.Certify()
		g.UseUpRate()
		if crowded {
			g.Crowd()
		}
		if result, err := newcomer().Lookup(t.Context(), spend.StateID(), 0); result.Outcome != client.Spent {
			t.Fatalf("got %v: %v", result.Outcome, err)
		}
	})
}

func TestAClientRestsAfterALateRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		makeBusy(n.Start(0, gateway.Config{}))
		c, _ := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(time.Second)
			return n.Dial(ctx, network, address)
		}})
		defer c.Close()
		// reaching returns how many of 50 spends reach the gateway.
		reaching := func() int {
			before := gateway.Refusals()
			var calls sync.WaitGroup
			for i := range 50 {
				calls.Go(func() { _, _ = c.Spend(t.Context(), n.Spend(i, "bob")) })
			}
			calls.Wait()
			return gateway.Refusals() - before
		}
		reaching()
		atOnce := reaching()
		time.Sleep(350 * time.Millisecond)
		if later := reaching(); atOnce > 0 || later < 10 {
			t.Fatalf("%d were sent at once, and %d a little later", atOnce, later)
		}
	})
}

func TestAGatewayIsHealthyThroughAPauseButNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		health := func() int {
			time.Sleep(time.Minute)
			response, err := (&http.Client{Transport: &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}}).Get("http://127.0.0.1:7400/health")
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			return response.StatusCode
		}
		paused := health()
		lose[wire.Status](n)
		if cutOff := health(); g.Ready() || paused != http.StatusOK || cutOff != http.StatusServiceUnavailable {
			t.Fatalf("paused: %d, cut off: %d", paused, cutOff)
		}
	})
}

func TestAdmissionIsToldOfAnAnswerThatWaitsForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewaytest.New(t, 1, 1).Start(0, gateway.Config{})
		g.Congest()
		synctest.Wait()
		if load := g.Load(); load.Reading != 0 || load.Answering == 0 || load.Unsent != 1 {
			t.Fatalf("got %+v", load)
		}
	})
}

func TestAProgramThatIgnoresRefusalsIsReadLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		makeBusy(g)
		g.Congest()
		transport := &http.Transport{DialContext: n.Dial}
		defer transport.CloseIdleConnections()
		calls := 0
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); calls++ {
			post(t, transport, base+"Spend", "", spendJSON(n.Spend(calls, "bob"), ""))
			time.Sleep(10 * time.Millisecond)
		}
		if calls < 150 || calls > 350 {
			t.Fatalf("%d of 500 calls were answered", calls)
		}
	})
}

func TestAStreamSparesABusyGatewayButNotForOneBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		makeBusy(n.Start(0, gateway.Config{}))
		c, _ := countingClient(t, n)
		var refused atomic.Int32
		stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) {
			if r.Refusal == client.Overloaded {
				refused.Add(1)
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		// burst returns how many of 200 reach the gateway.
		burst := func() int {
			before, reached := refused.Load(), gateway.Refusals()
			for i := range 200 {
				_ = stream.Spend(0, new(n.Spend(i, "bob"))) // a failure shows in the count
			}
			time.Sleep(250 * time.Millisecond)
			if all := refused.Load() - before; all != 200 {
				t.Fatalf("%d of 200 were refused", all)
			}
			return gateway.Refusals() - reached
		}
		burst()
		second := burst()
		for range 10 {
			burst()
		}
		if last := burst(); second < 80 || last > 40 {
			t.Fatalf("%d of the second burst were sent, and %d of the last", second, last)
		}
	})
}

// The busy gateway goes on sending heartbeats, as it does behind a full link, but no proof.
func TestAStreamThatLeavesABusyGatewayLeavesNoSpendThereForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		gateways := map[string]*gatewaytest.Gateway{"gateway-0": n.Start(0, gateway.Config{}), "gateway-1": n.Start(1, gateway.Config{})}
		var home string
		n.Do(func() {
			n.Lose = func(from, _ string, m any) bool {
				if _, submit := m.(*wire.Submit); submit {
					home = from
				}
				return false
			}
		})
		c, _ := countingClient(t, n)
		var outcomes [20]client.Outcome
		stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { outcomes[r.Tag] = r.Outcome }})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		_ = stream.Spend(0, new(n.Spend(0, "bob"))) // a failure shows in the outcome
		time.Sleep(100 * time.Millisecond)
		n.Do(func() {
			n.Lose = func(_, to string, m any) bool {
				_, answers := m.(*wire.Answers)
				return answers && to == home
			}
		})
		makeBusy(gateways[home])
		for i := 1; i < len(outcomes); i++ {
			_ = stream.Spend(uint64(i), new(n.Spend(i, "bob"))) // as above
		}
		n.Every(time.Second, n.Certify)
		err = stream.Drain(t.Context())
		if err != nil || outcomes[0] != client.Certified {
			t.Fatalf("the first spend is %v: %v", outcomes[0], err)
		}
	})
}

func TestAShardsShareOfRefusalsSparesSpendsThatAnotherGatewayTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g := n.Start(0, gateway.Config{})
		n.Start(1, gateway.Config{})
		c, _ := client.New(n.Public(), client.Options{Gateways: []string{"http://127.0.0.1:7401"}, Dial: n.Dial})
		defer c.Close()
		term, taken := openTerminal(t, n, ""), n.Spend("taken", "bob")
		if result, _ := c.Submit(t.Context(), taken); result.Outcome != client.Accepted {
			t.Fatal(result.Outcome)
		}
		g.Handle(roster.Node{Name: roster.AggregatorName(0, 0), Role: roster.Aggregator}, &wire.Flooded{Share: wire.WholeShare})
		time.Sleep(moment)
		term.send(spendRequest(1, taken), spendRequest(2, n.Spend("other", "bob")))
		term.after(moment, outcomes{1: accepted, 2: refused})
	})
}

func TestABusyGatewayAnswersForSpendsThatAnotherTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g := n.Start(0, gateway.Config{})
		n.Start(1, gateway.Config{})
		c, _ := client.New(n.Public(), client.Options{Gateways: []string{"http://127.0.0.1:7401"}, Dial: n.Dial})
		defer c.Close()
		term, taken, other := openTerminal(t, n, ""), n.Spend("taken", "bob"), n.Spend("other", "bob")
		makeBusy(g)
		if result, _ := c.Submit(t.Context(), taken); result.Outcome != client.Accepted {
			t.Fatal(result.Outcome)
		}
		term.send(lookupRequest(1, taken.StateID()), spendRequest(2, other), spendRequest(3, taken), lookupRequest(4, other.StateID()))
		term.after(moment, outcomes{1: proved, 2: refused, 3: accepted, 4: refused})
		n.Certify()
		term.after(moment, outcomes{3: certified})

		for range 3 * passes.Each {
			term.send(lookupRequest(5, taken.StateID()))
		}
		if lost := term.countOverloaded(); lost != 2*passes.Each+2 {
			t.Fatalf("%d of a flood of polls were refused", lost)
		}
		lose[wire.Recognized](n)
		term.send(spendRequest(6, other))
		term.after(600*time.Millisecond, outcomes{6: refused})
	})
}
