package bucket

import "context"

// A file system can run out of files (inodes) with most of its bytes free, and an archive that cannot be packed
// adds up to three each round. It is short of them once under a fifth are free, and fewer than a week's worth.
const weekOfFiles = 2 << 20

// Counter is a bucket that has room for only so many objects.
type Counter interface {
	// ShortOfFiles reports whether it will run out soon.
	ShortOfFiles(ctx context.Context) (bool, error)
}

func (b bounded) ShortOfFiles(ctx context.Context) (bool, error) {
	counted, is := b.Bucket.(interface {
		inodes() (free, total uint64, err error)
	})
	if !is {
		return false, nil
	}
	return read(ctx, b, func(context.Context) (bool, error) {
		free, total, err := counted.inodes()
		return err == nil && free < min(total/5, weekOfFiles), err // a total of zero means no limit
	})
}
