package rescue

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// ask gives a node a message, and returns the first of its replies that is wanted, or nil.
func ask[T any](ctx context.Context, r *Rescue, node roster.Node, m any, wanted func(*T) bool) *T {
	if r.unreachable.has(node.Name) {
		return nil
	}
	for range 2 { // the reply to the first try may come with the second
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
// for again until the next step of the rescue. It is safe for concurrent use.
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
