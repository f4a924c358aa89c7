// Package pidfile keeps a second process out of a folder, and tells scripts
// which process is in it. The kernel's lock decides, never the file's content,
// so a file left by a killed process does no harm.
package pidfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/sudo"
)

// ErrHeld means that another process holds the file.
var ErrHeld = errors.New("already running")

// A killed process keeps its lock until the kernel has torn it down, and Held
// takes the lock for an instant, so Acquire tries for a while.
const (
	patience = 2 * time.Second
	retry    = 10 * time.Millisecond
)

// File is a held pid file.
type File struct{ f *os.File }

// Acquire locks the file at path and writes the caller's process ID to it.
func Acquire(path string) (*File, error) {
	deadline := time.Now().Add(patience)
	for {
		f, err := tryLock(path)
		if err == nil {
			return &File{f}, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, err
		}
		if time.Now().After(deadline) {
			pid, _ := sudo.ReadFile(path)
			return nil, fmt.Errorf("%w as process %s", ErrHeld, strings.TrimSpace(string(pid)))
		}
		time.Sleep(retry)
	}
}

func tryLock(path string) (*os.File, error) {
	f, err := sudo.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		err = claim(f)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func claim(f *os.File) error {
	if !stillAtPath(f) {
		return syscall.EWOULDBLOCK // its last holder removed it after we opened it
	}
	pid := fmt.Appendf(nil, "%d\n", os.Getpid())
	if _, err := f.WriteAt(pid, 0); err != nil {
		return err
	}
	return f.Truncate(int64(len(pid)))
}

func stillAtPath(f *os.File) bool {
	opened, err1 := f.Stat()
	named, err2 := os.Stat(f.Name())
	return err1 == nil && err2 == nil && os.SameFile(opened, named)
}

// Release removes the file and drops the lock.
func (p *File) Release() error {
	var err error
	if stillAtPath(p.f) {
		err = sudo.Remove(p.f.Name())
	}
	return errors.Join(err, p.f.Close())
}

// Held reports whether a process holds the file at path.
func Held(path string) bool {
	f, err := sudo.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// Sweep removes the file at path if its holder has died.
func Sweep(path string) {
	f, err := sudo.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && stillAtPath(f) {
		_ = sudo.Remove(path) // a stale file is only untidy
	}
}
