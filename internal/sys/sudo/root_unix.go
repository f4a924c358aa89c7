//go:build unix

package sudo

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var errSwapped = errors.New("it was replaced while root worked on it")

// openFile gives away only a file that it has itself just made.
func openFile(path string, flag int, mode fs.FileMode) (file *os.File, err error) {
	err = within(path, func(in folder, name string) error {
		if flag&os.O_CREATE != 0 {
			fd, err := in.openat(name, flag|os.O_EXCL, mode)
			if err == nil {
				stored, _ := models.Load(filepath.Dir(path))
				places, _ := stored.([]string)
				userOf(places, in).give(fd)
				file = os.NewFile(uintptr(fd), path)
			}
			if flag&os.O_EXCL != 0 || !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		fd, err := in.open(name, flag&^(os.O_CREATE|os.O_TRUNC), maxLinks)
		if err == nil && flag&os.O_TRUNC != 0 {
			fd, err = keepUnless(fd, unix.Ftruncate(fd, 0))
		}
		if err == nil {
			file = os.NewFile(uintptr(fd), path)
		}
		if flag&os.O_CREATE != 0 && errors.Is(err, fs.ErrNotExist) && unix.Fstatat(int(in), name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) != nil {
			file, err = openFile(path, flag, mode) // it was removed meanwhile, as a lock is
		}
		return err
	})
	return file, err
}

func mkdir(path string, mode fs.FileMode, give bool, places []string) error {
	return within(path, func(in folder, name string) error {
		if err := unix.Mkdirat(int(in), name, uint32(mode.Perm())); err != nil || !give {
			return err
		}
		fd, err := in.openat(name, asFolder, 0)
		if err != nil {
			return err
		}
		made := os.NewFile(uintptr(fd), path)
		defer made.Close()
		// Another folder may have been put in its place, and only an empty one is harmless to give.
		if _, err := made.Readdirnames(1); errors.Is(err, io.EOF) {
			userOf(places, in).give(fd)
		}
		return nil
	})
}

// userOf returns the user of the first place that is not root's, or else of in.
func userOf(places []string, in folder) user {
	for _, place := range places {
		if fd, err := workingFolder.walk(place, asFolder, maxLinks); err == nil {
			u := folder(fd).user()
			folder(fd).close()
			if u.id != 0 {
				return u
			}
		}
	}
	return in.user()
}

func rename(from, to string) error {
	return withinBoth(from, to, func(a folder, from string, b folder, to string) error {
		var taken unix.Stat_t
		if unix.Fstatat(int(b), to, &taken, unix.AT_SYMLINK_NOFOLLOW) == nil && taken.Mode&unix.S_IFMT == unix.S_IFDIR {
			if err := unix.Fstatat(int(a), from, &taken, unix.AT_SYMLINK_NOFOLLOW); err != nil {
				return err
			}
			return unix.EEXIST // as os.Rename, which replaces no folder
		}
		return unix.Renameat(int(a), from, int(b), to)
	})
}

func link(from, to string) error {
	return withinBoth(from, to, func(a folder, from string, b folder, to string) error {
		return unix.Linkat(int(a), from, int(b), to, 0)
	})
}

func withinBoth(from, to string, work func(a folder, from string, b folder, to string) error) error {
	return within(from, func(a folder, from string) error {
		return within(to, func(b folder, to string) error { return work(a, from, b, to) })
	})
}

func remove(path string, how func(*os.Root, string) error) error {
	return within(path, func(in folder, name string) error {
		root, err := os.OpenRoot(filepath.Dir(filepath.Clean(path)))
		if err != nil {
			return err
		}
		defer root.Close()
		if err := in.is(root.Stat(".")); err != nil {
			return err
		}
		return how(root, name)
	})
}

func checkLeadsTo(dir, resolved string) error {
	return within(dir+"/.", func(in folder, _ string) error { return in.is(os.Lstat(resolved)) })
}

// is checks that f is the folder that was found another way.
func (f folder) is(other fs.FileInfo, err error) error {
	if err != nil {
		return err
	}
	fd, err := f.openat(".", asFolder, 0)
	if err != nil {
		return err
	}
	again := os.NewFile(uintptr(fd), other.Name())
	defer again.Close()
	own, err := again.Stat()
	if err == nil && !os.SameFile(own, other) {
		return errSwapped
	}
	return err
}

func share(path string, mode fs.FileMode) error {
	return within(path, func(in folder, name string) error {
		fd, err := in.open(name, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		made := os.NewFile(uintptr(fd), path)
		in.user().give(fd)
		return errors.Join(made.Chmod(mode), made.Close())
	})
}
