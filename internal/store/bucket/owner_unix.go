//go:build unix

package bucket

import (
	"os"
	"syscall"
)

// giveToOwner gives a name the root's owner and group, as far as the file system allows. It follows no link out of the root.
func (f folder) giveToOwner(name string) {
	var stat syscall.Stat_t
	if syscall.Stat(string(f), &stat) != nil || stat.Uid == 0 && stat.Gid == 0 {
		return
	}
	if root, err := os.OpenRoot(string(f)); err == nil {
		_ = root.Lchown(name, int(stat.Uid), int(stat.Gid))
		root.Close()
	}
}
