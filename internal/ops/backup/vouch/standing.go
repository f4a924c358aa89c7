package vouch

import (
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
)

// standing is how far a node's data can be taken as the network's present state.
// It is stored as the name of an empty file in the data folder, so it goes
// wherever the data goes, and has no bytes to damage.
type standing string

const (
	// restored data came from a backup, or was wiped, which is to restore the
	// genesis. The node waits for vouchers at each start.
	restored standing = "restored"
	// unproven data is a new node's, or a backup that its operator has declared the
	// last state. The node runs, but knows only what it was told, so it cannot vouch.
	unproven standing = "unproven"
	// proven data has followed the network while it certified rounds. It has no file.
	proven standing = ""
)

// hasRunFile is an empty file beside the data folder, which tells a wiped node from a new one.
const hasRunFile = "has-run"

// MarkRestored records that the data came from a backup, whatever the backup says of itself.
func MarkRestored(data disk.FS) error { return touch(data, string(restored)) }

// MarkHasRun records in a node's folder that the node is not new, so that it waits if its data is wiped.
func MarkHasRun(folder disk.FS) error { return touch(folder, hasRunFile) }

// DeclareLast records an operator's word that restored data is the network's last
// state, and reports whether the data was restored. A waiting node sees it at once.
func DeclareLast(data disk.FS) (bool, error) {
	err := data.Rename(string(restored), string(unproven))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, data.SyncDir(".")
}

// loadStanding marks empty data, before the node stores what it learns from others.
func loadStanding(data, folder disk.FS) (standing, error) {
	names, err := data.List(".")
	if err != nil {
		return "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name == config.SpareDir })
	switch {
	case slices.Contains(names, string(restored)):
		return restored, nil
	case slices.Contains(names, string(unproven)):
		return unproven, nil
	case len(names) > 0:
		return proven, nil
	}
	beside, err := folder.List(".")
	if err != nil {
		return "", err
	}
	if slices.Contains(beside, hasRunFile) {
		return restored, touch(data, string(restored))
	}
	return unproven, touch(data, string(unproven))
}

func touch(files disk.FS, name string) error {
	file, err := files.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), files.SyncDir("."))
}

func markProven(data, folder disk.FS) error {
	if err := MarkHasRun(folder); err != nil {
		return err
	}
	for _, s := range []standing{restored, unproven} {
		if err := data.Remove(string(s)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return data.SyncDir(".")
}
