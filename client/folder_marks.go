package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A spend is sent even if its entry cannot be written, so a later process must learn of it some other way.
// A full disk still takes an empty file. That marks the state as sent, for good.

// markPaths has a place beside the folder too, as a full disk takes no new folder.
func (f Folder) markPaths(state proof.Hash) []string {
	name := fmt.Sprintf("mark-%x", state[:4])
	return []string{filepath.Join(string(f), name), filepath.Clean(string(f)) + "." + name}
}

// mark does what the disk allows. Its caller has a failure to report already.
func (f Folder) mark(sends []Send) {
	for _, s := range sends {
		for _, path := range f.markPaths(s.State) {
			if file, err := sudo.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil && file.Close() == nil {
				break
			}
		}
	}
	_ = disk.OS(string(f)).SyncDir(".")
	_ = disk.SyncName(string(f))
}

func (f Folder) isMarked(state proof.Hash) (bool, error) {
	for _, path := range f.markPaths(state) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}
