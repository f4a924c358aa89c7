package gateway_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

var everyAddress = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}

// A proxy's clients have one URL, so only the proxy can take them to another gateway.
func TestACutOffGatewaySendsAProxyAway(t *testing.T) {
	for _, trusted := range [][]netip.Prefix{everyAddress, nil} {
		synctest.Test(t, func(t *testing.T) {
			n := gatewaytest.New(t, 1, 1)
			n.Start(0, gateway.Config{TrustedProxies: trusted})
			term, proxied := openTerminal(t, n, ""), trusted != nil
			check := func(when string, sentAway bool) {
				t.Helper()
				time.Sleep(20 * time.Second)
				transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
				body := strings.NewReader(spendJSON(n.Spend(1, "bob"), `,"return_accepted":true`))
				response, err := (&http.Client{Transport: transport}).Post("http://127.0.0.1:7400/keelstone.v1.Gateway/Spend", "application/json", body)
				if err == nil {
					response.Body.Close()
				}
				if (err != nil) != sentAway {
					t.Fatalf("%s, proxied %v: the error is %v", when, proxied, err)
				}
			}
			ended := func() bool {
				select {
				case _, open := <-term.answers:
					return !open
				default:
					return false
				}
			}
			if check("in a pause", false); ended() {
				t.Fatal("a pause ended the stream")
			}
			lose[wire.Status](n)
			if check("cut off", proxied); ended() != proxied {
				t.Fatalf("proxied %v: the stream's end is the opposite", proxied)
			}
			heal(n)
			check("healed", false)
		})
	}
}

// The gateway's first tick finds that it has heard nobody, and is held up before it sweeps the streams.
func TestAStreamIsNotEndedForHowThingsStoodBeforeItOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, opened := gatewaytest.New(t, 1, 2), make(chan struct{})
		n.Sending = func(m any) {
			if _, isStatus := m.(*wire.Status); isStatus {
				<-opened
			}
		}
		lose[wire.Status](n)
		n.Start(0, gateway.Config{TrustedProxies: everyAddress})
		heal(n)
		synctest.Wait()
		term := openTerminal(t, n, "")
		synctest.Wait()
		close(opened)
		synctest.Wait()
		term.send(lookupRequest(1, proof.Hash{1}))
		term.after(moment, outcomes{1: proved})
	})
}

// Each of its health checks is a handshake, and failing those would take a serving gateway out.
func TestABusyGatewayStillShakesHandsWithAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		config, roots := secured(t)
		config.TrustedProxies = everyAddress
		g := n.Start(0, config)
		c, _ := client.New(n.Public(), client.Options{Gateways: []string{"https://127.0.0.1:7400"}, RootCAs: roots, Dial: n.Dial})
		defer c.Close()
		g.UseUpRate()
		g.Crowd()
		if result, _ := c.Spend(t.Context(), n.Spend(1, "bob")); strings.Contains(result.Reason, "shake hands") {
			t.Fatalf("got %v: %s", result.Outcome, result.Reason)
		}
	})
}

func TestAGatewayThatLacksAShardFailsItsHealthOnlyIfAnotherCanDoBetter(t *testing.T) {
	for name, test := range map[string]struct {
		cut        map[string]string // the shard that each gateway does not hear
		dead, lies bool
		want       [2]int
	}{
		"it alone is cut off":         {cut: map[string]string{"gateway-1": "aggregator-1"}, want: [2]int{200, 503}},
		"each lacks another shard":    {cut: map[string]string{"gateway-0": "aggregator-2", "gateway-1": "aggregator-1"}, want: [2]int{200, 200}},
		"the shard is dead":           {dead: true, want: [2]int{200, 200}},
		"a peer lies of a dead shard": {dead: true, lies: true, want: [2]int{200, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := gatewaytest.New(t, 3, 2)
				n.Start(0, gateway.Config{})
				n.Start(1, gateway.Config{})
				n.Do(func() {
					n.Shards[1].Down = [3]bool{test.dead, test.dead, test.dead}
					n.Lose = func(from, to string, m any) bool {
						if status, ok := m.(*wire.Status); ok && test.lies && from == "gateway-0" {
							status.Shards = []uint16{0, 1, 2}
						}
						return test.cut[to] != "" && strings.HasPrefix(from, test.cut[to])
					}
				})
				n.Every(time.Second, func() {
					n.Do(func() { // as if spends came by other ways
						for _, s := range n.Shards[:3] {
							if !s.Down[0] {
								s.Log = append(s.Log, &gatewaytest.Entry{Position: proof.Position{Term: 1, Index: uint64(len(s.Log) + 1)}})
							}
						}
					})
					n.Certify()
				})
				wantHealth(t, n, test.want)
				heal(n)
				wantHealth(t, n, [2]int{200, 200})
			})
		})
	}
}

