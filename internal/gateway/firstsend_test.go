package gateway_test

import (
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// A wallet that was restarted or restored takes its retry for a first send.
func TestABusyGatewayFindsAnAcceptedSpendThatIsCalledAFirstSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g, spend := n.Start(0, gateway.Config{}), n.Spend("taken", "bob")
		acceptElsewhere(t, n, spend)
		term := openTerminal(t, n, "")
		makeBusy(g)

		first := spendRequest(2, spend)
		first.FirstSend = true
		term.send(first)
		term.after(moment, outcomes{2: accepted})
	})
}
