package client_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
)

func TestAGatewayThatLacksTheTokenIsLeft(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		path, secret := w.requireTokens(access.Token{Name: "shop"})
		older := t.TempDir() + "/tokens.json"
		_, err := access.AddToken(older, access.Token{Name: "another"})
		w.must(err)
		w.must(w.client.SetToken(secret))
		w.Every(time.Second, w.Certify)
		for lacking := range 2 {
			for i, file := range map[int]string{lacking: older, 1 - lacking: path} {
				w.Stop(i)
				w.Start(i, gateway.Config{TokensFile: file})
			}
			time.Sleep(2 * time.Second)
			w.want(w.spend(w.Spend(lacking, "bob")), client.Certified, 0)
			for range 2 { // each starts at another gateway
				w.openStream(client.StreamOptions{})
			}
		}
	})
}

// The gateway still answers probes, and a new client has no budget for a second try.
func TestAGatewayThatIsCutOffLetsGoOfASpendThatItHasAccepted(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		var holder string
		w.Do(func() {
			w.Lose = func(from, to string, m any) bool {
				if _, ok := m.(*wire.Submit); ok && holder == "" {
					holder = from
				}
				return false
			}
		})
		time.AfterFunc(100*time.Millisecond, func() {
			w.Do(func() { w.Lose = func(from, to string, _ any) bool { return from == holder || to == holder } })
		})
		w.Every(time.Second, w.Certify)
		began := time.Now()
		w.want(w.spend(w.Spend("voucher", "bob")), client.Certified, 0)
		if took := time.Since(began); took > 7*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
