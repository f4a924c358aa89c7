package gateway_test

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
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
		if result, _ := c.Spend(t.Context(), n.Spend(1, "bob")); strings.Contains(result.Reason, "shake hands") {
			t.Fatalf("got %v: %s", result.Outcome, result.Reason)
		}
	})
}
