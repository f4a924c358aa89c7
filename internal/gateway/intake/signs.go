package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
)

// Load is what the carriers measure of themselves.
type Load struct {
	// Reading and Answering are how long the oldest request has waited to be read, and the oldest answer to be sent.
	Reading, Answering time.Duration
	// Unsent counts the final answers that wait to be sent.
	Unsent int
	// Memory is the share of the callers' memory that is in use.
	Memory float64
}

// Watch measures each stage for the admission controller, until ctx ends.
func (in *Intake) Watch(ctx context.Context, carriers func(now clock.Instant) Load) {
	ticker := time.NewTicker(in.controller.Interval())
	defer ticker.Stop()
	for ctx.Err() == nil {
		now := clock.Now()
		in.Observe(in.signs(now, carriers(now)))
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// Observe sets the admitted rate from one measurement.
func (in *Intake) Observe(signs admission.Signs) {
	in.outOfMemory.Store(signs.Memory >= 1)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.controller.Observe(clock.Now(), signs)
	admittedRate.Set(in.controller.Rate())
}

func (in *Intake) signs(now clock.Instant, carriers Load) admission.Signs {
	return admission.Signs{
		Requests:     carriers.Reading,
		Link:         in.shards.quickest(now),
		Answers:      in.dispatchers.behind(now) + carriers.Answering,
		Memory:       max(carriers.Memory, float64(in.Pending())/maxPending),
		ShardsRefuse: in.shards.refusing(now),
		Finished:     in.shards.finished.Load() - int64(carriers.Unsent),
	}
}

// shardWatch follows the shards' answers.
type shardWatch struct {
	noLink bool // see Config.NoShardLink

	finished  atomic.Int64 // final answers
	refusedAt atomic.Int64 // an instant: the last refusal for overload
	// The result of the last window, and the instant of its end.
	result, resultAt atomic.Int64

	mu       sync.Mutex
	began    clock.Instant
	answers  int
	shortest time.Duration
}

const (
	linkWindow = 250 * time.Millisecond
	// minAnswers keeps a few requests that had their own reasons to wait from speaking for the link.
	minAnswers = 32
)

// answered notes how long a request took that waits for no round.
func (w *shardWatch) answered(waited time.Duration, now clock.Instant) {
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
func (w *shardWatch) quickest(now clock.Instant) time.Duration {
	if w.noLink || now-clock.Instant(w.resultAt.Load()) > 2*linkWindow {
		return 0
	}
	return time.Duration(w.result.Load())
}

func (w *shardWatch) refusing(now clock.Instant) bool {
	refusedAt := clock.Instant(w.refusedAt.Load())
	return refusedAt != 0 && now-refusedAt < time.Second
}

// NoteTrip takes the time from a Key's sending to the arrival of a Request that was admitted.
func (in *Intake) NoteTrip(trip time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.controller.NoteTrip(trip)
}

// NoteRepeat counts an admitted request that its phone has sent again.
func (in *Intake) NoteRepeat() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.controller.NoteRepeat()
}

// Rate returns the requests that are admitted in a second.
func (in *Intake) Rate() float64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.controller.Rate()
}
