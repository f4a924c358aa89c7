package datagramserver_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

// Ten slow rounds outlast a try's limit twice. Each later try is accepted too, so none is astray.
func TestAnExpiryAfterSlowRoundsIsStillExpired(t *testing.T) {
	for gateways := 1; gateways <= 2; gateways++ {
		scenario(t, gateways, func(_ *testing.T, a *air) {
			a.Do(func() { a.Shards[0].Stalled = true })
			a.Every(3*time.Second, a.Certify)
			a.spend(a.client(client.Options{Timeout: time.Minute}), "expires", client.Expired)
		})
	}
}
