//go:build unix

package bucket

import (
	"errors"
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

// As under sudo, the command is root's and the archive is the service's.
func TestWhatRootWritesToAFolderIsItsOwners(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const nobody = 65534
	root := t.TempDir()
	if err := errors.Join(os.Chown(root, nobody, nobody),
		folder(root).Create(t.Context(), Label, nil), folder(root).Create(t.Context(), "a/b/1", nil), folder(root).Replace(t.Context(), "a/b/2", nil)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{Label, "a", "a/b", "a/b/1", "a/b/2"} {
		var stat syscall.Stat_t
		if err := syscall.Stat(filepath.Join(root, name), &stat); err != nil || stat.Uid != nobody || stat.Gid != nobody {
			t.Errorf("%s belongs to %d:%d, %v", name, stat.Uid, stat.Gid, err)
		}
	}
}
