package shard

import (
	"context"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
)

func TestOldRoundsOfAnArchiveInAFolderTakeFewFiles(t *testing.T) {
	t.Parallel()
	n, root := newNetworkOf(t, simloop.Options{Shards: 1, Replicas: 1}), t.TempDir()
	b, err := bucket.Open(root)
	n.must(err)
	_, err = archive.Claim(t.Context(), b, n.Network.ID)
	n.must(err)
	n.startArchive()
	n.buckets = func(string) bucket.Bucket { return b }
	n.untilArchived()
	n.certify(20, 2)
	for n.round < 2200 {
		n.Run(50 * n.Network.RoundLength)
		n.certify(1, 2)
	}
	for _, folder := range []string{"rounds", "leaves/000", "spends/000"} {
		if files, _ := fs.Glob(os.DirFS(root), folder+"/000000/000/*"); len(files) != 1 {
			t.Errorf("the first thousand rounds take %d files in %s", len(files), folder)
		}
	}
	n.restartReplicas()
	n.checkRestores(b)
	if hole := n.archivedAtLeader().Hole; hole != "" {
		t.Error(hole)
	}

	n.buckets = func(string) bucket.Bucket { return badPacks{b} }
	n.restartReplicas()
	n.checkRestores(badPacks{b})
}

// badPacks fails every read of the packs that a recovery needs.
type badPacks struct{ bucket.Bucket }

func (b badPacks) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return b.ReadAt(ctx, name, 0, limit)
}

func (b badPacks) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	if name == "rounds/000000/000/pack" || name == "leaves/000/000000/000/pack" {
		return nil, syscall.EIO
	}
	return b.Bucket.ReadAt(ctx, name, offset, limit)
}
