package disk

import (
	"errors"
	"path"
)

// MakeDurable makes a file and its name durable. It is for one that a killed process may have written and not synced.
func MakeDurable(files FS, name string) error {
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), files.SyncDir(path.Dir(name)))
}
