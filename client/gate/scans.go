package gate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Scans is a durable set of the scans that were begun and not finished. In a database
// it is a table with one column: Add is an INSERT, and Take a DELETE that counts its rows.
type Scans interface {
	// Add returns once the name would survive a power cut.
	Add(name string) error
	// Take durably removes a name, and reports whether it was there. Of several
	// calls at once, on whatever machines, only one may report true.
	Take(name string) (bool, error)
}

// Folder keeps scans as empty files in a folder, which it makes if its parent exists.
// The processes of one machine may share it. Never restore it from a copy: the scans
// that were unfinished then would be admitted again.
type Folder string

// Add implements Scans.
func (f Folder) Add(name string) error {
	err := os.Mkdir(string(f), 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := os.WriteFile(filepath.Join(string(f), name), nil, 0o600); err != nil {
		return err
	}
	return errors.Join(syncFolder(string(f)), syncFolder(filepath.Join(string(f), "..")))
}

// Take implements Scans.
func (f Folder) Take(name string) (bool, error) {
	path := filepath.Join(string(f), name)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := syncFolder(string(f)); err != nil {
		return false, errors.Join(err, os.WriteFile(path, nil, 0o600)) // the gate stays shut, so the scan is not finished
	}
	return true, nil
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
