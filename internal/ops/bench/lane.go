package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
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
	part           part       // of the connections
	due            []routed
}

// startLane starts planning, so that the first batches are ready when the clock starts.
func startLane(ctx context.Context, plan planner, rng *rand.Rand, p part) *lane {
	l := &lane{planned: make(chan []request, laneBatches), spare: make(chan []request, laneBatches), rng: rng, part: p}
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
		for left := batch; len(left) > 0; {
			r.nextDue.Store(int64(left[0].at))
			if early := left[0].at - r.now(); early > 0 {
				nap.Reset(max(early, minNap))
				select {
				case <-nap.C:
				case <-ctx.Done():
					return
				}
			}
			left = left[l.sendDue(r, left):]
		}
		if ctx.Err() != nil {
			return
		}
		l.spare <- batch
	}
}

// sendDue sends the requests whose time has come, and returns how many those are. It takes them
// connection by connection, so a lane that is late needs fewer writes, and can catch up.
func (l *lane) sendDue(r *run, requests []request) int {
	l.due = l.due[:0]
	for now := r.now(); len(l.due) < len(requests) && requests[len(l.due)].at <= now; {
		q := &requests[len(l.due)]
		conn := r.route(q, l.rng, l.part)
		l.due = append(l.due, routed{conn.number, conn, q})
	}
	slices.SortFunc(l.due, func(a, b routed) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.request.at, b.request.at))
	})
	for _, d := range l.due {
		r.report.SendLag.record(r.now() - d.request.at)
		r.sendOn(d.conn, d.request)
	}
	return len(l.due)
}

// routed is a request and the connection that it will take.
type routed struct {
	number  int // the connection's
	conn    *connection
	request *request
}
