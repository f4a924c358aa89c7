package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/exactjson"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Version is the format of the JSON files in a folder.
const Version = 1

// Exists is false only if nothing has this path. One that cannot be looked up counts as there, so
// that whoever goes on to use it meets the real error.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// WriteFile durably replaces a file that people read or edit. After a crash it
// has its old contents or its new ones.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return disk.ReplacePath(path, mode, contents(data))
}

// Rename durably moves a file or a folder.
func Rename(from, to string) error {
	if err := sudo.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SyncDir makes a folder's entries durable.
func SyncDir(dir string) error { return disk.OS(dir).SyncDir(".") }

func contents(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// WriteJSON is WriteFile for a value that has a "version" field.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'), 0o644)
}

// PlainText undoes what Windows editors and shells do to a text file: a byte
// order mark, with or without UTF-16.
func PlainText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// ReadText reads a file that people may have saved, as UTF-8.
func ReadText(path string) ([]byte, error) {
	data, err := sudo.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return PlainText(data)
}

// ReadJSON reads what WriteJSON wrote. A setting that is misspelt, given twice or missing is an error.
func ReadJSON(path string, v any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := decodeJSON(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeJSON(data []byte, v any) error {
	var head struct{ Version int }
	if err := json.Unmarshal(data, &head); err != nil {
		return err
	}
	if head.Version != Version {
		return fmt.Errorf(`"version" is %d, and this release reads version %d`, head.Version, Version)
	}
	return exactjson.Decode(data, v)
}
