package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/sys/sudo"
)

// The functions here write plain files outside a node's data: those that people
// name, read and edit. Each is durable, and never leaves a part of a file at path.

// ReplacePath gives path the contents that write produces.
func ReplacePath(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return writePath(path, "."+rand.Text()+TempSuffix, mode, sudo.Rename, write)
}

// CreatePath is ReplacePath, but fails with fs.ErrExist if path is taken.
func CreatePath(path string, mode fs.FileMode, write func(io.Writer) error) error {
	if err := requireFree(path); err != nil {
		return err // before write, which may take an hour
	}
	return writePath(path, "."+rand.Text()+TempSuffix, mode, renameToFree, write)
}

// LockSuffix ends the name of the file that EditPath is writing.
const LockSuffix = ".new"

// EditPath is ReplacePath for contents that depend on the old ones. Its
// temporary file is also a lock: a second edit at once fails with fs.ErrExist.
func EditPath(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return writePath(path, LockSuffix, mode, sudo.Rename, write)
}

func writePath(path, tempSuffix string, mode fs.FileMode, rename func(from, to string) error, write func(io.Writer) error) error {
	dir, name := filepath.Split(path)
	folder := plainFolder{osFS: osFS(dir), target: path, mode: mode, rename: rename}
	return writeWhole(folder, name, name+tempSuffix, func(f File) error { return write(io.NewOffsetWriter(f, 0)) })
}

// plainFolder is shared with other processes, so it never takes over a file that exists.
type plainFolder struct {
	osFS
	target string
	mode   fs.FileMode
	rename func(from, to string) error
}

func (p plainFolder) Create(name string) (File, error) {
	f, err := sudo.OpenFile(p.in(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, p.mode)
	if err != nil {
		return nil, err
	}
	keepOwner(f, p.target)
	return osFile{f}, nil
}

func (p plainFolder) Rename(from, to string) error {
	if err := p.rename(p.in(from), p.in(to)); err != nil {
		return errors.Join(err, sudo.RemoveAll(p.in(from))) // which may have gone already
	}
	return nil
}

// renameToFree uses a link, as that fails if the name is taken and a rename does not.
func renameToFree(from, to string) error {
	if sudo.Link(from, to) == nil {
		return sudo.Remove(from)
	}
	if err := requireFree(to); err != nil {
		return err
	}
	return renameByClaim(from, to)
}

func requireFree(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return nil
}
