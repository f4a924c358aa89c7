package sim

import (
	"context"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
)

// Walk makes the store a bucket.Walker, as S3 is, in the themes whose small folders give the sweeps some to skip.
func (s *store) Walk(ctx context.Context, folder string, limit int) ([]bucket.Entry, error) {
	if archive.PerFolder >= 1000 {
		return nil, nil
	}
	if _, err := s.List(ctx, folder); err != nil || s.unmounts > 0 {
		return nil, err
	}
	entries := []bucket.Entry{}
	for _, name := range s.Names(folder + "/") {
		data, err := s.Read(ctx, name, 1<<30)
		if err != nil || len(entries) == limit {
			return nil, err
		}
		entries = append(entries, bucket.Entry{Name: name[len(folder)+1:], Size: int64(len(data))})
	}
	return entries, nil
}
