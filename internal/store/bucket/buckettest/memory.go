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
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// Tamper replaces an object with what change makes of a copy, or removes it if that is nil.
func (m *Memory) Tamper(name string, change func([]byte) []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = change(slices.Clone(m.objects[name]))
	if m.objects[name] == nil {
		delete(m.objects, name)
	}
}

// Snapshot returns a function that takes the bucket back to what it holds now.
func (m *Memory) Snapshot() (restore func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	objects := maps.Clone(m.objects)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.objects = maps.Clone(objects)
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
	m.objects[name] = slices.Clone(data)
	return nil
}

// Read implements bucket.Bucket.
func (m *Memory) Read(_ context.Context, name string, limit int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, found := m.objects[name]
	switch {
	case m.down:
		return nil, ErrDown
	case !found:
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data[:min(len(data), limit)]), nil
}

// List implements bucket.Bucket.
func (m *Memory) List(_ context.Context, folder string) ([]bucket.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down {
		return nil, ErrDown
	}
	sizes := map[string]int64{}
	folder += "/"
	for name, data := range m.objects {
		if rest, inside := strings.CutPrefix(name, folder); inside {
			child, _, _ := strings.Cut(rest, "/")
			sizes[child] += int64(len(data))
		}
	}
	var entries []bucket.Entry
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		entries = append(entries, bucket.Entry{Name: name, Size: sizes[name]})
	}
	return entries, nil
}
