package client_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/test/bubble"
)

// crowd is new phones on HTTPS, each of which spends once.
type crowd struct {
	*world
	devices *client.Devices
	// While dark, gateway 0's machine does not even take a connection.
	dark    atomic.Bool
	submits atomic.Int32 // spends that reached a shard
}

func newCrowd(t *testing.T, roundTrip time.Duration) *crowd {
	c := &crowd{world: newWorld(t, client.Options{})}
	for i := range c.wires {
		c.Stop(i)
		c.Start(i, c.withCertificate())
		c.wires[i].delay.Store(int64(roundTrip / 2))
	}
	c.devices = c.client.Devices(client.DeviceOptions{Calls: client.HTTPS, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		wait := roundTrip
		if c.dark.Load() && gatewayAt(address) == 0 {
			wait = time.Hour
		}
		select {
		case <-time.After(wait):
			return c.dial(ctx, network, address)
		case <-ctx.Done():
		case <-t.Context().Done():
		}
		return nil, &net.OpError{Op: "dial", Err: context.Canceled}
	}})
	c.Do(func() {
		c.Lose = func(_, _ string, m any) bool {
			if m, ok := m.(*wire.Submit); ok {
				c.submits.Add(int32(len(m.Tags)))
			}
			return false
		}
	})
	return c
}

// withCertificate configures a gateway for TLS. On loopback, devices take any certificate.
func (w *world) withCertificate() gateway.Config {
	key := chaintest.Key("gateway")
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	w.must(err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	w.must(err)
	both := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}))
	path := filepath.Join(w.t.TempDir(), "gateway.pem")
	w.must(os.WriteFile(path, both, 0o600))
	return gateway.Config{CertFile: path, KeyFile: path}
}

// arrive has this many phones spend, 20 ms apart, and returns their waits, shortest first.
func (c *crowd) arrive(count int) []time.Duration {
	waits := make([]time.Duration, count)
	var phones sync.WaitGroup
	for i := range count {
		phones.Go(func() {
			began, spend := time.Now(), c.Spend(i, "bob")
			if r, _ := c.devices.SpendSigned(c.t.Context(), "", spend.Signed()); r.Outcome != client.Certified {
				c.t.Errorf("spend %d is %v: %s", i, r.Outcome, r.Reason)
			}
			waits[i] = time.Since(began)
		})
		time.Sleep(20 * time.Millisecond)
	}
	phones.Wait()
	slices.Sort(waits)
	return waits
}

func TestNewPhonesGetPastALostGatewayWithinTwoSeconds(t *testing.T) {
	for name, lose := range map[string]func(*crowd){
		"killed": func(c *crowd) { c.Stop(0) },
		"frozen": func(c *crowd) { c.wires[0].frozen.Store(true) },
		"dark":   func(c *crowd) { c.wires[0].frozen.Store(true); c.dark.Store(true) },
	} {
		bubble.Run(t, name, func(t *testing.T) {
			c := newCrowd(t, 60*time.Millisecond)
			c.Every(time.Second, c.Certify)
			time.AfterFunc(1400*time.Millisecond, func() { lose(c) })
			waits := c.arrive(200)
			p99 := waits[len(waits)*99/100-1]
			t.Logf("p99 %v, longest %v, %d sent to shards", p99, waits[len(waits)-1], c.submits.Load())
			if p99 > 2*time.Second {
				t.Error("want a p99 of at most 2 s")
			}
		})
	}
}

func TestNewPhonesSendOneSpendEachHoweverSlowTheNetwork(t *testing.T) {
	for name, slow := range map[string]struct {
		roundTrip, round time.Duration
		connections      int32 // at most, for each phone
	}{
		"slow rounds": {60 * time.Millisecond, 4 * time.Second, 1},
		"slow links":  {300 * time.Millisecond, time.Second, 2},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			const phones = 20
			c := newCrowd(t, slow.roundTrip)
			c.Every(slow.round, c.Certify)
			c.arrive(phones)
			if dials := c.wires[0].dials.Load() + c.wires[1].dials.Load(); c.submits.Load() != phones || dials > phones*slow.connections {
				t.Fatalf("%d phones sent %d spends over %d connections", phones, c.submits.Load(), dials)
			}
		})
	}
}
