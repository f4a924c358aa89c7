package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
)

// TempSuffix ends the name of a file that is still being written. A crash may
// leave one behind; the next write of the same name replaces it.
const TempSuffix = ".tmp"

// WriteFile durably replaces the named file with two copies of a protected record
// holding data. After a crash or an error the file has its old contents or its new ones.
func WriteFile(fs FS, name string, data []byte) error {
	return replace(fs, name, fileContents(data))
}

// fileContents gives each copy blocks of its own.
func fileContents(data []byte) []byte {
	one := appendProtected(nil, twoCopiesVersion, data)
	return bytes.Repeat(padded(one, int(blockOf(int64(len(one))+Align-1))), 2)
}

func replace(fs FS, name string, contents []byte) error {
	return Replace(fs, name, func(f File) error {
		_, err := f.WriteAt(contents, 0)
		return err
	})
}

// Replace is WriteFile for contents that write puts into an empty file.
func Replace(fs FS, name string, write func(File) error) error {
	return writeWhole(fs, name, name+TempSuffix, write)
}

// writeWhole is the one way that a file is written in one step. The contents are
// synced before they take the name, and the name before success is reported.
func writeWhole(fs FS, name, temp string, write func(File) error) error {
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	err = write(f)
	if err == nil {
		err = f.Sync()
	}
	err = errors.Join(err, f.Close())
	if err != nil {
		return errors.Join(err, fs.Remove(temp))
	}
	if err := fs.Rename(temp, name); err != nil {
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// ReadFile returns what WriteFile stored. The error matches io/fs.ErrNotExist
// if there is no such file, ErrUnreadable if a copy that may be sound cannot be read, and
// ErrCorrupt if every copy is damaged.
func ReadFile(fs FS, name string) ([]byte, error) {
	data, _, err := readFile(fs, name)
	return data, err
}

// MendFile is ReadFile, and also writes the file again if it had to be corrected
// or is in an earlier format. On a full disk that is left for the next time.
func MendFile(fs FS, name string) ([]byte, error) {
	data, contents, err := readFile(fs, name)
	if err != nil || bytes.Equal(contents, fileContents(data)) {
		return data, err
	}
	if err := WriteFile(fs, name, data); err != nil && !errors.Is(err, ErrFull) {
		return nil, err
	}
	return data, nil
}

func readFile(fs FS, name string) (data, contents []byte, err error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, nil, err
	}
	contents, err = ReadAll(f)
	err = errors.Join(err, f.Close())
	if err != nil {
		return nil, nil, err
	}
	if data, rest, err := ReadRecord(contents); err == nil && len(rest) == 0 {
		return data, contents, nil // version 1
	}
	if data, ok := readProtected(contents, protectedVersion); ok {
		return data, contents, nil
	}
	for _, start := range []int{0, len(contents) / 2} {
		if data, ok := readProtected(contents[start:], twoCopiesVersion); ok {
			return data, contents, nil
		}
	}
	if HasUnreadable(contents) {
		return nil, nil, fmt.Errorf("%s: %w", name, ErrUnreadable)
	}
	return nil, nil, fmt.Errorf("%s: %w", name, cmp.Or(checkVersion(contents, twoCopiesVersion), ErrCorrupt))
}

// ReadAll returns the raw bytes of a file that is not direct.
func ReadAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, size)
	n, err := f.ReadAt(contents, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return contents[:n], nil
}
