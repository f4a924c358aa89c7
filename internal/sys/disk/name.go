package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// SyncName makes a folder's own name durable. A folder in a parent that the
// program may not read was made for it by someone else, so that is no failure.
func SyncName(folder string) error {
	err := OS(filepath.Join(folder, "..")).SyncDir(".")
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
