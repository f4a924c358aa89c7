package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// byBirth leaves the time out, since copies keep it here. Nor is it needed on APFS, which gives no inode number out twice.
func byBirth(path string) string {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if unix.Stat(path, &stat) != nil || unix.Statfs(path, &system) != nil || unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return ""
	}
	return fmt.Sprintf("1 %d 0\n", stat.Ino)
}

func byHandle(string) string { return "" }
