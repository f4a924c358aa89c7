package shard

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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

	for _, folder := range []string{"rounds", "leaves/000"} { // a folder in a pack's place fails every read
		pack := filepath.Join(root, folder, "000000/000/pack.zip")
		n.must(errors.Join(os.Remove(pack), os.Mkdir(pack, 0o700)))
	}
	n.restartReplicas()
	n.checkRestores(b)
}
