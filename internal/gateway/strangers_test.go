package gateway_test

import (
	"io"
	"net/http"
	"testing"

	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

func TestAStrangerCannotUseUpAnOwnersPasses(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		token := addToken(t, path, access.Token{Name: "shop"})
		g := n.Start(0, gateway.Config{TokensFile: path})
		owner, stranger, spend := openTerminal(t, n, token), openTerminal(t, n, ""), n.Spend("voucher", "bob")
		owner.send(spendRequest(1, spend))
		owner.after(moment, outcomes{1: accepted})
		n.Certify()
		owner.after(moment, outcomes{1: certified})
		makeBusy(g)
		for range 3 * passes.Each {
			stranger.send(lookupRequest(2, spend.StateID()))
		}
		if refusals := stranger.countOverloaded(); refusals != passes.Each {
			t.Fatalf("%d of the stranger's lookups were refused", refusals)
		}
		for range 2 * passes.Each { // at the gateway, and then at the replica
			owner.send(lookupRequest(3, spend.StateID()))
		}
		if refusals := owner.countOverloaded(); refusals != 0 {
			t.Fatalf("%d of the owner's polls were refused", refusals)
		}
	})
}

func TestAFloodOfRequestsForTheExplorerIsHungUpOn(t *testing.T) {
	withGuarded(t, func(g guarded) {
		browser := http.Client{Transport: &http.Transport{DialContext: g.Dial}}
		served := 0
		for ; served < 5000; served++ {
			response, err := browser.Get("http://127.0.0.1:7400/explorer/app.js")
			if err != nil {
				break
			}
			_, _ = io.Copy(io.Discard, response.Body) // only frees the connection
			response.Body.Close()
		}
		if served < 1000 || served == 5000 {
			g.Errorf("%d requests were served at once", served)
		}
		g.wantShopServed()
	})
}
