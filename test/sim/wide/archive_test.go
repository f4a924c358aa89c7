package wide

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// countedBucket counts requests, by S3's verb and the archive's folder.
type countedBucket struct {
	buckettest.Memory
	mu     sync.Mutex
	counts map[string]int
}

func (b *countedBucket) count(verb, name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.counts == nil {
		b.counts = map[string]int{}
	}
	folder, _, _ := strings.Cut(name, "/")
	b.counts[verb+" "+folder]++
}

func (b *countedBucket) perSecond(verb string, d time.Duration) (rate float64) {
	for kind, count := range b.counts {
		if strings.HasPrefix(kind, verb) {
			rate += float64(count) / d.Seconds()
		}
	}
	return rate
}

func (b *countedBucket) Create(ctx context.Context, name string, data []byte) error {
	b.count("PUT", name)
	return b.Memory.Create(ctx, name, data)
}

func (b *countedBucket) Replace(ctx context.Context, name string, data []byte) error {
	b.count("PUT", name)
	return b.Memory.Replace(ctx, name, data)
}

func (b *countedBucket) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return b.ReadAt(ctx, name, 0, limit)
}

func (b *countedBucket) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	b.count("GET", name)
	return b.Memory.ReadAt(ctx, name, offset, limit)
}

func (b *countedBucket) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	b.count("LIST", folder)
	return b.Memory.List(ctx, folder)
}

// BenchmarkArchiveRequests counts a new bucket's requests over two minutes, once runs are being read for the second time.
func BenchmarkArchiveRequests(b *testing.B) {
	for _, c := range []struct{ shards, rate int }{{1, 150}, {8, 150}, {32, 0}, {32, 150}} {
		b.Run(fmt.Sprintf("shards=%d/rate=%d", c.shards, c.rate), func(b *testing.B) {
			const warm, counted = 70 * time.Second, 2 * time.Minute
			n := start(b, c.shards, 1)
			n.serve(c.rate, warm)
			b.ReportMetric(n.archive.perSecond("", warm), "at-first/s")
			clear(n.archive.counts)
			n.serve(c.rate, counted)
			b.Log(n.archive.counts)
			b.ReportMetric(n.archive.perSecond("", counted), "all/s")
			for _, verb := range []string{"PUT", "GET", "LIST"} {
				b.ReportMetric(n.archive.perSecond(verb, counted), verb+"/s")
			}
		})
	}
}
