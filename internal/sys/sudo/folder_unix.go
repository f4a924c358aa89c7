//go:build unix

package sudo

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// folder is the descriptor of an open folder. Its user may swap any name for a link at any
// moment, so each step goes from a descriptor, and each check is of what was in fact opened.
type folder int

const (
	workingFolder folder = unix.AT_FDCWD
	asFolder             = unix.O_RDONLY | unix.O_DIRECTORY
	maxLinks             = 40
)

func (f folder) close() {
	if f != workingFolder {
		_ = unix.Close(int(f)) // nothing was written through it
	}
}

// within runs work on the folder that holds path, and on path's name there.
func within(path string, work func(in folder, name string) error) error {
	dir, name := filepath.Split(strings.TrimRight(path, "/"))
	in, err := workingFolder.walk(dir+".", asFolder, maxLinks)
	if err != nil {
		return err
	}
	defer folder(in).close()
	return work(folder(in), name)
}

// walk opens a path that exists, one name at a time.
func (f folder) walk(path string, flag, links int) (int, error) {
	dir, name := filepath.Split(strings.TrimRight(path, "/"))
	if name == "" {
		return f.openat("/", flag, 0)
	}
	if dir == "" {
		return f.open(name, flag, links)
	}
	in, err := f.walk(dir, asFolder, links)
	if err != nil {
		return -1, err
	}
	defer folder(in).close()
	return folder(in).open(name, flag, links)
}

// open opens a name that exists in f.
func (f folder) open(name string, flag, links int) (int, error) {
	var named, opened, own unix.Stat_t
	if err := unix.Fstatat(int(f), name, &named, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return -1, err
	}
	if named.Mode&unix.S_IFMT == unix.S_IFLNK {
		return f.follow(name, named.Uid, flag, links)
	}
	fd, err := f.openat(name, flag, 0)
	if err != nil {
		return -1, err
	}
	err = errors.Join(unix.Fstat(fd, &opened), unix.Fstatat(int(f), ".", &own, 0))
	if err == nil && opened.Mode&unix.S_IFMT != unix.S_IFDIR && opened.Nlink != 1 && own.Uid != 0 && opened.Uid != own.Uid {
		err = fmt.Errorf("%s is a hard link in a folder of user %d to another user's file, so root does not use it", name, own.Uid)
	}
	return keepUnless(fd, err)
}

// follow opens what a user's symbolic link leads to.
func (f folder) follow(name string, user uint32, flag, links int) (int, error) {
	if links == 0 {
		return -1, unix.ELOOP
	}
	target := make([]byte, unix.PathMax)
	n, err := unix.Readlinkat(int(f), name, target)
	if err != nil {
		return -1, err
	}
	var link, end unix.Stat_t
	// Again, as the name may have been another user's link when it was read.
	if err := unix.Fstatat(int(f), name, &link, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return -1, err
	}
	check := func(statErr error) error {
		if statErr == nil && (link.Uid != user || user != 0 && end.Uid != user) {
			return fmt.Errorf("%s is a link of user %d to what is user %d's, so root does not follow it: give both to one user, or the link to root",
				name, link.Uid, end.Uid)
		}
		return statErr
	}
	if err := check(unix.Fstatat(int(f), name, &end, 0)); err != nil { // just to open a device has effects
		return -1, err
	}
	var fd int
	if isKernels(&link) {
		fd, err = unix.Openat(int(f), name, flag|unix.O_CLOEXEC, 0)
	} else {
		fd, err = f.walk(string(target[:n]), flag, links-1)
	}
	if err != nil {
		return -1, err
	}
	return keepUnless(fd, check(unix.Fstat(fd, &end)))
}

// isKernels reports whether a link is in /proc, as /dev/stdin's is. Those may lead to what has no path, such as a pipe.
func isKernels(link *unix.Stat_t) bool {
	var self unix.Stat_t
	return unix.Lstat("/proc/self", &self) == nil && self.Dev == link.Dev
}

func keepUnless(fd int, err error) (int, error) {
	if err != nil {
		_ = unix.Close(fd) // nothing was written through it
		return -1, err
	}
	return fd, nil
}

// openat follows no link.
func (f folder) openat(name string, flag int, mode os.FileMode) (int, error) {
	for {
		fd, err := unix.Openat(int(f), name, flag|unix.O_NOFOLLOW|unix.O_CLOEXEC, uint32(mode.Perm()))
		if !errors.Is(err, unix.EINTR) {
			return fd, err
		}
	}
}

// user is an owner and a group.
type user struct{ id, group uint32 }

// user returns the folder's owner. A node may also run in a folder of root's, such as a container's
// volume, or of an administrator's. Its pid file then shows as whom, and so does a key that only its owner can read.
func (f folder) user() (u user) {
	var own, file unix.Stat_t
	if unix.Fstat(int(f), &own) != nil {
		return u
	}
	isAUsers := func(name string) bool {
		return own.Mode&unix.S_ISVTX == 0 && unix.Fstatat(int(f), name, &file, unix.AT_SYMLINK_NOFOLLOW) == nil && file.Uid != 0
	}
	if isAUsers("node.key") && (own.Uid == 0 || file.Mode&0o044 == 0) || isAUsers("pid") {
		return user{file.Uid, file.Gid}
	}
	return user{own.Uid, own.Gid}
}

// give hands u an open file. A file system may have no owners, or map root
// to another user. The node then says what it cannot open.
func (u user) give(fd int) {
	if u != (user{}) {
		_ = unix.Fchown(fd, int(u.id), int(u.group))
	}
}
