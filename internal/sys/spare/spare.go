// Package spare keeps scratch memory from one round to the next.
//
// A sync.Pool forgets what two collections pass over, and a node under a memory
// cap collects several times a round, so it would allocate everything afresh.
package spare

import "sync"

// limit bounds what a List keeps.
const limit = 16

// List holds values that are not in use. The zero List is empty.
type List[T any] struct {
	mu     sync.Mutex
	values []*T
}

// Get returns the value put last, or a new one.
func (l *List[T]) Get() *T {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.values)
	if n == 0 {
		return new(T)
	}
	v := l.values[n-1]
	l.values[n-1], l.values = nil, l.values[:n-1]
	return v
}

// Put keeps a value, unless the list is full.
func (l *List[T]) Put(v *T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.values) < limit {
		l.values = append(l.values, v)
	}
}
