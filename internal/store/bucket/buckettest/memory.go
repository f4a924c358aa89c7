// Package buckettest has buckets for tests: one in memory, and a real S3 server.
package buckettest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/store/bucket"
)

// ErrDown is the answer of a Memory that is down.
var ErrDown = errors.New("the bucket is down")

// Memory is a bucket that a test can take down and tamper with. The zero value is empty.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	names   []string // of the objects, in order
	down    bool
}

// SetDown makes every call fail, or work again.
func (m *Memory) SetDown(down bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.down = down
}

// Names lists the objects whose names have a prefix.
func (m *Memory) Names(prefix string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.withPrefix(prefix))
}

func (m *Memory) withPrefix(prefix string) []string {
	start, _ := slices.BinarySearch(m.names, prefix)
	end, _ := slices.BinarySearch(m.names, prefix+"\xff")
	return m.names[start:end]
}

// set stores an object, or removes it if that is nil.
func (m *Memory) set(name string, data []byte) {
	i, listed := slices.BinarySearch(m.names, name)
	switch {
	case data != nil:
		m.objects[name] = data
		if !listed {
			m.names = slices.Insert(m.names, i, name)
		}
	case listed:
		delete(m.objects, name)
		m.names = slices.Delete(m.names, i, i+1)
	}
}

// Tamper replaces an object with what change makes of a copy, or removes it if that is nil.
func (m *Memory) Tamper(name string, change func([]byte) []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(name, change(slices.Clone(m.objects[name])))
}

// Snapshot returns a function that takes the bucket back to what it holds now.
func (m *Memory) Snapshot() (restore func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	objects := maps.Clone(m.objects)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.objects, m.names = maps.Clone(objects), slices.Sorted(maps.Keys(objects))
	}
}

// Create implements bucket.Bucket.
func (m *Memory) Create(_ context.Context, name string, data []byte) error {
	return m.put(name, data, false)
}

// Replace implements bucket.Bucket.
func (m *Memory) Replace(_ context.Context, name string, data []byte) error {
	return m.put(name, data, true)
}

func (m *Memory) put(name string, data []byte, replace bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch _, taken := m.objects[name]; {
	case m.down:
		return ErrDown
	case taken && !replace:
		return fs.ErrExist
	case m.objects == nil:
		m.objects = map[string][]byte{}
	}
	m.set(name, append([]byte{}, data...))
	return nil
}

// Read implements bucket.Bucket.
func (m *Memory) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return m.ReadAt(ctx, name, 0, limit)
}

// ReadAt implements bucket.Bucket.
func (m *Memory) ReadAt(_ context.Context, name string, offset, limit int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, found := m.objects[name]
	switch {
	case m.down:
		return nil, ErrDown
	case !found:
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data[min(len(data), offset):min(len(data), offset+limit)]), nil
}

// List implements bucket.Bucket.
func (m *Memory) List(_ context.Context, folder string) ([]bucket.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down {
		return nil, ErrDown
	}
	var entries []bucket.Entry
	folder += "/"
	for names := m.withPrefix(folder); len(names) > 0; {
		child, _, isFolder := strings.Cut(names[0][len(folder):], "/")
		entries = append(entries, bucket.Entry{Name: child, Size: int64(len(m.objects[folder+child]))})
		if isFolder {
			names = names[len(m.withPrefix(folder+child+"/")):]
		} else {
			names = names[1:]
		}
	}
	slices.SortFunc(entries, func(a, b bucket.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

// Delete implements bucket.Deleter.
func (m *Memory) Delete(_ context.Context, folder string, names []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down {
		return ErrDown
	}
	for _, name := range names {
		m.set(folder+"/"+name, nil)
	}
	return nil
}
