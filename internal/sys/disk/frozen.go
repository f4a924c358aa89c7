package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"keelstone.example/keelstone/internal/sys/sudo"
)

var errFrozen = errors.New("the file is open only for reading")

// Frozen returns the files under root in a form that recovery code can open
// without changing them. What it makes, renames or removes is kept in memory,
// and a write to a real file fails. It needs no permission to write.
// It is not under Guard, so a failed read is never mistaken for wrong bytes.
func Frozen(root string) FS {
	return &frozenFS{Mem: NewMem(), root: root}
}

type frozenFS struct {
	*Mem
	root    string
	removed sync.Map // names of real files
}

func (f *frozenFS) Open(name string) (File, error) {
	file, err := f.Mem.Open(name)
	if _, gone := f.removed.Load(name); gone || !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	opened, err := sudo.Open(filepath.Join(f.root, filepath.FromSlash(name)))
	if err != nil {
		return nil, err
	}
	return frozenFile{opened}, nil
}

func (f *frozenFS) OpenDirect(name string) (File, error) { return f.Open(name) }

func (f *frozenFS) Remove(name string) error {
	f.removed.Store(name, true)
	if err := f.Mem.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Rename only hides a real file.
func (f *frozenFS) Rename(from, to string) error {
	if err := f.Mem.Rename(from, to); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.Remove(from)
}

// List gives the real files only.
func (f *frozenFS) List(dir string) ([]string, error) {
	names, err := OS(f.root).List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

type frozenFile struct{ *os.File }

func (frozenFile) ReadAhead([]Read)                   {}
func (frozenFile) WriteAt([]byte, int64) (int, error) { return 0, errFrozen }
func (frozenFile) Truncate(int64) error               { return errFrozen }
func (frozenFile) Preallocate(int64) error            { return errFrozen }
func (frozenFile) Punch(int64, int64) error           { return errFrozen }
func (frozenFile) Unpunch(int64, int64) error         { return errFrozen }
func (frozenFile) Sync() error                        { return nil }
func (frozenFile) DropCache()                         {}

func (f frozenFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
