package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// A firewall drops what one gateway sends to some nodes. Their own connections to it stay up.
func TestAGatewayThatCannotSendToAShardSendsItsClientsElsewhere(t *testing.T) {
	for name, blocked := range map[string]string{"every node": "", "one shard": "aggregator-1"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := gatewaytest.New(t, 2, 2)
				n.Start(0, gateway.Config{})
				n.Start(1, gateway.Config{})
				n.Every(time.Second, n.Certify)
				n.Do(func() {
					n.Lose = func(from, to string, _ any) bool { return from == "gateway-0" && strings.HasPrefix(to, blocked) }
				})
				time.Sleep(8 * time.Second)
				c, _ := countingClient(t, n)
				defer c.Close()
				for i := range 4 { // forks are dealt out in turn
					began := time.Now()
					result, _ := c.Fork().Spend(t.Context(), n.SpendIn(128, 255, string(rune('a'+i))))
					if took := time.Since(began); result.Outcome != client.Certified || took > 2*time.Second {
						t.Errorf("spend %d is %v after %v", i, result.Outcome, took)
					}
				}

				heal(n)
				time.Sleep(time.Second)
				term := openTerminal(t, n, "")
				term.send(spendRequest(1, n.SpendIn(128, 255, "healed")))
				time.Sleep(2 * moment)
				if a := <-term.answers; a.Outcome != accepted {
					t.Fatalf("once it can send again: %v", a)
				}
			})
		})
	}
}
