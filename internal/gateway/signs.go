package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// watchSigns measures each stage for the admission controller, until ctx ends.
func (g *Gateway) watchSigns(ctx context.Context) {
	in := &g.intake
	ticker := time.NewTicker(in.controller.Interval())
	defer ticker.Stop()
	for ctx.Err() == nil {
		signs := g.signs(clock())
		in.outOfMemory.Store(signs.Memory >= 1)
		in.mu.Lock()
		in.controller.Observe(clock(), signs)
		admittedRate.Set(in.controller.Rate())
		in.mu.Unlock()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (g *Gateway) signs(now instant) admission.Signs {
	reader, answer, unsent := g.connections.usher.waits(now)
	if server := g.datagrams.Load(); server != nil {
		waited, proofs := server.Unsent()
		answer, unsent = max(answer, waited), unsent+proofs
	}
	return admission.Signs{
		Requests:     reader,
		Link:         g.shards.quickest(now),
		Answers:      g.dispatchers.behind(now) + answer,
		Memory:       max(g.access.Memory.Used(), float64(g.dispatchers.pending())/maxPending),
		ShardsRefuse: g.shards.refusing(now),
		Finished:     g.shards.finished.Load() - int64(unsent),
	}
}

// shardWatch follows the shards' answers.
type shardWatch struct {
	finished  atomic.Int64 // final answers
	refusedAt atomic.Int64 // an instant: the last refusal for overload
	// The result of the last window, and the instant of its end.
	result, resultAt atomic.Int64

	mu       sync.Mutex
	began    instant
	answers  int
	shortest time.Duration
}

const (
	linkWindow = 250 * time.Millisecond
	// minAnswers keeps a few requests that had their own reasons to wait from speaking for the link.
	minAnswers = 32
)

// answered notes how long a request took that waits for no round.
func (w *shardWatch) answered(waited time.Duration, now instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.answers == 0 {
		w.began, w.shortest = now, waited
	}
	w.answers++
	w.shortest = min(w.shortest, waited)
	if w.answers >= minAnswers && now-w.began >= linkWindow {
		w.result.Store(int64(w.shortest))
		w.resultAt.Store(int64(now))
		w.answers = 0
	}
}

// quickest returns the shortest wait of the last window. It lapses, since a
// gateway that refuses everything gets no more answers.
func (w *shardWatch) quickest(now instant) time.Duration {
	if now-instant(w.resultAt.Load()) > 2*linkWindow {
		return 0
	}
	return time.Duration(w.result.Load())
}

func (w *shardWatch) refusing(now instant) bool {
	refusedAt := instant(w.refusedAt.Load())
	return refusedAt != 0 && now-refusedAt < time.Second
}
