// Package streams carries many requests over one Exchange stream, by WebSocket or
// gRPC. A session's reader submits to the intake, and dispatchers encode the answers
// straight into its outbox. They never wait for the client: one that does not read is cut off.
package streams

import (
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/gateway/meters"
	"keelstone.example/keelstone/internal/sys/runqueue"
)

// Bounds on streams. docs/reference/api.md lists them for clients.
const (
	maxStreamPending = 1 << 15 // requests without a final answer

	// A stream is cut off when more than maxStreamBacklog bytes wait for its
	// client, or more than access.FairBacklog while all streams hold over maxBacklog.
	maxStreamBacklog = 64 << 20
	maxBacklog       = 512 << 20
)

const (
	heartbeatEvery     = time.Second // on a stream that is owed answers
	idleHeartbeatEvery = 25 * time.Second
)

var (
	cutOffTotal       = meters.Counter("cut_off_total", "Streams closed because their client did not read.")
	streamWritesTotal = meters.Counter("stream_writes_total", "Messages written to Exchange streams.")
)

// Service serves Exchange, and holds the open streams.
type Service struct {
	intake    *intake.Intake
	ancestry  *ancestry.Table
	briefHold time.Duration
	backlog   atomic.Int64 // bytes waiting for their clients
	writers   runqueue.Queue

	mu          sync.Mutex
	open        map[*session]struct{}
	closed      bool
	turningAway bool
	running     sync.WaitGroup
}

// New returns a service whose requests go to in.
func New(in *intake.Intake, hashes *ancestry.Table, timing dispatch.Timing) *Service {
	return &Service{intake: in, ancestry: hashes, briefHold: timing.BriefHold}
}

// Backlog returns the bytes that wait for clients to read them.
func (all *Service) Backlog() int64 { return all.backlog.Load() }

// Wait returns when every stream has ended.
func (all *Service) Wait() { all.running.Wait() }

func (all *Service) add(s *session) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.closed || all.turningAway {
		return false
	}
	if all.open == nil {
		all.open = map[*session]struct{}{}
	}
	all.open[s] = struct{}{}
	all.running.Add(1)
	return true
}

func (all *Service) remove(s *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.open, s)
	all.running.Done()
}

// Sweep cuts off clients that have stopped reading, and ends outdated streams before they
// are next used. One sweep a second is cheaper than a deadline on every write.
// An unfit gateway also ends the streams that came by a proxy, whose clients have no other way to leave.
// That is asked under the lock, so that no stream is ended for how things stood before it opened.
func (all *Service) Sweep(isUnfit func() bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now, unfit := clock.Now(), isUnfit()
	for s := range all.open {
		if since := clock.Instant(s.writingSince.Load()); since != 0 && now-since > conns.WriteTimeout {
			cutOffTotal.Inc()
			s.close()
		} else if _, outdated := s.token.Check(); outdated || unfit && s.socket.Proxied() || s.givesWay(now) {
			s.close()
		}
	}
}

// TurnAway, while it is on, cuts off every stream, old or new. A client retries a
// refusal at the same gateway for seconds, but leaves a broken stream's at once.
func (all *Service) TurnAway(on bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.turningAway = on
	if on {
		for s := range all.open {
			s.close()
		}
	}
}

// CloseAll cuts off every stream, and refuses new ones.
func (all *Service) CloseAll() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.closed = true
	for s := range all.open {
		s.close()
	}
}
