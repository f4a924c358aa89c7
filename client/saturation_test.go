package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// bottleneck is a gateway's link to all its clients. Each connection keeps one
// packet in its queue, and sends a lost one again after a timeout that doubles.
type bottleneck struct {
	perByte time.Duration
	queue   time.Duration // it drops what would wait longer, and 3% of the rest

	mu        sync.Mutex
	busyUntil time.Time
}

// enqueue returns how long a packet takes, unless it is dropped.
func (b *bottleneck) enqueue(size int) (wait time.Duration, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait = max(time.Until(b.busyUntil), 0)
	if wait > b.queue || rand.N(100) < 3 {
		return wait, false
	}
	wait += time.Duration(size) * b.perByte
	b.busyUntil = time.Now().Add(wait)
	return wait, true
}

// cross returns once a packet has arrived.
func (b *bottleneck) cross(ctx context.Context, size int) {
	for timeout, arrived := 200*time.Millisecond, false; !arrived && ctx.Err() == nil; timeout *= 2 {
		var wait time.Duration
		wait, arrived = b.enqueue(size)
		if !arrived {
			wait = wait/2 + timeout + rand.N(timeout/4)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// relay copies in packets, and calls cross for each.
func relay(from, to net.Conn, cross func(size int)) {
	defer to.Close()
	for packet := make([]byte, 1500); ; {
		n, err := from.Read(packet)
		if err != nil {
			return
		}
		cross(n)
		if _, err := to.Write(packet[:n]); err != nil {
			return
		}
	}
}

// dialNarrow returns a way to dial that puts each gateway behind a bottleneck.
func (w *world) dialNarrow(perByte, queue time.Duration) func(context.Context, string, string) (net.Conn, error) {
	links := [2]bottleneck{{perByte: perByte, queue: queue}, {perByte: perByte, queue: queue}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		far, err := w.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		cross := func(size int) { links[gatewayAt(address)].cross(w.t.Context(), size) }
		cross(100) // TCP's handshake
		near, middle := net.Pipe()
		go relay(middle, far, func(int) {})
		go relay(far, middle, cross)
		return near, nil
	}
}

// offer sends 800 spends a second for 15 s, through 160 clients with a stream each.
// It returns how many were certified, and how many reached a shard, in percent.
func (w *world) offer(o client.Options) (certified, submitted int64) {
	const spends = 800 * 15
	var proofs, submits atomic.Int64
	w.Do(func() {
		w.Lose = func(_, _ string, m any) bool {
			if m, ok := m.(*wire.Submit); ok {
				submits.Add(int64(len(m.Tags)))
			}
			return false
		}
	})
	streams := make([]*client.Stream, 160)
	for i := range streams {
		c, err := client.New(w.Public(), o)
		w.must(err)
		streams[i], err = c.OpenStream(w.t.Context(), client.StreamOptions{OnResult: func(r *client.Result) {
			if r.Outcome == client.Certified {
				proofs.Add(1)
			}
		}})
		w.must(err)
		w.t.Cleanup(streams[i].Close)
	}
	w.Every(time.Second, w.Certify)
	for i := range spends {
		w.must(streams[i%len(streams)].Spend(0, new(w.Spend(i, "bob"))))
		time.Sleep(time.Second / 800)
	}
	for _, s := range streams {
		w.must(s.Drain(w.t.Context()))
	}
	return proofs.Load() * 100 / spends, submits.Load() * 100 / spends
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func TestSecondTriesDoNotSwampGatewaysWhoseLinksAreFull(t *testing.T) {
	for name, c := range map[string]struct {
		perByte, queue time.Duration
		want           int64
	}{
		"short queue": {4500, 50 * time.Millisecond, 90},
		"long queue":  {6000, 200 * time.Millisecond, 60},
		"no limit":    {6000, time.Hour, 90},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, client.Options{})
				certified, submitted := w.offer(client.Options{Dial: w.dialNarrow(c.perByte, c.queue)})
				t.Logf("%d%% certified, %d%% submitted", certified, submitted)
				if certified < c.want {
					t.Errorf("want at least %d%% certified", c.want)
				}
			})
		})
	}
}
