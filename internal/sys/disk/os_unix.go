//go:build unix

package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func (o osFS) Free() (int64, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(o.in("."), &st); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: string(o), Err: err}
	}
	return freeBytes(&st), nil
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// keepOwner gives f the owner and group of the file at path, which it is to replace. Otherwise a command
// that root runs would lock a service out of its own file. Only root may give a file away, and
// some file systems have no owners, so it does as much as it is allowed.
func keepOwner(f *os.File, path string) {
	var old unix.Stat_t
	if unix.Stat(path, &old) != nil {
		return
	}
	user, group := int(old.Uid), int(old.Gid)
	var made unix.Stat_t
	if user == 0 && os.Geteuid() == 0 && unix.Fstat(int(f.Fd()), &made) == nil {
		user = int(made.Uid) // package sudo may have given it to the folder's user
	}
	if f.Chown(user, group) != nil && f.Chown(-1, group) != nil {
		return
	}
	// A right that the group had and others lacked was given on purpose.
	if own, err := f.Stat(); err == nil && old.Mode&0o044 == 0o040 {
		_ = f.Chmod(own.Mode() | 0o040)
	}
}
