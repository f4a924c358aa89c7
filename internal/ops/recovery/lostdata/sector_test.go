package lostdata

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
)

// badSector is a folder in which one file cannot be read until it is replaced.
type badSector struct {
	bucket.Bucket
	name string
}

func (b *badSector) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	if name == b.name {
		return nil, syscall.EIO
	}
	return b.Bucket.Read(ctx, name, limit)
}

func (b *badSector) Replace(ctx context.Context, name string, data []byte) error {
	if name == b.name {
		b.name = ""
	}
	return b.Bucket.Replace(ctx, name, data)
}

func TestARecoveryDoesWithoutAnObjectOnABadSector(t *testing.T) {
	for _, name := range []string{objectOf("rounds", 3), objectOf("rounds", 6), objectOf("leaves/000", 4), objectOf("leaves/000", 6)} {
		synctest.Test(t, func(t *testing.T) {
			w := archivedWorld(t)
			a, err := archive.Open(t.Context(), &badSector{w.bucket, name}, w.Network.ID)
			w.must(err)
			cfg := w.search.Config
			cfg.Archive = a
			r := New(cfg)
			newest, err := r.NewestArchived(t.Context())
			if err == nil {
				err = r.Prepare(t.Context(), w.Latest())
			}
			if newest != 6 || err != nil {
				t.Errorf("without %s, the archive ends at round %d: %v", name, newest, err)
			}
		})
	}
}
