// Package shelf keeps what several shards send, within one bound on memory.
package shelf

import (
	"cmp"
	"slices"
)

// overhead is charged for each item, so that tiny ones are bounded too.
const overhead = 256

// Shelf holds items in the order that they came. When it is full, the shard that holds most loses
// its oldest. So the shards that go on cannot displace a stopped one's share.
type Shelf[T any] struct {
	// Limit is in bytes.
	Limit int
	// Dropped, if set, is given each item that leaves.
	Dropped func(T)

	rows  []*row[T]
	bytes int
}

type row[T any] struct {
	shard uint16
	items []sized[T]
	bytes int
}

type sized[T any] struct {
	item  T
	bytes int
}

// Add keeps an item of some size.
func (s *Shelf[T]) Add(shard uint16, item T, size int) {
	at := slices.IndexFunc(s.rows, func(r *row[T]) bool { return r.shard == shard })
	if at < 0 {
		at, s.rows = len(s.rows), append(s.rows, &row[T]{shard: shard})
	}
	r, added := s.rows[at], sized[T]{item, size + overhead}
	r.items, r.bytes, s.bytes = append(r.items, added), r.bytes+added.bytes, s.bytes+added.bytes
	for s.bytes > s.Limit {
		fullest := slices.MaxFunc(s.rows, func(a, b *row[T]) int { return cmp.Compare(a.bytes, b.bytes) })
		s.release(fullest, fullest.items[0])
		fullest.items[0], fullest.items = sized[T]{}, fullest.items[1:]
	}
}

// Drop removes the items that are no longer wanted.
func (s *Shelf[T]) Drop(unwanted func(shard uint16, item T) bool) {
	for _, r := range s.rows {
		r.items = slices.DeleteFunc(r.items, func(held sized[T]) bool {
			if !unwanted(r.shard, held.item) {
				return false
			}
			s.release(r, held)
			return true
		})
	}
}

func (s *Shelf[T]) release(r *row[T], held sized[T]) {
	r.bytes, s.bytes = r.bytes-held.bytes, s.bytes-held.bytes
	if s.Dropped != nil {
		s.Dropped(held.item)
	}
}

// Items returns a new list of all the items, each shard's oldest first.
func (s *Shelf[T]) Items() (items []T) {
	for _, r := range s.rows {
		items = append(items, s.Of(r.shard)...)
	}
	return items
}

// Of is Items for one shard.
func (s *Shelf[T]) Of(shard uint16) (items []T) {
	for _, r := range s.rows {
		if r.shard == shard {
			for _, held := range r.items {
				items = append(items, held.item)
			}
		}
	}
	return items
}
