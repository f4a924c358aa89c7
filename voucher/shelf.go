package voucher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// errWithheld is no failure if the record has left the listing too: a copy of the wallet has just deleted it.
var errWithheld = errors.New("the store lists it, and does not return it")

// maxFailedReads tells a store that is down from one that cannot read a few records.
const maxFailedReads = 2 * storeCalls

// shelf is what one call has seen of one store.
type shelf struct {
	records records

	mu          sync.Mutex
	names       map[string]bool
	unpacked    map[string][]string // the markers in each record that is one, or a pack that is not full
	badPacks    map[string]error    // those that the latest listing could not read
	unread      map[string]error    // listed records that could not be read
	failedReads int
}

func openShelf(ctx context.Context, r records) (*shelf, error) {
	s := &shelf{records: r, unread: map[string]error{}}
	return s, s.list(ctx)
}

func (s *shelf) list(ctx context.Context) error {
	for listings := 1; ; listings++ {
		names, err := s.records.list(ctx)
		if err != nil {
			return err
		}
		if whole, err := s.unpack(ctx, names); whole || err != nil || listings == maxListings {
			return err
		}
	}
}

// has reports whether a record is there and sound, for all that is known.
func (s *shelf) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names[name] && s.unread[name] == nil
}

// read gives a record to use, or notes why it could not. It fails only if the store seems to be down.
func (s *shelf) read(ctx context.Context, name string, use func([]byte) error) error {
	data, err := s.records.get(ctx, name)
	failed := err != nil && !errors.Is(err, ErrDamaged)
	if err == nil && data == nil {
		err = errWithheld
	} else if err == nil {
		if err = use(data); err == nil {
			return nil
		}
		err = fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread[name] = fmt.Errorf("read the record %s: %w", name, err)
	if failed {
		if s.failedReads++; s.failedReads > maxFailedReads {
			return s.unread[name]
		}
	}
	return nil
}

func (s *shelf) put(ctx context.Context, name string, data []byte) error {
	if err := s.records.put(ctx, name, data); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names[name] = true
	delete(s.unread, name)
	delete(s.badPacks, name)
	return nil
}

func (s *shelf) delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		delete(s.names, name)
	}
	return s.records.delete(ctx, names...)
}

// problems says which of the records that are still there could not be read, but for some excuses.
func (s *shelf) problems(ctx context.Context, excuses ...error) error {
	maps.DeleteFunc(s.unread, func(_ string, err error) bool {
		return slices.ContainsFunc(excuses, func(excuse error) bool { return errors.Is(err, excuse) })
	})
	if len(s.unread) == 0 {
		return nil
	}
	problems := []error{s.list(ctx)}
	for _, name := range slices.Sorted(maps.Keys(s.unread)) {
		if s.names[name] {
			problems = append(problems, s.unread[name])
		}
	}
	return errors.Join(problems...)
}

// shelves are a wallet's own store, and then its backup if the call has one.
type shelves []*shelf

// named lists the records of some kinds in any of the stores, in order.
func (all shelves) named(kinds ...string) (names []string) {
	for _, s := range all {
		for name := range s.names {
			if slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasPrefix(name, kind) }) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// read gives use a record from the first store that has it sound.
func (all shelves) read(ctx context.Context, name string, use func([]byte) error) error {
	for _, s := range all {
		if !s.has(name) {
			continue
		}
		if err := s.read(ctx, name, use); err != nil || s.has(name) {
			return err
		}
	}
	return nil
}

// copyTo gives a store a record, if another has it sound.
func (all shelves) copyTo(ctx context.Context, s *shelf, name string) error {
	var found []byte
	err := all.read(ctx, name, func(data []byte) error {
		found = data
		return nil
	})
	if found == nil {
		return err
	}
	return s.put(ctx, name, found)
}

// load reads and parses records, by name. It leaves out those that the shelves note as unread.
func load[T any](ctx context.Context, from shelves, names []string, parse func([]byte) (*T, error)) (map[string]*T, error) {
	var mu sync.Mutex
	loaded := map[string]*T{}
	err := each(ctx, names, func(_ int, name string) error {
		return from.read(ctx, name, func(data []byte) error {
			parsed, err := parse(data)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				loaded[name] = parsed
			}
			return err
		})
	})
	return loaded, err
}
