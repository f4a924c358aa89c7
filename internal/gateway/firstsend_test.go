package gateway_test

import (
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

func TestABusyGatewayAsksNoShardAboutAFirstSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g, spend := n.Start(0, gateway.Config{}), n.Spend("taken", "bob")
		term := openTerminal(t, n, "")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		g.Stop() // so that only the shard knows of the spend
		makeBusy(n.Start(0, gateway.Config{}))

		first := spendRequest(2, spend)
		first.FirstSend = true
		term = openTerminal(t, n, "")
		term.send(first, spendRequest(3, spend))
		term.after(moment, outcomes{2: refused, 3: accepted})
	})
}
