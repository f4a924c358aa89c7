package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"keelstone.example/keelstone/internal/sys/sudo"
)

// OS returns the real file system under the directory root.
func OS(root string) FS { return withFaults(osFS(root)) }

// SyncFile and SyncFolder are the system's calls. Tests on a simulated clock replace them, as
// they do those of package sockets: that clock stands still during each, and they lose no power.
var (
	SyncFile   = syncData
	SyncFolder = syncDir
)

type osFS string

const (
	fileMode = 0o600
	dirMode  = 0o700
)

func (o osFS) in(name string) string { return filepath.Join(string(o), filepath.FromSlash(name)) }

func (o osFS) open(name string, flag int, direct bool) (File, error) {
	f, err := sudo.OpenFile(o.in(name), os.O_RDWR|flag, fileMode)
	if err != nil {
		return nil, err
	}
	if direct {
		// Some file systems have no direct mode. They work all the same, cached.
		_ = control(f, "bypass cache", bypassCache)
	}
	return osFile{f}, nil
}

func (o osFS) Create(name string) (File, error) { return o.open(name, os.O_CREATE|os.O_TRUNC, false) }
func (o osFS) Open(name string) (File, error)   { return o.open(name, 0, false) }
func (o osFS) CreateDirect(name string) (File, error) {
	return o.open(name, os.O_CREATE|os.O_TRUNC, true)
}
func (o osFS) OpenDirect(name string) (File, error) { return o.open(name, 0, true) }
func (o osFS) Rename(from, to string) error         { return sudo.Rename(o.in(from), o.in(to)) }
func (o osFS) Remove(name string) error             { return sudo.Remove(o.in(name)) }
func (o osFS) MkdirAll(dir string) error            { return mkdirDurable(o.in(dir)) }
func (o osFS) SyncDir(dir string) error             { return SyncFolder(o.in(dir)) }

func (o osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(o.in(dir))
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, nil
}

func mkdirDurable(dir string) error {
	if st, err := os.Stat(dir); err == nil && st.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := mkdirDurable(parent); err != nil {
			return err
		}
	}
	if err := sudo.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	return SyncFolder(parent)
}

type osFile struct{ *os.File }

func (f osFile) Sync() error {
	err := SyncFile(f.File)
	if err != nil {
		// Linux keeps the pages that it failed to write and calls them clean.
		// A restarted node must read what the disk holds, not those.
		f.DropCache()
	}
	return err
}

func (f osFile) Size() (int64, error) {
	st, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return st.Size(), nil
}

func (f osFile) Preallocate(size int64) error {
	have, err := f.Size()
	if err != nil || size <= have {
		return err
	}
	err = control(f.File, "preallocate", func(fd int) error { return allocate(fd, have, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.Truncate(size)
	}
	return err
}

func (f osFile) Punch(offset, length int64) error {
	return ifSupported(control(f.File, "punch", func(fd int) error { return punch(fd, offset, length) }))
}

func (f osFile) Unpunch(offset, length int64) error {
	return ifSupported(control(f.File, "unpunch", func(fd int) error { return unpunch(fd, offset, length) }))
}

func ifSupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// DropCache is advice, so a refusal is not an error.
func (f osFile) DropCache() { _ = control(f.File, "drop cache", dropCache) }

// control runs a system call on f's descriptor, which it keeps open meanwhile.
func control(f *os.File, op string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	if err := conn.Control(func(fd uintptr) {
		for callErr = syscall.EINTR; errors.Is(callErr, syscall.EINTR); {
			callErr = call(int(fd))
		}
	}); err != nil {
		callErr = err
	}
	if callErr != nil {
		return &fs.PathError{Op: op, Path: f.Name(), Err: callErr}
	}
	return nil
}
