package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// maxOpening bounds the connections being opened, or closed, at once.
const maxOpening = 64

// connection is a sender and the requests that wait on it. A tag is an index into pending.
type connection struct {
	sender
	number  int
	calls   bool                             // it carries single calls, and is no stream
	phones  bool                             // each of its calls comes from a new phone
	patient bool                             // each of those waits for a turn
	seen    atomic.Pointer[proof.Checkpoint] // the last one that the judge compared

	mu      sync.Mutex
	pending []expectation
	free    []uint32
}

func (c *connection) open(ctx context.Context, t target, interim bool, onResult func(*connection, *client.Result, *trip)) error {
	s, err := t.open(ctx, c.calls, client.StreamOptions{
		Interim: interim, MaxPending: maxInFlight,
		OnResult: func(result *client.Result) { onResult(c, result, nil) },
	})
	if err == nil {
		c.sender = s
	}
	return err
}

func (c *connection) hold(e *expectation) (tag uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.free); n > 0 {
		tag, c.free = uint64(c.free[n-1]), c.free[:n-1]
		c.pending[tag] = *e
		return tag
	}
	c.pending = append(c.pending, *e)
	return uint64(len(c.pending) - 1)
}

// recall returns what a tag stands for, and frees the tag after a final result.
func (c *connection) recall(tag uint64, final bool) expectation {
	c.mu.Lock()
	defer c.mu.Unlock()
	if final {
		c.free = append(c.free, uint32(tag))
	}
	return c.pending[tag]
}

// connections are all of a run's: first those for single calls, then the streams.
type connections struct {
	all       []*connection
	callers   int
	callShare float64

	phones, patient []*connection
	phoneShare      float64
}

func newConnections(count int, callShare float64) *connections {
	c := &connections{callers: int(math.Round(float64(count) * callShare)), callShare: callShare}
	if callShare > 0 && callShare < 1 {
		c.callers = min(max(c.callers, 1), count-1)
	}
	for number := range count {
		c.all = append(c.all, &connection{number: number, calls: number < c.callers})
	}
	return c
}

func (c *connections) open(ctx context.Context, t target, interim bool, onResult func(*connection, *client.Result, *trip)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOpening)
	for _, conn := range c.all {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := conn.open(ctx, t, interim, onResult); err != nil {
				return fmt.Errorf("connection %d of %d: %w", conn.number+1, len(c.all), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *connections) openPhones(r *run) error {
	var groups []phoneGroup
	add := func(patient bool) (added []*connection) {
		for range phoneGroups {
			conn := &connection{number: len(c.all) + 1, calls: true, phones: true, patient: patient}
			g := phoneGroup{onResult: func(result *client.Result, t *trip) { r.receive(conn, result, t) }}
			if patient {
				g.onTurn = func(tag uint64) { r.noteTurn(conn.recall(tag, false).contest) }
			}
			added, groups = append(added, conn), append(groups, g)
		}
		return added
	}
	if c.phones = add(false); r.PhonePatience > 0 {
		c.patient = add(true)
	}
	senders, err := r.target.openPhones(r.Config, &r.report.Phones, r.behind, groups)
	for i, conn := range slices.Concat(c.phones, c.patient)[:len(senders)] {
		conn.sender = senders[i]
	}
	c.phoneShare = r.PhoneShare
	return err
}

// close returns once every request has had its final result.
func (c *connections) close() {
	var group errgroup.Group
	group.SetLimit(maxOpening)
	for _, conn := range slices.Concat(c.all, c.phones, c.patient) {
		if conn.sender != nil {
			group.Go(func() error { conn.Close(); return nil })
		}
	}
	_ = group.Wait() // no member fails
}

// ofTerminal returns a terminal's own connection, which is a stream if there are any.
func (c *connections) ofTerminal(terminal uint32) *connection {
	among := c.all[c.callers%len(c.all):]
	return among[int(terminal)%len(among)]
}

// part is one of so many even shares of something. As a part of the connections, the zero value is all of them.
type part struct{ number, of int }

// pick chooses a connection for one request, from one part of them if there are enough.
func (c *connections) pick(rng *rand.Rand, p part) *connection {
	if c.phoneShare > 0 && rng.Float64() < c.phoneShare {
		return c.phones[rng.IntN(len(c.phones))]
	}
	among := c.all[c.callers:]
	if rng.Float64() < c.callShare {
		among = c.all[:c.callers]
	}
	if rng.Float64() < busyShare {
		among = among[:(len(among)+99)/100]
	}
	if p.of == 0 || len(among) < p.of {
		return among[rng.IntN(len(among))]
	}
	return among[p.number+p.of*rng.IntN((len(among)-p.number+p.of-1)/p.of)]
}
