// Package sudo is how root reads and writes in folders that are another user's. The rule:
//
//   - What root makes in a folder belongs to that folder's user, who could not open it otherwise.
//   - Root follows a user's link only to what is that user's. A link must not lend anyone root's rights.
//
// The functions are those of package os, and do just the same until root calls Begin.
// Root stays root, since one command may write in the folders of several users.
package sudo

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
)

var (
	begun  atomic.Bool
	exempt atomic.Pointer[string]
	models sync.Map // by folder, the places whose user gets its new files
)

// Begin applies the rule for the rest of the process, if that is root's.
func Begin() { begun.Store(os.Geteuid() == 0) }

// Exempt leaves out the one file that a command was told to write its output to, and that
// file's temporary names. It is the caller's own, wherever it goes, and may hold keys.
func Exempt(path string) { exempt.Store(new(filepath.Clean(path))) }

// GiveLike has the files that are made in dir go to the user of the folder model, unless that is root.
func GiveLike(dir, model string) { models.Store(filepath.Clean(dir), []string{model}) }

func applies(path string) bool {
	if !begun.Load() {
		return false
	}
	own := exempt.Load()
	return own == nil || !strings.HasPrefix(filepath.Clean(path)+".", *own+".")
}

// OpenFile is os.OpenFile.
func OpenFile(path string, flag int, mode fs.FileMode) (*os.File, error) {
	if !applies(path) {
		return os.OpenFile(path, flag, mode)
	}
	f, err := openFile(path, flag, mode)
	return f, explain("open", path, err)
}

// Open is os.Open.
func Open(path string) (*os.File, error) { return OpenFile(path, os.O_RDONLY, 0) }

// ReadFile is os.ReadFile.
func ReadFile(path string) ([]byte, error) {
	f, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// Mkdir is os.Mkdir.
func Mkdir(path string, mode fs.FileMode) error {
	if !applies(path) {
		return os.Mkdir(path, mode)
	}
	return explain("mkdir", path, mkdir(path, mode, true, nil))
}

// MkdirAll is os.MkdirAll. A folder for things that will move elsewhere
// names those places, and belongs to the user of the first that has one.
func MkdirAll(path string, mode fs.FileMode, places ...string) error {
	return mkdirAll(path, mode, true, places)
}

// MkdirAllForRoot is MkdirAll, but gives nothing away.
func MkdirAllForRoot(path string, mode fs.FileMode) error { return mkdirAll(path, mode, false, nil) }

func mkdirAll(path string, mode fs.FileMode, give bool, places []string) error {
	if info, err := os.Stat(path); !applies(path) || err == nil && info.IsDir() {
		return os.MkdirAll(path, mode)
	}
	if parent := filepath.Dir(filepath.Clean(path)); parent != path {
		if err := mkdirAll(parent, mode, give, nil); err != nil {
			return err
		}
	}
	err := mkdir(path, mode, give, places)
	if info, statErr := os.Lstat(path); errors.Is(err, fs.ErrExist) && statErr == nil && info.IsDir() {
		return nil
	}
	return explain("mkdir", path, err)
}

// Rename is os.Rename.
func Rename(from, to string) error {
	if !applies(to) {
		return os.Rename(from, to)
	}
	return explainPair("rename", from, to, rename(from, to))
}

// Link is os.Link.
func Link(from, to string) error {
	if !applies(to) {
		return os.Link(from, to)
	}
	return explainPair("link", from, to, link(from, to))
}

// Remove is os.Remove.
func Remove(path string) error {
	if !applies(path) {
		return os.Remove(path)
	}
	return explain("remove", path, remove(path, (*os.Root).Remove))
}

// RemoveAll is os.RemoveAll.
func RemoveAll(path string) error {
	if !applies(path) {
		return os.RemoveAll(path)
	}
	if err := remove(path, (*os.Root).RemoveAll); !errors.Is(err, fs.ErrNotExist) {
		return explain("remove", path, err)
	}
	return nil
}

// EvalSymlinks is filepath.EvalSymlinks, for a folder that will be written by its other name.
func EvalSymlinks(dir string) (string, error) {
	resolved, err := filepath.EvalSymlinks(dir)
	if err != nil || !applies(dir) {
		return resolved, err
	}
	return resolved, explain("open", dir, checkLeadsTo(dir, resolved))
}

// Share is os.Chmod for what has just been made in a folder that several users' processes write.
// Those include nodes, so root keeps to the rule here without Begin.
func Share(path string, mode fs.FileMode) error {
	if os.Geteuid() != 0 {
		return os.Chmod(path, mode)
	}
	return explain("chmod", path, share(path, mode))
}

func explain(op, path string, err error) error {
	if err == nil {
		return nil
	}
	if inner, ok := errors.AsType[*fs.PathError](err); ok {
		err = inner.Err
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}

func explainPair(op, from, to string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: op, Old: from, New: to, Err: err}
}
