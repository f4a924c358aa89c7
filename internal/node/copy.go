package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
)

// stampFile, in the data folder, holds its own inode number and time of birth. No tool that copies
// files can set those, and a new owner, mode, label or name leaves them alone. Each run makes a new
// file, so an older stamp that is copied over it does not fit either. A snapshot of a whole disk does.
const stampFile = "stamp"

// isCopy reports whether a data folder has a stamp that was written to another file.
func isCopy(dir string) bool {
	path := filepath.Join(dir, stampFile)
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	own, err := stampOf(path)
	return err != nil || string(stored) != own
}

// inNetworkFolder reports whether a place is within the folder that `keelstone init` made, as the node's folder is.
func inNetworkFolder(dir, place string) bool {
	root := filepath.Dir(dir)
	for above := filepath.Dir(place); filepath.IsAbs(above) && above != filepath.Dir(above); above = filepath.Dir(above) {
		if sameFolder(above, root) {
			return config.Exists(filepath.Join(root, config.NetworkFile))
		}
	}
	return false
}

func sameFolder(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

func (n *node) stampData() {
	if err := stamp(n.folder.Path(config.DataDir)); err != nil {
		n.log.Warn("cannot stamp the data folder, by which a copy is told from the original", "error", err)
	}
}

func stamp(dir string) error {
	return disk.Replace(disk.OS(dir), stampFile, func(f disk.File) error {
		own, err := stampOf(filepath.Join(dir, stampFile+disk.TempSuffix))
		if err == nil {
			_, err = f.WriteAt([]byte(own), 0)
		}
		return err
	})
}

// stampOf starts with the format's version.
func stampOf(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprintf("1 %d %d\n", stat.Ino, birthOf(path)), err
}
