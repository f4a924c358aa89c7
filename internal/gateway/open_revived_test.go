package gateway_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/test/known"
)

// The first connection breaks at the client's end. What was written to it reaches the gateway only after a second try has expired.
func TestOpenATryThatWasLostWithItsConnectionRevivesNoExpiredSpend(t *testing.T) {
	t.Run("of the same call", func(t *testing.T) { loseATry(t, false) })
	t.Run("of an earlier call", func(t *testing.T) { loseATry(t, true) })
}

func loseATry(t *testing.T, callsTwice bool) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		n.Start(0, gateway.Config{})
		n.Every(time.Second, n.Certify)
		time.Sleep(time.Second)
		n.Do(func() { n.Shards[0].Stalled = true })
		var broken atomic.Bool
		arrive := make(chan struct{})
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			far, err := n.Dial(ctx, network, address)
			if err != nil || broken.Swap(true) {
				return far, err
			}
			near, middle := net.Pipe()
			time.AfterFunc(100*time.Millisecond, func() { middle.Close() })
			go func() {
				far.Close()
				written, _ := io.ReadAll(middle)
				<-arrive
				if late, err := n.Dial(t.Context(), network, address); err == nil {
					time.AfterFunc(time.Second, func() { late.Close() })
					go io.Copy(io.Discard, late) //nolint:errcheck // nobody hears the answer
					_, _ = late.Write(written)
				}
			}()
			return near, nil
		}
		c, _ := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: dial, Timeout: time.Minute})
		defer c.Close()
		if callsTwice {
			ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
			defer cancel()
			_, _ = c.Spend(ctx, n.Spend("voucher", "bob")) // it is unknown
		}
		result, _ := c.Spend(t.Context(), n.Spend("voucher", "bob"))
		close(arrive)
		time.Sleep(2 * time.Second)
		n.Do(func() {
			entries := len(n.Shards[0].Log)
			known.Check(t, result.Outcome != client.Expired || entries == 1, "the spend is %v, and has been logged %d times", result.Outcome, entries)
		})
	})
}
