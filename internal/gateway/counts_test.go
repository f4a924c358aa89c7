package gateway_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/ops/bench"
	"keelstone.example/keelstone/test/bubble"
)

func TestBenchAndAnOverloadedGatewayCountTheSameRefusals(t *testing.T) {
	for name, callShare := range map[string]float64{"streams": 0, "calls": 1} {
		bubble.Run(t, name, func(t *testing.T) {
			n := gatewaytest.New(t, 1, 1)
			g := n.Start(0, gateway.Config{})
			n.Every(time.Second, n.Certify)
			c, err := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: n.Dial, NewSpends: true})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			time.AfterFunc(2500*time.Millisecond, func() { makeBusy(g) })
			before := gateway.Refusals()
			report, err := bench.Run(t.Context(), c, bench.Config{Network: n.Public(), Rate: 300, Duration: 8 * time.Second, CallShare: callShare})
			if err != nil {
				t.Fatal(err)
			}
			s, counted := report.Summary(), uint64(gateway.Refusals()-before)
			var sent uint64
			for _, kind := range []bench.Counts{s.Counts, s.Retries.Counts, s.Lookups.Counts} {
				sent += kind.Refused - kind.Withheld
			}
			if counted == 0 || sent != counted || s.Refusals["overloaded"] != s.Refused-s.Withheld || s.Withheld < s.Refused/2 {
				t.Errorf("the gateway counts %d refusals, and bench %d:\n%v", counted, sent, s)
			}
			t.Logf("both count %d; bench's spends: %v", counted, s.Counts)
		})
	}
}
