package shard

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Storage that all the replicas share gives zeros for a while, and then the right bytes again.
func TestLeavesOutliveAManifestThatReadsWronglyOnEveryReplica(t *testing.T) {
	t.Parallel()
	const name = "leaves/" + leafstore.ManifestFile
	n := newNetwork(t, 1)
	bound := n.certify(120, 40) // so that the logs are trimmed
	manifests := map[string][]byte{}
	put := func(files disk.FS, contents []byte) {
		f, err := files.Open(name + ".damaged") // the bytes belong to the file, whatever it is now called
		if errors.Is(err, fs.ErrNotExist) {
			f, err = files.Open(name)
		}
		n.must(err)
		_, err = f.WriteAt(contents, 0)
		n.must(errors.Join(err, f.Sync(), f.Close()))
	}
	for _, id := range n.Roster.Replicas(0) {
		node := n.Node(id.Name)
		node.Kill()
		f, err := node.Disk.Open(name)
		n.must(err)
		manifests[id.Name], err = disk.ReadAll(f)
		n.must(err)
		put(node.Disk, make([]byte, len(manifests[id.Name])))
	}
	for _, name := range slices.Sorted(maps.Keys(manifests)) {
		n.Node(name).Restart()
	}
	n.Run(10 * time.Second)
	for name, manifest := range manifests {
		put(n.Node(name).Disk, manifest)
	}
	n.until("it takes spends", n.open)
	n.proves(n.leader(0), bound[:1000])
}
