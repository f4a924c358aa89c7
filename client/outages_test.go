package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

// byRoundRobin starts a proxy that gives each request to the next gateway, and returns the options of its client.
func byRoundRobin(t *testing.T, gateways []string, dial func(context.Context, string, string) (net.Conn, error)) client.Options {
	var turn atomic.Int32
	transport := &http.Transport{DialContext: dial, DisableKeepAlives: true}
	proxy := &http.Server{Handler: &httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(surely(url.Parse(gateways[int(turn.Add(1))%len(gateways)])))
	}}}
	listener := gatewaytest.NewListener("127.0.0.1")
	go func() { _ = proxy.Serve(listener) }() // until it is closed
	t.Cleanup(func() { proxy.Close() })
	return client.Options{Gateways: gateways[:1], Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		far, err := listener.Dial(ctx, "127.0.0.1")
		if err != nil {
			return nil, err
		}
		return new(wires).connect(t.Context(), far), nil
	}}
}

func TestADeadShardsSpendsExpireWithAProofBehindAProxy(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--shards", "2", "--gateways", "4", "--round", "2s"}})
		network := surely(proof.LoadNetwork(nodes.File()))
		options := byRoundRobin(t, network.Gateways, sockets.Dialler(net.Dialer{}))
		options.Timeout, options.NewSpends = 40*time.Second, true
		var spends []proof.SignedSpend
		for i := byte(0); len(spends) < 61; i++ {
			if s := chaintest.Sign(network.ID, chaintest.Key("owner"), proof.Hash{i, byte(len(spends))}, proof.Hash{1}, 0); s.StateID()[0] >= 128 {
				spends = append(spends, s)
			}
		}
		pay := func(spend proof.SignedSpend, want client.Outcome) {
			c := surely(client.New(network, options))
			defer c.Close()
			if r, err := c.SpendSigned(t.Context(), spend); r.Outcome != want {
				t.Errorf("a spend ended %v, and not %v: %s, %v", r.Outcome, want, r.Reason, err)
			}
		}
		pay(spends[0], client.Certified) // which returns just after a round has closed
		sequencer := nodes.Sequencer()
		var wallets sync.WaitGroup
		for _, spend := range spends[1:] {
			wallets.Go(func() { pay(spend, client.Expired) })
		}
		time.Sleep(1300 * time.Millisecond)
		testnet.Kill(append(nodes.Replicas(1), sequencer)...) // which alone has the shard's offer
		wallets.Wait()
	})
}

func TestASpentStateIsProvedInAPauseAfterEveryReplicaHasRestarted(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--gateways", "2", "--round", "500ms"}})
		network := surely(proof.LoadNetwork(nodes.File()))
		at := func(gateway int) *client.Client {
			c := surely(client.New(network, client.Options{Gateways: network.Gateways[gateway:][:1], Timeout: 10 * time.Second}))
			t.Cleanup(c.Close)
			return c
		}
		spent := surely(at(0).SpendSigned(t.Context(), chaintest.Sign(network.ID, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2}, 0)))
		testnet.Kill(nodes.Nodes("certifier")[:3]...)
		for _, replica := range nodes.Replicas(0) {
			replica.Stop()
			replica.Start()
		}
		if r, err := at(1).Lookup(t.Context(), spent.StateID, 0); r.Outcome != client.Spent {
			t.Errorf("the spend was %v, and its state is %v: %v", spent.Outcome, r.Outcome, err)
		}
	})
}
