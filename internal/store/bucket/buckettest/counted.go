package buckettest

import (
	"context"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/store/bucket"
)

// perPage is how many names S3 lists in one request.
const perPage = 1000

// Counted is a Memory that is a bucket.Walker, and counts the requests that S3 would get.
type Counted struct {
	Memory
	counting sync.Mutex
	counts   map[string]int
}

// Requests returns the number of each kind since the last call, by names such as "LIST rounds".
func (b *Counted) Requests() map[string]int {
	b.counting.Lock()
	defer b.counting.Unlock()
	counts := b.counts
	b.counts = nil
	return counts
}

func (b *Counted) count(verb, name string, requests int) {
	b.counting.Lock()
	defer b.counting.Unlock()
	if b.counts == nil {
		b.counts = map[string]int{}
	}
	folder, _, _ := strings.Cut(name, "/")
	b.counts[verb+" "+folder] += requests
}

func pages(names int) int { return max(1, (names+perPage-1)/perPage) }

// Create implements bucket.Bucket.
func (b *Counted) Create(ctx context.Context, name string, data []byte) error {
	b.count("PUT", name, 1)
	return b.Memory.Create(ctx, name, data)
}

// Replace implements bucket.Bucket.
func (b *Counted) Replace(ctx context.Context, name string, data []byte) error {
	b.count("PUT", name, 1)
	return b.Memory.Replace(ctx, name, data)
}

// Read implements bucket.Bucket.
func (b *Counted) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return b.ReadAt(ctx, name, 0, limit)
}

// ReadAt implements bucket.Bucket.
func (b *Counted) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	b.count("GET", name, 1)
	return b.Memory.ReadAt(ctx, name, offset, limit)
}

// List implements bucket.Bucket.
func (b *Counted) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries, err := b.Memory.List(ctx, folder)
	b.count("LIST", folder, pages(len(entries)))
	return entries, err
}

// Walk implements bucket.Walker.
func (b *Counted) Walk(_ context.Context, folder string, limit int) ([]bucket.Entry, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	names := b.withPrefix(folder + "/")
	b.count("LIST", folder, pages(min(len(names), limit+1)))
	if b.down {
		return nil, ErrDown
	}
	if len(names) > limit {
		return nil, nil
	}
	entries := []bucket.Entry{}
	for _, name := range names {
		entries = append(entries, bucket.Entry{Name: name[len(folder)+1:], Size: int64(len(b.objects[name]))})
	}
	return entries, nil
}
