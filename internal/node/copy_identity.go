package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/sys/disk"
)

// An identity tells a file from any copy of it, and outlasts a reboot. It is empty if the file system cannot give it.
//
// An inode's number is not enough, as a copy may get that of the original once it is removed, and a stamp that is
// renewed only alternates between two. A device's number is no use, as a reboot or another mount may change it.
type identity func(path string) string

// identities are those that a new owner, mode, label or name leaves alone, best first. Each starts with its format.
var identities = []identity{byBirth, byHandle}

// anchors serve where the file system gives no such identity. One of these empty files is made anew for each stamp,
// which names it by its time of change. No tool can set that, but a new owner or mode does change it, and the
// original then asks for its operator's word. There are two, so that the last stamp fits until the next is stored.
var anchors = [2]string{"stamp-anchor-0", "stamp-anchor-1"}

func byChange(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("3 %s %d %d\n", filepath.Base(path), stat.Ino, stat.Ctim.Nano())
}

// fits reports whether the first line of a folder's stamp was written there. It goes by any
// identity, since a new kernel may give a better one than that which the stamp has.
func fits(dir, text string) bool {
	ofStamp := func(of identity) bool { return of(filepath.Join(dir, stampFile)) == text }
	ofAnchor := func(name string) bool { return byChange(filepath.Join(dir, name)) == text }
	return text != "" && (slices.ContainsFunc(identities, ofStamp) || slices.ContainsFunc(anchors[:], ofAnchor))
}

// newStamp returns the first line for a new file in dir, which is about to become the stamp.
func newStamp(dir, name string) (string, error) {
	for _, of := range identities {
		if text := of(filepath.Join(dir, name)); text != "" {
			return text, nil
		}
	}
	last, _, err := readStamp(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := removeAnchorsBut(dir, last); err != nil {
		return "", err
	}
	anchor := filepath.Join(dir, anchors[0])
	if byChange(anchor) != "" {
		anchor = filepath.Join(dir, anchors[1])
	}
	f, err := os.OpenFile(anchor, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return "", err
	}
	if err := errors.Join(f.Sync(), f.Close(), disk.OS(dir).SyncDir(".")); err != nil {
		return "", err
	}
	if text := byChange(anchor); text != "" {
		return text, nil
	}
	return "", fmt.Errorf("cannot read when %s was made", anchor)
}

// removeAnchorsBut leaves only the anchor that a stamp's text names, if any, so that no older stamp fits.
func removeAnchorsBut(dir, text string) error {
	for _, name := range anchors {
		path := filepath.Join(dir, name)
		if named := byChange(path); named != "" && named != text {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}
