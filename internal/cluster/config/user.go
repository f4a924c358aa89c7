package config

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GiveToNode gives what root has just made at path, with all below it, to the node's user, who could not open it
// otherwise. That is the owner of the first of some paths that is not root's. For any other caller it does nothing.
func GiveToNode(path string, nodes ...string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	for _, own := range nodes {
		var stat unix.Stat_t
		if unix.Stat(own, &stat) == nil && stat.Uid != 0 {
			return chownAll(path, int(stat.Uid), int(stat.Gid))
		}
	}
	return nil
}

// WriteForNode is WriteFile within a node's folder. A file that it replaces keeps its owner, and a new one gets the folder's.
func WriteForNode(path string, data []byte, mode fs.FileMode) error {
	existed, dir := Exists(path), filepath.Dir(path)
	if err := WriteFile(path, data, mode); err != nil || existed {
		return err
	}
	return GiveToNode(path, filepath.Join(dir, KeyFile), dir)
}

// chownAll follows no link out of path's folder, in which that user may write.
func chownAll(path string, user, group int) error {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), filepath.Base(path), func(name string, _ fs.DirEntry, err error) error {
		if err == nil {
			// A file system may have no owners, or map root to another user. The node then says what it cannot open.
			_ = root.Lchown(name, user, group)
		}
		return err
	})
}
