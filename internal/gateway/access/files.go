package access

import (
	"bytes"
	"errors"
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
