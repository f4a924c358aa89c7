//go:build unix

package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReplacedFileKeepsItsOwner(t *testing.T) {
	// Root gives the file away. Anyone else can only give it to another of their groups.
	user, group := 65534, 65534
	if os.Geteuid() != 0 {
		groups, _ := os.Getgroups()
		user, group = os.Geteuid(), os.Getegid()
		for _, other := range groups {
			if other != os.Getegid() {
				group = other
			}
		}
		if group == os.Getegid() {
			t.Skip("it needs root, or a second group")
		}
	}
	path := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(path, user, group); err != nil {
		t.Skipf("this system does not let a file be given away: %v", err)
	}
	if err := ReplacePath(path, 0o600, writing("new", nil)); err != nil {
		t.Fatal(err)
	}
	wantAlone(t, path, "new")
	var now syscall.Stat_t
	if err := syscall.Stat(path, &now); err != nil || int(now.Uid) != user || int(now.Gid) != group {
		t.Errorf("it belongs to %d:%d: %v", now.Uid, now.Gid, err)
	}
}

func TestAReplacedFileKeepsARightThatOnlyItsGroupWasGiven(t *testing.T) {
	for old, want := range map[os.FileMode]os.FileMode{0o640: 0o640, 0o644: 0o600, 0o600: 0o600} {
		path := filepath.Join(t.TempDir(), "tokens")
		if os.WriteFile(path, nil, old) != nil || os.Chmod(path, old) != nil || ReplacePath(path, 0o600, writing("new", nil)) != nil {
			t.Fatal("it could not be written")
		}
		if info, err := os.Stat(path); err != nil || info.Mode() != want {
			t.Errorf("%v became %v: %v", old, info.Mode(), err)
		}
	}
}
