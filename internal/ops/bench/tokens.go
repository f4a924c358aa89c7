package bench

import (
	"crypto/ed25519"
	"crypto/rand"
	"runtime"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

const (
	tokenLife = 10 * time.Minute
	// maxStock takes about 600 MB.
	maxStock = 2_500_000
)

// deviceTokens does what a wallet maker's server does for each new device.
type deviceTokens struct {
	maker   ed25519.PrivateKey // nil if all phones show bench's own token
	network proof.Hash
	// stock was signed before the run, and is handed out until stockUntil.
	stock      chan string
	stockUntil time.Time
}

// newDeviceTokens uses any wait for the start to sign the run's tokens, which are otherwise an eighth of bench's work.
func newDeviceTokens(c Config) *deviceTokens {
	d := &deviceTokens{maker: c.PhoneMaker, network: c.Network.ID, stockUntil: c.Start.Add(tokenLife / 2)}
	if d.maker == nil || c.Start.IsZero() {
		return d
	}
	spends, reads := c.peakRate()
	workers := runtime.GOMAXPROCS(0)
	d.stock = make(chan string, int(min((spends+reads)*c.PhoneShare*min(c.Duration, tokenLife/2).Seconds(), maxStock)))
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for left := cap(d.stock) / workers; left > 0 && time.Until(c.Start) > connectTime; left-- {
				d.stock <- d.sign(c.Start)
			}
		})
	}
	group.Wait()
	return d
}

// next returns a token that no other phone has.
func (d *deviceTokens) next() string {
	if d.maker == nil {
		return ""
	}
	now := time.Now()
	if now.Before(d.stockUntil) {
		select {
		case token := <-d.stock:
			return token
		default:
		}
	}
	return d.sign(now)
}

func (d *deviceTokens) sign(from time.Time) string {
	return access.MintDeviceToken(d.maker, d.network, rand.Text(), from.Add(tokenLife))
}
