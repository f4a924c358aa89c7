package mirror

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// An archive that is out of reach, or that nobody writes to, shows the mirror the same: no new round.
func TestAMirrorSaysUnspentOnlyWhileRoundsReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(chaintest.GenesisTime.Add(time.Second)))
		w, spend := newWorld(t, "following"), proof.Hash{}
		m, err := Open(t.Context(), Options{Network: w.Network, Bucket: w.bucket, Dir: w.dir, To: Forever, Patience: time.Hour, Log: slog.New(slog.DiscardHandler)})
		w.must(err)
		defer m.Close()
		listener := gatewaytest.NewListener("127.0.0.1")
		front, err := m.Serve(listener)
		w.must(err)
		defer front.Close()
		ctx, stop := context.WithCancel(t.Context())
		ran := make(chan error)
		go func() { ran <- m.Run(ctx) }()
		defer func() { stop(); t.Log(<-ran) }()
		c, err := client.New(w.Network, client.Options{
			Gateways: []string{"http://127.0.0.1:7500"}, Timeout: 2 * time.Second,
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.Dial(ctx, "127.0.0.1") },
		})
		w.must(err)
		defer c.Close()

		w.certify(w.fresh(1)...)
		time.Sleep(time.Second)
		// This spend is certified already, and the archive is late.
		late := w.fresh(1)
		leaves := w.bind(late)
		time.Sleep(time.Until(time.UnixMilli(w.Latest().Header.Time).Add(100 * time.Millisecond)))
		var archiving sync.WaitGroup
		archiving.Go(func() {
			time.Sleep(300 * time.Millisecond)
			w.archiveRun(archive.Run{Leaves: leaves}, late)
			time.Sleep(600 * time.Millisecond)
			w.certify(w.fresh(1)...)
		})
		var lookups sync.WaitGroup
		lookups.Go(func() {
			if r, err := c.Lookup(ctx, leaves[0].ID, 0); r.Outcome != client.Spent {
				t.Errorf("a state whose round is on its way is %v: %v", r.Outcome, err)
			}
		})
		if r, err := c.Lookup(ctx, spend, 0); r.Outcome != client.Unspent {
			t.Errorf("a mirror that follows says %v: %v", r.Outcome, err)
		}
		lookups.Wait()
		archiving.Wait()
		time.Sleep(6 * time.Second)
		if r, err := c.Lookup(ctx, spend, 0); err == nil {
			t.Errorf("7 s after its last round, the mirror says %v", r.Outcome)
		}
		if _, err := c.Round(ctx, 4); err == nil || strings.Contains(err.Error(), "not certified yet") {
			t.Errorf("a later round: %v", err)
		}
		if r, err := c.Lookup(ctx, w.all()[0].ID, 0); r.Outcome != client.Spent {
			t.Errorf("a spent state is %v: %v", r.Outcome, err)
		}
		_, err = c.Latest(ctx)
		w.must(err)
	})
}
