package bucket

import (
	"context"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Walker is a store that charges for each request, and lists a thousand objects in one, however many folders they are in.
type Walker interface {
	// Walk returns all the objects under a folder, by their paths from there, in any order.
	// If there are over limit, it gives up and returns nil. Otherwise the result is not nil.
	Walk(ctx context.Context, folder string, limit int) ([]Entry, error)
}

// Walk is the bucket's own. One that is no Walker gives up at once.
func Walk(ctx context.Context, b Bucket, folder string, limit int) ([]Entry, error) {
	if walker, is := b.(Walker); is {
		return walker.Walk(ctx, folder, limit)
	}
	return nil, nil
}

func (b bounded) Walk(ctx context.Context, folder string, limit int) ([]Entry, error) {
	return read(ctx, b, func(ctx context.Context) ([]Entry, error) { return Walk(ctx, b.Bucket, folder, limit) })
}

func (s *s3) Walk(ctx context.Context, folder string, limit int) ([]Entry, error) {
	return throughThrottling(s.answers, func() ([]Entry, error) {
		entries, prefix := []Entry{}, s.key(folder)+"/"
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, FetchOwner: new(false)}) {
			if object.Err != nil || len(entries) == limit {
				return nil, object.Err
			}
			entries = append(entries, Entry{strings.TrimPrefix(object.Key, prefix), object.Size})
		}
		return entries, ctx.Err()
	})
}