// A proxy takes rounds and answers pings for a client that has vanished, so its streams look alive.
func TestANewStreamDisplacesOneThatAProxyMayBeKeepingForNobody(t *testing.T) {
	type opener = func(context.Context, keelstonev1connect.GatewayClient) (receive func() error)
	for name, open := range map[string]opener{
		"a watch": func(ctx context.Context, rpc keelstonev1connect.GatewayClient) func() error {
			stream, err := rpc.WatchRounds(ctx, &pb.WatchRoundsRequest{})
			return func() error {
				if err == nil && !stream.Receive() {
					return errors.Join(io.EOF, stream.Err(), stream.Close())
				}
				return err
			}
		},
		"an idle exchange": func(ctx context.Context, rpc keelstonev1connect.GatewayClient) func() error {
			stream, _ := rpc.Exchange(ctx) // Receive reports a refusal
			context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
			return func() error { _, err := stream.Receive(); return err }
		},
	} {
		for _, trusted := range [][]netip.Prefix{everyAddress, nil} {
			bubble.Run(t, name, func(t *testing.T) {
				n, file := gatewaytest.New(t, 1, 1), t.TempDir()+"/tokens.json"
				token, _ := access.AddToken(file, access.Token{Name: "phone", Streams: 2}) // without it, no stream is refused
				n.Start(0, gateway.Config{TrustedProxies: trusted, TokensFile: file})
				n.Every(time.Second, n.Certify)
				rpc := grpcClient(n, token)
				var ended atomic.Int32
				opens := func() bool {
					receive := open(t.Context(), rpc)
					if receive() != nil {
						return false
					}
					go func() {
						for err := receive(); err == nil; {
							err = receive()
						}
						ended.Add(1)
					}()
					return true
				}
				for i, want := range []bool{true, true, false} {
					if opens() != want {
						t.Fatalf("stream %d opened: %v", i, !want)
					}
				}
				if time.Sleep(time.Minute); ended.Load() != 0 {
					t.Fatal("a stream was ended, though nobody has lately wanted its place")
				}
				opens()
				time.Sleep(2 * time.Second)
				if opened := opens(); opened != (trusted != nil) || int(ended.Load()) != len(trusted) {
					t.Errorf("with the proxies %v, %d streams ended, and a new one opened: %v", trusted, ended.Load(), opened)
				}
			})
		}
	}
}

func grpcClient(n *gatewaytest.Network, token string) keelstonev1connect.GatewayClient {
	transport := &http.Transport{DialContext: n.Dial, Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return keelstonev1connect.NewGatewayClient(tokenHolder{transport, token}, n.Public().Gateways[0], connect.WithGRPC())
}

type tokenHolder struct {
	http.RoundTripper
	token string
}

func (h tokenHolder) Do(r *http.Request) (*http.Response, error) {
	if h.token != "" {
		r.Header.Set("Authorization", "Bearer "+h.token)
	}
	return h.RoundTrip(r)
}

func TestAClosedGatewayFailsItsHealthOnlyIfAnotherIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, files := gatewaytest.New(t, 1, 2), [2]string{t.TempDir() + "/tokens.json", t.TempDir() + "/tokens.json"}
		for i, file := range files {
			addToken(t, file, access.Token{Name: "shop"})
			n.Start(i, gateway.Config{TokensFile: file})
		}
		sound, _ := os.ReadFile(files[0]) // it has just been written
		after := func(err error, want ...int) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
			wantHealth(t, n, [2]int(want))
		}
		after(os.WriteFile(files[0], []byte("{"), 0o600), 503, 200)
		after(os.Remove(files[1]), 200, 200)
		after(os.WriteFile(files[0], sound, 0o600), 200, 503)
		after(os.WriteFile(files[1], sound, 0o600), 200, 200)
	})
}

func wantHealth(t *testing.T, n *gatewaytest.Network, want [2]int) {
	t.Helper()
	time.Sleep(10 * time.Second)
	for i, url := range n.Public().Gateways {
		response, err := (&http.Client{Transport: &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}}).Get(url + "/health")
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != want[i] {
			t.Fatalf("gateway %d says %d, want %d", i, response.StatusCode, want[i])
		}
	}
}
