package rollback

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
)

// An archive with no round does not show that a network is new, since its writes may have failed. So a replica
// that cannot tell whether it has run first names its volume there. An interrupted start finds its own name.
const (
	volumeFile  = "volume"
	begunFolder = "begun/"
)

// begunElsewhere reports whether the replica has begun on another volume. If this one has no name yet, it gets fresh.
func begunElsewhere(ctx context.Context, env loop.Env, b bucket.Bucket, fresh []byte) (bool, error) {
	volume, err := disk.ReadFile(env.FS, volumeFile)
	if errors.Is(err, fs.ErrNotExist) {
		volume, err = fresh, disk.WriteFile(env.FS, volumeFile, fresh)
	}
	if err != nil {
		return false, err
	}
	if err := b.Create(ctx, begunFolder+env.Name, volume); err != nil && !errors.Is(err, fs.ErrExist) {
		return false, err
	}
	named, err := b.Read(ctx, begunFolder+env.Name, len(volume))
	return err == nil && !bytes.Equal(named, volume), err
}
