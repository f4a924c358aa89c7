package bucket

import (
	"context"
	"path"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Durable returns the same bucket, whose Read returns only what would survive a power cut.
// S3 shows nothing else. A folder shows another's object before its Create has synced the name.
func Durable(b Bucket) Bucket {
	if outer, ok := b.(bounded); ok {
		if f, ok := outer.Bucket.(folder); ok {
			return bounded{durableFolder{f}, outer.hung}
		}
	}
	return b
}

type durableFolder struct{ folder }

func (f durableFolder) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	data, err := f.folder.Read(ctx, name, limit)
	if err != nil {
		return nil, err
	}
	return data, f.explain(name, disk.OS(string(f.folder)).SyncDir(path.Dir(name)))
}
