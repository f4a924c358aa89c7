package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/ops/backup/vouch"
	"keelstone.example/keelstone/internal/sys/disk"
)

// anchorFile is an empty file in the data folder, and stampFile says which file that was. No tool
// that copies files can set an inode's number or its time of change, so a copy's differ.
// A snapshot of a whole disk keeps both.
const anchorFile, stampFile = "anchor", "anchor.stamp"

// noteCopy marks the data folder if it is a copy of the one that the node last ran on.
// It writes nothing if it is not, so that a node starts on a full disk.
func noteCopy(dir string) error {
	data, anchor := disk.OS(dir), filepath.Join(dir, anchorFile)
	stored, err := disk.ReadFile(data, stampFile)
	if err == nil && string(stored) == stampOf(anchor) {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		if err := vouch.MarkCopied(data); err != nil {
			return err
		}
	}
	if err := os.WriteFile(anchor, nil, 0o600); err != nil {
		return err
	}
	return disk.WriteFile(data, stampFile, []byte(stampOf(anchor)))
}

// stampOf is empty if the file cannot be found. It starts with the format's version.
func stampOf(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("1 %d %d", stat.Ino, stat.Ctim.Nano())
}
