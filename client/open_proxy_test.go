package client_test

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

func TestOpenSpendsPassAProxyWhoseGatewaysEachLackAShard(t *testing.T) {
	known.Skip(t)
	everyWallet(t, func(t *testing.T, w *world, start func(client.Options) wallet) {
		lacks := func(gateway, replica string) bool {
			number, is := strings.CutPrefix(gateway, "gateway-")
			return is && strings.HasPrefix(replica, "aggregator-"+number)
		}
		w.Do(func() { w.Lose = func(from, to string, _ any) bool { return lacks(from, to) || lacks(to, from) } })
		w.Every(time.Second, w.Certify)
		time.Sleep(10 * time.Second)
		c := start(byRoundRobin(t, w.Public().Gateways, w.Dial))
		for _, spend := range []proof.Spend{w.SpendIn(0, 127, "low"), w.SpendIn(128, 255, "high")} {
			w.want(c.spend(spend), client.Certified, 0)
		}
	})
}
