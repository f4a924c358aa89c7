package intake

import (
	"cmp"
	"context"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/sys/parallel"
)

// Load is what the carriers measure of themselves.
type Load struct {
	// Reading and Answering are how long the oldest request has waited to be read, and the oldest answer to be sent.
	Reading, Answering time.Duration
	// Unsent counts the final answers that wait to be sent.
	Unsent int
	// Memory is the share of the callers' memory that is in use.
	Memory float64
	// Line is how long a phone would wait for a turn.
	Line time.Duration
	// SocketBehind is whether datagrams have been coming faster than they are read.
	SocketBehind bool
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
	if max(signs.Requests, signs.Answers) >= longWait {
		in.behindAt.Store(int64(clock.Now()))
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.controller.Observe(clock.Now(), signs)
	in.view.Full.Store(in.controller.InSurge())
	in.view.Crowded.Store(in.controller.Crowded())
	admittedRate.Set(in.controller.Rate())
}

const longWait = 300 * time.Millisecond

// BehindSince reports whether a request or an answer has waited long for this gateway's own cores, after some time.
func (in *Intake) BehindSince(since clock.Instant) bool {
	return clock.Instant(in.behindAt.Load()) > max(since, 0)
}

func (in *Intake) signs(now clock.Instant, carriers Load) admission.Signs {
	some, all := in.view.ShardsRefuse(now)
	sentBefore := in.sent
	in.sent = in.finished.Load() - int64(carriers.Unsent)
	return admission.Signs{
		Requests:     carriers.Reading,
		Answers:      in.dispatchers.behind(now) + carriers.Answering,
		InFlight:     in.dispatchers.inFlight() + carriers.Unsent,
		Shards:       in.view.ShardsWait(),
		Line:         carriers.Line,
		SocketBehind: carriers.SocketBehind,
		Stuck:        in.view.Stuck(now),
		Backlog:      in.view.CatchingUp(),
		Paused:       in.view.Chain.Paused(),
		Cores:        float64(parallel.Cores()),
		Processor:    in.takeProcessor(),
		Memory:       max(carriers.Memory, float64(in.Pending())/maxPending),
		ShardsRefuse: some,
		Flooded:      all,
		Finished:     int(in.sent - sentBefore),
	}
}

// takeProcessor returns the processor time used since the last call.
func (in *Intake) takeProcessor() time.Duration {
	if in.processor == nil {
		return 0
	}
	before := in.used
	in.used = in.processor()
	return in.used - cmp.Or(before, in.used) // starting is no request's cost
}

// NoteTrip takes the time from a Key's sending to the arrival of a Request that was admitted.
// It reports whether to note the request's repeat.
func (in *Intake) NoteTrip(from admission.Sender, trip time.Duration) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.controller.NoteTrip(from, trip)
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
