package reads

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// maxFetches bounds the old rounds and consistency proofs being asked of replicas.
const maxFetches = 256

// replies matches the replicas' replies to the calls that wait for them.
type replies struct {
	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan any
}

func newReplies() *replies { return &replies{lastID: rand.Uint64(), waiting: map[uint64]chan any{}} }

// expect returns a request ID and where its reply will come, or nil if room are waiting.
func (r *replies) expect(room int) (uint64, chan any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) >= room {
		return 0, nil
	}
	r.lastID++
	r.waiting[r.lastID] = make(chan any, 1)
	return r.lastID, r.waiting[r.lastID]
}

// deliver hands over a reply, if one is still expected. A nil one ends the wait.
func (r *replies) deliver(id uint64, m any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reply, ok := r.waiting[id]; ok {
		reply <- m
		delete(r.waiting, id)
	}
}

// A gateway may know of a round before any replica has stored it, so it asks again for a while.
const (
	newRoundWait  = 2 * time.Second
	askAgainAfter = 20 * time.Millisecond
)

// fetch asks the replicas that keep chooses about a certified round, until check passes a reply.
func fetch[Reply any](ctx context.Context, s *Service, round uint64, keep func(roster.Node) bool, timeout time.Duration, request func(id uint64) any, check func(*Reply) error) error {
	room := maxFetches
	if guard.CallOf(ctx).Caller.Anonymous() {
		room /= 2
	}
	return fetchWithin(ctx, s, room, round, keep, timeout, request, check)
}

// fetchWithin is fetch, unless room replies are awaited already.
func fetchWithin[Reply any](ctx context.Context, s *Service, room int, round uint64, keep func(roster.Node) bool, timeout time.Duration, request func(id uint64) any, check func(*Reply) error) error {
	giveUp := clock.Now() + newRoundWait
	for wait := askAgainAfter; ; wait *= 2 {
		replicas := s.archives(round, keep)
		err := askEach(ctx, s, room, replicas, timeout, request, check)
		onItsWay := len(replicas) > 0 && replicas[0].Round < round
		if connect.CodeOf(err) != connect.CodeUnavailable || !onItsWay || clock.Now() > giveUp {
			return err
		}
		select {
		case <-time.After(min(wait, StatusEvery)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// askEach asks one replica after another, until check passes a reply.
func askEach[Reply any](ctx context.Context, s *Service, room int, replicas []netview.Report, timeout time.Duration, request func(id uint64) any, check func(*Reply) error) error {
	failure := errors.New("none is up")
	for _, replica := range replicas {
		id, arrived := s.replies.expect(room)
		if arrived == nil {
			return guard.Exhausted(dispatch.Overloaded.Message)
		}
		s.config.Send(replica.Node.Name, request(id))
		var m any
		select {
		case m = <-arrived:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		s.replies.deliver(id, nil)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		reply, ok := m.(*Reply)
		if !ok {
			failure = fmt.Errorf("%s is silent", replica.Node.Name)
			continue
		}
		failure = check(reply)
		if failure == nil {
			return nil
		}
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("no replica can answer; try again shortly: %w", failure))
}

// maxAsked bounds the replicas that one fetch tries.
const maxAsked = 5

// archives returns the best few replicas to ask about a round.
func (s *Service) archives(round uint64, keep func(roster.Node) bool) []netview.Report {
	replicas := s.config.View.Nodes.Archives(round, keep)
	return replicas[:min(len(replicas), maxAsked)]
}

func anyShard(roster.Node) bool { return true }
