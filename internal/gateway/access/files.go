package access

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// watchedFile is a small file that an operator may replace while the gateway runs.
type watchedFile struct {
	path string
	data []byte // nil while the file is missing
}

// refresh reads the file, and reports whether it has changed. It compares the
// contents, because a copy can keep a file's size, time and inode.
func (f *watchedFile) refresh() (changed bool, err error) {
	data, err := os.ReadFile(f.path)
	if err != nil {
		if f.data == nil && errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		f.data = nil
		return false, err
	}
	changed = f.data == nil || !bytes.Equal(data, f.data)
	f.data = data
	return changed, nil
}

// maxUnzipped is over ten times what the largest Kubernetes Secret gives.
const maxUnzipped = 64 << 20

// unzipped returns what a file in gzip's format holds, and any other as it is. Thousands of tokens fit a Kubernetes Secret only so.
func unzipped(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte("\x1f\x8b")) {
		return data, nil
	}
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(r, maxUnzipped+1))
	}
	if err == nil && len(data) > maxUnzipped {
		err = fmt.Errorf("it holds over %d MiB", maxUnzipped>>20)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot decompress it: %w", err)
	}
	return data, nil
}
