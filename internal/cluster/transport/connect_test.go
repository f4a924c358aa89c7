package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/sys/sockets"
)

func TestADeadAddressOfAPeerCostsNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ips := []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::2"), netip.MustParseAddr("192.0.2.1")}
		var peers lastReached
		for _, step := range []struct {
			name  string
			live  netip.Addr
			took  time.Duration
			dials int32
		}{
			{"at first", ips[2], 0, 3},
			{"again", ips[2], 0, 1},
			{"once the live address has died", ips[1], sockets.HeadStart, 2},
			{"after that", ips[1], 0, 1},
		} {
			var dials atomic.Int32
			began := time.Now()
			_, err := peers.race(t.Context(), "peer:7400", ips, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
				if dials.Add(1); ip != step.live {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				conn, _ := net.Pipe()
				return conn, nil
			})
			synctest.Wait()
			if took := time.Since(began); err != nil || took != step.took || dials.Load() != step.dials {
				t.Errorf("%s: %d dials in %v, %v", step.name, dials.Load(), took, err)
			}
		}
	})
}
