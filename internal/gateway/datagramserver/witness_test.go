package datagramserver_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
)

// spendAfterRestart is one run of a phone's wallet.
func (a *air) spendAfterRestart(record client.Folder, name any) (client.Result, error) {
	c := a.client(client.Options{Sent: record})
	defer c.Close()
	time.AfterFunc(time.Second, a.Certify)
	return c.Spend(a.t.Context(), a.Spend(name, "payload"))
}

func TestAPhoneLinksItsRoundsWithNoHandshakeUnlessTheNetworkHasStalled(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		record := client.Folder(t.TempDir())
		for i, step := range []struct {
			gap        time.Duration
			handshakes int
		}{{time.Second, 0}, {1200 * time.Millisecond, 0}, {2 * time.Second, 1}, {time.Second, 1}} {
			a.CertifyAfter(step.gap)
			if r, err := a.spendAfterRestart(record, i); r.Outcome != client.Certified || a.https != step.handshakes {
				t.Fatalf("step %d: %v, %v, after %d handshakes", i, r.Outcome, err, a.https)
			}
		}
	})
}

func TestAPhoneReportsANetworkThatWentBackAndRanPastItsRound(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		record := client.Folder(t.TempDir())
		first, _ := a.spendAfterRestart(record, "voucher")
		a.Network = a.PutBack(1)
		for range 20 { // it has lost only the one round, and no time in starting
			a.CertifyAfter(time.Second)
		}
		var reported atomic.Bool
		a.Do(func() {
			a.Lose = func(_, _ string, m any) bool {
				if shown, ok := m.(*wire.Witnessed); ok && shown.Round.Header == first.Checkpoint.Header {
					reported.Store(true)
				}
				return false
			}
		})
		a.start(0, gateway.Config{})
		r, err := a.spendAfterRestart(record, "voucher")
		if _, forked := errors.AsType[*client.ForkError](err); !forked || r.Outcome != client.Unknown || !reported.Load() {
			t.Errorf("%v, %v; reported: %v", r.Outcome, err, reported.Load())
		}
	})
}
