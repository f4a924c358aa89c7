package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// byBirth is a file's inode number and when it was made. Most local file systems keep that, also under an overlay.
func byBirth(path string) string {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("1 %d %d\n", stat.Ino, stat.Btime.Sec*1e9+int64(stat.Btime.Nsec))
}

// byHandle is the name by which an NFS server would know the file. It must outlast reboots and never come to mean
// another file, so it has a number that changes when the inode is used again. It serves on NFS, and on older forms
// of ext4 and XFS. A FUSE file system gives handles too, but need not keep either rule.
func byHandle(path string) string {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || system.Type == unix.FUSE_SUPER_MAGIC {
		return ""
	}
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("2 %d %x\n", handle.Type(), handle.Bytes())
}
