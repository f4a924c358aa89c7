package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
	"keelstone.example/keelstone/test/puppet"
)

const briefTimeout = 2 * time.Second

// slowClient returns a client with a brief timeout. Its two gateways hold each call for as long as delay says.
func slowClient(t *testing.T, delay func() time.Duration) *client.Client {
	history := puppet.NewHistory("bob").Wait(3)
	gateways := []*puppet.Gateway{puppet.New(history), puppet.New(history)}
	for _, g := range gateways {
		g.Front = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				select {
				case <-time.After(delay()):
					next.ServeHTTP(w, r)
				case <-t.Context().Done():
				}
			})
		}
	}
	urls, dial := puppet.InMemory(t, gateways...)
	c := surely(client.New(history.Network, client.Options{Gateways: urls, Dial: dial, Timeout: briefTimeout}))
	t.Cleanup(c.Close)
	return c
}

func errorOf[T any](_ T, err error) error { return err }

func TestNoReadOutlastsTheTimeout(t *testing.T) {
	for _, slowness := range []time.Duration{time.Hour, briefTimeout * 2 / 5} {
		bubble.Test(t, func(t *testing.T) {
			var delay atomic.Int64
			c, ctx := slowClient(t, func() time.Duration { return time.Duration(delay.Load()) }), t.Context()
			file := c.Verifier().ConsistencyFile(surely(c.Consistency(ctx, 1, 2)))
			delay.Store(int64(slowness))
			for name, read := range map[string]func() error{
				"status":      func() error { return errorOf(c.Status(ctx)) },
				"latest":      func() error { return errorOf(c.Latest(ctx)) },
				"round":       func() error { return errorOf(c.Round(ctx, 1)) },
				"consistency": func() error { return errorOf(c.Consistency(ctx, 1, 2)) },
				"refresh":     func() error { return errorOf(c.Refresh(ctx, file)) },
				"prove":       func() error { _, _, err := c.Prove(ctx, []proof.Hash{{}}, 0); return err },
			} {
				began := time.Now()
				if err := read(); time.Since(began) > briefTimeout {
					t.Errorf("with calls of %v, %s took %v: %v", slowness, name, time.Since(began), err)
				}
			}
		})
	}
}

func TestOneGatewayCannotUseUpABriefTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var next atomic.Int64
		c := slowClient(t, func() time.Duration { return time.Duration(next.Swap(0)) })
		next.Store(int64(time.Hour))
		if _, err := c.Latest(t.Context()); err != nil {
			t.Error(err)
		}
		next.Store(int64(time.Hour))
		if _, err := c.Status(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
