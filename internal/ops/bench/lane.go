package bench

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// laneRate is the most fresh spends a second that one lane is given.
	laneRate = 50_000
	// A lane plans at most laneBatches ahead, each bounded in size and in time.
	laneBatches   = 8
	batchRequests = 2048
	batchSpan     = 25 * time.Millisecond
	// minNap keeps a pacer from waking for every request. A request may be
	// sent this late, and that counts towards its wait.
	minNap = 250 * time.Microsecond
)

// lane is a planner and a pacer, each with a goroutine.
type lane struct {
	planned, spare chan []request
	rng            *rand.Rand // the pacer's
}

// startLane starts planning, so that the first batches are ready when the clock starts.
func startLane(ctx context.Context, plan planner, rng *rand.Rand) *lane {
	l := &lane{planned: make(chan []request, laneBatches), spare: make(chan []request, laneBatches), rng: rng}
	for range laneBatches {
		l.spare <- nil
	}
	go func() {
		defer close(l.planned)
		for more := true; more; {
			select {
			case batch := <-l.spare:
				batch, more = fill(batch[:0], plan)
				l.planned <- batch
			case <-ctx.Done():
				return
			}
		}
	}()
	return l
}

func fill(batch []request, plan planner) (_ []request, more bool) {
	for n := 0; n == 0 || n < batchRequests && batch[n-1].at-batch[0].at < batchSpan; n++ {
		batch = append(batch, request{})
		planned := plan(&batch[n])
		if !planned {
			return batch[:n], false
		}
	}
	return batch, true
}

// pace sends each request at its time, or at once if that has passed.
func (l *lane) pace(ctx context.Context, r *run) {
	nap := time.NewTimer(0)
	defer func() {
		r.nextDue.Store(int64(never))
		for range l.planned { // until the planner has stopped too
		}
	}()
	for batch := range l.planned {
		for i := range batch {
			request := &batch[i]
			now := r.now()
			r.nextDue.Store(int64(request.at))
			if now < request.at {
				nap.Reset(max(request.at-now, minNap))
				select {
				case <-nap.C:
					now = r.now()
				case <-ctx.Done():
					return
				}
			}
			r.report.SendLag.record(now - request.at)
			r.send(request, l.rng)
		}
		if ctx.Err() != nil {
			return
		}
		l.spare <- batch
	}
}
