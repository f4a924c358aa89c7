package turns

import "time"

// maxRecent entries take about 20 MiB. A gateway that lets in 15,000 phones a second stays under it.
const maxRecent = 1 << 20

// recent is a map that keeps each entry for at least its life, unless a flood fills it, and for about twice that at most.
type recent[K comparable, V any] struct {
	life         time.Duration
	newer, older map[K]V
	since        time.Time // when newer was begun
}

func (r *recent[K, V]) age(now time.Time) {
	if now.Sub(r.since) >= r.life || len(r.newer) >= maxRecent {
		r.newer, r.older, r.since = nil, r.newer, now
	}
}

func (r *recent[K, V]) get(key K) (V, bool) {
	if value, found := r.newer[key]; found {
		return value, true
	}
	value, found := r.older[key]
	return value, found
}

func (r *recent[K, V]) put(key K, value V) {
	if r.newer == nil {
		r.newer = map[K]V{}
	}
	r.newer[key] = value
}

func (r *recent[K, V]) remove(key K) {
	delete(r.newer, key)
	delete(r.older, key)
}
