package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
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

// SyncPath is SyncName for a folder and all those above it, any of which an earlier run may have made and failed to sync.
// It passes over those on a file system that has no such sync, as a read-only one may not.
func SyncPath(folder string) error {
	folder, err := filepath.Abs(folder)
	for ; err == nil && folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if err = SyncName(folder); CannotSync(err) {
			err = nil
		}
	}
	return err
}

// CannotSync reports whether a sync failed only because the file system has none, as some network shares have none for folders.
func CannotSync(err error) bool {
	return errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}
