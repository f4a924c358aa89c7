package gate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Scans is a durable set of names, which are a gate's records of its scans. In a database it is a
// table with one column: Add is an INSERT, Take a DELETE that counts its rows, and Has a SELECT.
type Scans interface {
	Finder
	// Add returns once the name would survive a power cut.
	Add(name string) error
	// Take durably removes a name, and reports whether it was there. Of several
	// calls at once, on whatever machines, only one may report true.
	Take(name string) (bool, error)
}

// Finder is the part of Scans that changes nothing.
type Finder interface {
	// Has reports whether a name is there.
	Has(name string) (bool, error)
}

// Folder keeps scans as empty files in a folder, which it makes if its parent exists.
// The processes of one machine may share it.
type Folder string

// takenSuffix ends the name of a record whose Take has not returned. Nobody can take it again, but Has finds it.
const takenSuffix = ".taken"

// Add implements Scans.
func (f Folder) Add(name string) error {
	err := os.Mkdir(string(f), 0o700)
	existed := errors.Is(err, fs.ErrExist)
	if err != nil && !existed {
		return err
	}
	if err := os.WriteFile(filepath.Join(string(f), name), nil, 0o600); err != nil {
		return err
	}
	// Another gate may have made the folder just now. But one in a parent that gates cannot read was made for them.
	err = syncFolder(filepath.Join(string(f), ".."))
	if existed && errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return errors.Join(err, syncFolder(string(f)))
}

// Has implements Finder.
func (f Folder) Has(name string) (bool, error) {
	for _, suffix := range []string{"", takenSuffix, ""} { // a Take that fails puts the name back
		if _, err := os.Stat(filepath.Join(string(f), name+suffix)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// Take implements Scans. The record's last trace goes only when nothing is left that can fail or wait.
func (f Folder) Take(name string) (bool, error) {
	path := filepath.Join(string(f), name)
	if err := os.Rename(path, path+takenSuffix); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := syncFolder(string(f)); err != nil {
		return false, errors.Join(err, os.Rename(path+takenSuffix, path)) // the gate stays shut, so the scan is not finished
	}
	// If the trace stays, or a power cut comes before this sync, a rescan is Doubtful.
	_ = os.Remove(path + takenSuffix)
	go func() { _ = syncFolder(string(f)) }()
	return true, nil
}

func syncFolder(path string) error { return disk.OS(path).SyncDir(".") }
