package mirror

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// serve starts a mirror that follows a new world, and returns a client of it.
func serve(t *testing.T, timeout time.Duration) (*world, *client.Client) {
	time.Sleep(time.Until(chaintest.GenesisTime.Add(time.Second)))
	w := newWorld(t, "following")
	m, err := Open(t.Context(), Options{Network: w.Network, Bucket: w.bucket, Dir: w.dir, To: Forever, Patience: time.Hour, Log: slog.New(slog.DiscardHandler)})
	w.must(err)
	t.Cleanup(func() { m.Close() })
	listener := gatewaytest.NewListener("127.0.0.1")
	front, err := m.Serve(listener)
	w.must(err)
	t.Cleanup(front.Close)
	ctx, stop := context.WithCancel(t.Context())
	ran := make(chan error)
	go func() { ran <- m.Run(ctx) }()
	t.Cleanup(func() { stop(); t.Log(<-ran) })
	c, err := client.New(w.Network, client.Options{
		Gateways: []string{"http://127.0.0.1:7500"}, Timeout: timeout, MaxAge: w.Network.MaxAge(),
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.Dial(ctx, "127.0.0.1") },
	})
	w.must(err)
	t.Cleanup(func() { c.Close() })
	return w, c
}

// An archive that is out of reach, or that nobody writes to, shows the mirror the same: no new round.
func TestAMirrorSaysUnspentOnlyWhileRoundsReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := serve(t, 2*time.Second)
		ctx, spend := t.Context(), proof.Hash{}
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
		_, err := c.Latest(ctx)
		w.must(err)
	})
}

// archiveLate gives the archive a number of rounds, each of them late by lag.
func (w *world) archiveLate(rounds int, lag time.Duration) {
	for range rounds {
		spends := w.fresh(1)
		leaves := w.bind(spends)
		time.Sleep(time.Until(time.UnixMilli(w.Latest().Header.Time).Add(lag)))
		w.archiveRun(archive.Run{Leaves: leaves}, spends)
	}
}

func TestALateMirrorAnswersEveryLookupThatCanWaitForItsRound(t *testing.T) {
	for name, test := range map[string]struct {
		lag, every time.Duration
		lookups    int
		// Only those that come this late in a round get a newer one within a lookup's life.
		from time.Duration
	}{
		"the wait is not taken for a full link":      {lag: 1500 * time.Millisecond, every: time.Millisecond, lookups: 7000},
		"each round is too old just before the next": {lag: 4300 * time.Millisecond, every: time.Second, lookups: 5, from: 900 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, c := serve(t, 6*time.Second)
				var running sync.WaitGroup
				var failed atomic.Int64
				running.Go(func() { w.archiveLate(18, test.lag) })
				time.Sleep(7*time.Second + test.from)
				for i := range test.lookups {
					running.Go(func() {
						began := time.Now()
						r, err := c.Lookup(t.Context(), proof.Hash{byte(i), byte(i >> 8)}, 0)
						// A lookup that takes longer was refused, and sent again.
						if took := time.Since(began); (r.Outcome != client.Unspent || took > test.lag+1500*time.Millisecond) && failed.Add(1) == 1 {
							t.Errorf("after %v, lookup %d is %v: %v", took, i, r.Outcome, err)
						}
					})
					time.Sleep(test.every)
				}
				running.Wait()
			})
		})
	}
}

func TestAMirrorThatIsTooLateSaysSoAndBlamesNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := serve(t, 6*time.Second)
		var running sync.WaitGroup
		running.Go(func() { w.archiveLate(12, 4700*time.Millisecond) })
		time.Sleep(7100 * time.Millisecond)
		if r, err := c.Lookup(t.Context(), proof.Hash{}, 0); err == nil || !strings.Contains(err.Error(), "mirror gets its rounds too late") {
			t.Errorf("it says %v: %v", r.Outcome, err)
		}
		running.Wait()
	})
}

func TestAMirrorCallsNoNodeReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := serve(t, 2*time.Second)
		w.certify(w.fresh(1)...)
		time.Sleep(10 * time.Second)
		status, err := c.Status(t.Context())
		w.must(err)
		if len(status.Nodes) == 0 || slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Ready }) {
			t.Errorf("`status --require all` would pass, by %+v", status.Nodes)
		}
	})
}
