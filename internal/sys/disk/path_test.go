package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func writing(text string, result error) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return errors.Join(err, result)
	}
}

// wantAlone requires that path holds text, and that nothing lies beside it.
func wantAlone(t *testing.T, path, text string) {
	t.Helper()
	got, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(filepath.Dir(path))
	if string(got) != text || len(entries) != 1 {
		t.Fatalf("it holds %q, want %q; its folder holds %v", got, text, entries)
	}
}

func TestAFailedWriteLeavesTheOldFile(t *testing.T) {
	t.Chdir(t.TempDir()) // a bare name must work too
	if err := ReplacePath("file", 0o600, writing("old", nil)); err != nil {
		t.Fatal(err)
	}
	if err := ReplacePath("file", 0o600, writing("new", ErrFull)); !errors.Is(err, ErrFull) {
		t.Fatal(err)
	}
	wantAlone(t, "file", "old")
}

func TestCreatePathKeepsAFileThatAppearsMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	err := CreatePath(path, 0o600, func(io.Writer) error { return CreatePath(path, 0o600, writing("first", nil)) })
	if !errors.Is(err, fs.ErrExist) {
		t.Fatal(err)
	}
	wantAlone(t, path, "first")
}

func TestOneEditAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var second error
	first := EditPath(path, 0o600, func(w io.Writer) error {
		second = EditPath(path, 0o600, writing("second", nil))
		return writing("first", nil)(w)
	})
	if first != nil || !errors.Is(second, fs.ErrExist) {
		t.Fatalf("the first edit gave %v, and the second %v", first, second)
	}
	wantAlone(t, path, "first")
}
