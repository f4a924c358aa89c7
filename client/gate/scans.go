package gate

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Scans is a durable set of the scans that were begun and not finished. In a database
// it is a table: Add is an INSERT, and Take a DELETE that counts its rows.
// Implement [Secrets] too.
type Scans interface {
	// Add returns once the name would survive a power cut.
	Add(name string) error
	// Take durably removes a name, and reports whether it was there. Of several
	// calls at once, on whatever machines, only one may report true.
	Take(name string) (bool, error)
}

// Secrets are Scans that keep random bytes with each name: a second column, which Add fills.
// A gate needs them for receipts. Without, it admits a ticket again if its Scans are restored from a copy.
type Secrets interface {
	Scans
	// Secret returns the bytes that Add stored with a name, and whether the name is there.
	Secret(name string) (secret []byte, found bool, err error)
}

// Folder keeps scans as files in a folder, which it makes if its parent exists.
// The processes of one machine may share it.
type Folder string

// takenSuffix ends the name of a record whose Take has not returned. Nobody can take it again, but Secret finds it.
const takenSuffix = ".taken"

// Add implements Scans.
func (f Folder) Add(name string) error {
	err := os.Mkdir(string(f), 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(filepath.Join(string(f), name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(rand.Text())
	return errors.Join(err, file.Sync(), file.Close(), syncFolder(string(f)), syncFolder(filepath.Join(string(f), "..")))
}

// Secret implements Secrets.
func (f Folder) Secret(name string) ([]byte, bool, error) {
	for _, suffix := range []string{"", takenSuffix} {
		secret, err := os.ReadFile(filepath.Join(string(f), name+suffix))
		if !errors.Is(err, fs.ErrNotExist) {
			return secret, err == nil, err
		}
	}
	return nil, false, nil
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
	_ = os.Remove(path + takenSuffix) // if it stays, or a power cut brings it back, a rescan is Doubtful
	return true, nil
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
