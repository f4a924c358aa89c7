package bucket

import (
	"context"
	"path"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Durable returns the same bucket, whose Read returns only what would survive a power cut.
// S3 shows nothing else. A folder shows another's object before its Create has synced the name.
func Durable(b Bucket) Bucket {
	if outer, f, is := folderOf(b); is {
		return bounded{durableFolder{f}, outer.hung}
	}
	return b
}

type durableFolder struct{ folder }

func (f durableFolder) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return f.ReadAt(ctx, name, 0, limit)
}

func (f durableFolder) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	data, err := f.folder.ReadAt(ctx, name, offset, limit)
	if err != nil {
		return nil, err
	}
	return data, f.explain(name, disk.OS(string(f.folder)).SyncDir(path.Dir(name)))
}
