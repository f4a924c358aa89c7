//go:build unix

package bucket

import "golang.org/x/sys/unix"

func (f folder) inodes() (free, total uint64, err error) {
	var st unix.Statfs_t
	err = unix.Statfs(string(f), &st)
	return uint64(st.Ffree), uint64(st.Files), err //nolint:unconvert // their types differ between systems
}
