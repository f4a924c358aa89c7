//go:build unix

package bucket

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// It is not parallel, as the umask is the process's.
func TestAFoldersGroupKeepsItsRightsUnderAnyUmask(t *testing.T) {
	root := t.TempDir()
	if err := os.Chmod(root, 0o770); err != nil {
		t.Fatal(err)
	}
	defer syscall.Umask(syscall.Umask(0o077))
	for _, name := range []string{Label, "rounds/1"} {
		if err := folder(root).Create(t.Context(), name, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]fs.FileMode{"rounds": 0o770, "rounds/1": 0o640} {
		if info, err := os.Stat(filepath.Join(root, name)); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s is %v, %v", name, info.Mode(), err)
		}
	}
}
