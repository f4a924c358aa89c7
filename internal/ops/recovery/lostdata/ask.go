package lostdata

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	// firstPatience is how long, in all, one step waits for a seat after five others
	// have answered. So a liar gains nothing by answering each question just in time.
	firstPatience = 2 * time.Second
	// The slow seat may be the only honest one that has the answer. So after a step
	// that left one out has failed, the patience grows by this factor.
	patienceGrowth = 4
)

// attempt runs one step of the search, for which every node is asked again.
// hasty reports that it failed without waiting for some seat.
func (r *Search) attempt(step func() error) (hasty bool, err error) {
	r.unreachable.forgive()
	r.waited = [roster.Seats]time.Duration{}
	maps.DeleteFunc(r.told, func(_ uint64, round chain.Round) bool { return round.Thin() }) // another node may have its roots by now
	err = step()
	hasty = err != nil && slices.Max(r.waited[:]) >= r.patience
	if hasty {
		r.patience *= patienceGrowth
	}
	return hasty, err
}

// persist repeats a step until it succeeds, or has failed with every seat heard.
func (r *Search) persist(ctx context.Context, step func() error) error {
	for {
		hasty, err := r.attempt(step)
		if !hasty || ctx.Err() != nil {
			return err
		}
		r.Say("trying again, and waiting longer for the slowest seats")
	}
}

// askAll returns each node's answer to a question, or the zero value. Seats and replicas
// are all asked at once, and the nodes of one seat in turn. It leaves out at most two
// seats, which have used up the step's patience.
func askAll[T any](ctx context.Context, r *Search, nodes []roster.Node, question func(context.Context, roster.Node) T) []T {
	answers := make([]T, len(nodes))
	var replicas sync.WaitGroup
	defer replicas.Wait()
	for i, node := range nodes {
		if node.Seat() < 0 {
			replicas.Go(func() { answers[i] = question(ctx, node) })
		}
	}
	done, busy := make(chan int), map[int]context.CancelFunc{}
	for seat := range roster.Seats {
		if r.waited[seat] >= r.patience {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		busy[seat] = cancel
		go func() {
			for i, node := range nodes {
				if node.Seat() == seat && ctx.Err() == nil {
					answers[i] = question(ctx, node)
				}
			}
			done <- seat
		}()
	}
	for range proof.Quorum {
		delete(busy, <-done)
	}
	since := time.Now()
	for seat, cancel := range busy {
		defer time.AfterFunc(r.patience-r.waited[seat], cancel).Stop()
	}
	for range len(busy) {
		seat := <-done
		r.waited[seat] += time.Since(since)
	}
	return answers
}

// ask gives a node a message, and returns the first of its replies that is wanted, or nil.
func ask[T any](ctx context.Context, r *Search, node roster.Node, m any, wanted func(*T) bool) *T {
	if r.unreachable.has(node.Name) {
		return nil
	}
	for try := 0; try < 2 && ctx.Err() == nil; try++ { // the reply to the first try may come with the second
		replies, _ := r.Consult(ctx, node, m) // a node that is down has none
		for _, reply := range replies {
			if answer, ok := reply.(*T); ok && wanted(answer) {
				return answer
			}
		}
	}
	r.unreachable.add(node.Name)
	return nil
}

// unreachable is the nodes that have failed to answer. They are not waited
// for again until the next step of the search. It is safe for concurrent use.
type unreachable struct {
	mu    sync.Mutex
	names []string
}

func (u *unreachable) add(name string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.names = append(u.names, name)
}

func (u *unreachable) has(name string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Contains(u.names, name)
}

// forgive has every node asked again.
func (u *unreachable) forgive() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.names = nil
}

// explain ends a message about something that no node had.
func (u *unreachable) explain() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.names) == 0 {
		return ""
	}
	return fmt.Sprintf(" (these did not answer: %v)", slices.Sorted(slices.Values(u.names)))
}
