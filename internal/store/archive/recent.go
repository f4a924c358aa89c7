package archive

import (
	"slices"
	"sync"
)

// recent keeps the values that were last asked for. Callers who want one that is being loaded wait for it.
type recent[K comparable, V any] struct {
	mu    sync.Mutex
	slots []*slot[K, V] // the last used last
}

type slot[K comparable, V any] struct {
	key    K
	loaded chan struct{}
	value  V
	err    error
}

func (s *slot[K, V]) ready() bool {
	select {
	case <-s.loaded:
		return true
	default:
		return false
	}
}

// get returns a key's value. room is how many to keep, beside those that are being loaded.
func (r *recent[K, V]) get(key K, room int, load func() (V, error)) (V, error) {
	return r.fetch(key, room, true, load)
}

// reload is get for a value that is no older than the call.
func (r *recent[K, V]) reload(key K, room int, load func() (V, error)) (V, error) {
	return r.fetch(key, room, false, load)
}

func (r *recent[K, V]) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.slots = nil
}

func (r *recent[K, V]) fetch(key K, room int, reuse bool, load func() (V, error)) (V, error) {
	s, reused := r.use(key, room, reuse)
	if !reused {
		s.value, s.err = load()
		close(s.loaded)
	}
	<-s.loaded
	return s.value, s.err
}

func (r *recent[K, V]) use(key K, room int, reuse bool) (s *slot[K, V], reused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.slots, func(s *slot[K, V]) bool { return s.key == key }); i >= 0 {
		s = r.slots[i]
		reused = reuse && (!s.ready() || s.err == nil)
		r.slots = slices.Delete(r.slots, i, i+1)
	}
	if !reused {
		s = &slot[K, V]{key: key, loaded: make(chan struct{})}
	}
	for len(r.slots) >= room && r.slots[0].ready() {
		r.slots = slices.Delete(r.slots, 0, 1)
	}
	r.slots = append(r.slots, s)
	return s, reused
}
