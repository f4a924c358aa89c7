package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
)

const (
	// Unruly clients all act on the same beat, which is what makes them a burden.
	beat = time.Second
	// A poller asks from its first beat on. The others act once the spend is overdue.
	overdueAfter = 2 * time.Second
	giveUpAfter  = 15 * time.Second
	maxWatched   = 1 << 20

	// On one beat, the clients that hang up share at most this many new connections.
	maxHangUps  = 64
	hangUpAfter = 200 * time.Millisecond
)

// habitNames are what users call the unruly kinds, in their order.
var habitNames = []string{"retry", "poll", "hang-up"}

// habits returns the kinds of request that the run's unruly clients send.
func (c Config) habits() (chosen []kind) {
	for i, name := range habitNames {
		if len(c.UnrulyHabits) == 0 || slices.Contains(c.UnrulyHabits, name) {
			chosen = append(chosen, firstUnruly+kind(i))
		}
	}
	return chosen
}

// watched holds the fresh spends whose unruly clients still want a proof.
type watched struct {
	mu     sync.Mutex
	spends []request
}

func (w *watched) add(q *request, inLine bool) {
	if q.contest.sentAt.Store(int64(q.at)); inLine {
		q.contest.sentAt.Store(int64(never))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.spends) < maxWatched {
		w.spends = append(w.spends, *q)
	}
}

// due forgets the spends that have a proof or are given up, and returns what
// the clients of the others send now.
func (w *watched) due(now time.Duration) (due []request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spends = slices.DeleteFunc(w.spends, func(q request) bool { return q.contest.decided() || q.contest.age(now) > giveUpAfter })
	for i := range w.spends {
		first := &w.spends[i]
		if age := first.contest.age(now); first.habit == polled && age > -beat || age >= overdueAfter {
			e := expectation{kind: first.habit, at: now, contest: first.contest, accepted: first.contest.accepted.Load()}
			due = append(due, request{expectation: e, spend: first.spend})
		}
	}
	return due
}

// age is how long ago its unruly client first sent it.
func (c *contest) age(now time.Duration) time.Duration { return now - time.Duration(c.sentAt.Load()) }

// pester plays the unruly clients until the run is over, and any line with it.
func (r *run) pester(ctx context.Context, rng *rand.Rand) {
	var hangingUp sync.WaitGroup
	defer hangingUp.Wait()
	for next := beat; next < r.Duration || r.PhonePatience > 0 && r.inFlight.Load() > 0; next = r.now().Truncate(beat) + beat {
		select {
		case <-time.After(next - r.now()):
		case <-ctx.Done():
			return
		}
		var brief []request
		for _, q := range r.watched.due(next) {
			if q.kind == abandoned {
				brief = append(brief, q)
				continue
			}
			if q.kind == polled {
				q.id = q.spend.StateID()
			}
			r.sendOn(r.route(&q, rng, part{}), &q)
		}
		for share := range slices.Chunk(brief, 1+len(brief)/maxHangUps) {
			calls := rng.Float64() < r.CallShare
			hangingUp.Go(func() { r.sendAndHangUp(ctx, share, calls) })
		}
	}
}

// sendAndHangUp sends spends on a new connection, and closes it before most can be answered.
func (r *run) sendAndHangUp(ctx context.Context, spends []request, calls bool) {
	ctx, cancel := context.WithTimeout(ctx, overdueAfter)
	defer cancel()
	conn := &connection{number: len(r.connections.all), calls: calls}
	err := conn.open(ctx, r.target, r.history != nil, r.receive)
	if err != nil {
		for i := range spends {
			r.report.update(&spends[i].expectation, (*Tally).countOffered)
			r.report.record(&spends[i].expectation, &client.Result{Outcome: client.Unknown}, r.now())
		}
		return
	}
	defer conn.Close()
	for i := range spends {
		r.sendOn(conn, &spends[i])
	}
	time.Sleep(hangUpAfter)
}
