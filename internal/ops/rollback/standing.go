package rollback

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
)

// standing is how far a node's data can be taken as the network's present state.
// The first two are stored as the name of an empty file in the data folder, so they go
// wherever the data goes, and have no bytes to damage.
type standing string

const (
	// restored data came from a backup, or was wiped, which is to restore the genesis.
	restored standing = "restored"
	// unproven data is a new node's. It knows only what it was told.
	unproven standing = "unproven"
	// copied data is a certifier's that has no stamp, or is not in the files that it was written to. It is
	// usually the newest, as when a whole network has moved, but nothing shows that.
	copied standing = "copied"
	// proven data has followed the network while it certified rounds. A certifier's is proven, or intact, once
	// five peers have briefed it, or else once it has voted for a round.
	proven standing = ""
)

// HasRunFile is an empty file beside the data folder, which tells a wiped node from a new one.
const HasRunFile = "has-run"

// emptiedFile, beside the mark of restored data, says that the node found none at all.
const emptiedFile = "emptied"

// MarkRestored records that the data came from a backup, whatever the backup says of itself.
func MarkRestored(data disk.FS) error {
	return errors.Join(remove(data, heldFile, waivedFile, emptiedFile), touch(data, string(restored)))
}

// MarkHasRun records in a node's folder that the node is not new, so that it waits if its data is wiped.
func MarkHasRun(folder disk.FS) error { return touch(folder, HasRunFile) }

func (g *Gate) loadStanding() (err error) {
	if g.standing, err = loadStanding(g.env.FS, g.cfg, g.role); err != nil {
		return err
	}
	if g.standing != restored && g.cfg.Copied { // new data too, as its original may have run on
		g.standing = copied
	}
	names, err := g.env.FS.List(".")
	g.emptied = g.standing == restored && slices.Contains(names, emptiedFile)
	return err
}

// loadStanding marks data that is gone, before the node stores what it learns from others.
// It looks for the role's own file, since a wipe may leave anything else behind.
func loadStanding(data disk.FS, cfg Config, role roster.Role) (standing, error) {
	names, err := data.List(".")
	if err != nil {
		return "", err
	}
	for _, s := range []standing{restored, unproven} {
		if slices.Contains(names, string(s)) {
			return s, nil
		}
	}
	switch kept, err := holdsRounds(data, role); {
	case err != nil:
		return "", err
	case kept:
		return proven, nil
	}
	beside, err := cfg.Folder.List(".")
	if err != nil {
		return "", err
	}
	if slices.Contains(beside, HasRunFile) {
		return restored, errors.Join(touch(data, emptiedFile), touch(data, string(restored)))
	}
	return unproven, touch(data, string(unproven))
}

// holdsRounds reports whether the file in which the role keeps its rounds is there, and not empty.
func holdsRounds(data disk.FS, role roster.Role) (bool, error) {
	name := path.Join(rounds.Dir, history.RoundsFile)
	if role == roster.Certifier {
		name = certifier.BallotFile
	}
	file, err := data.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	size, err := file.Size()
	return size > 0, errors.Join(err, file.Close())
}

func touch(files disk.FS, name string) error {
	file, err := files.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), files.SyncDir("."))
}

// markProven writes nothing if there is nothing to change, so that a node on a full disk can follow the rounds.
func markProven(data, folder disk.FS) error {
	names, err := data.List(".")
	if err != nil {
		return err
	}
	marks := []string{string(restored), string(unproven), heldFile, waivedFile, emptiedFile, volumeFile}
	marks = slices.DeleteFunc(marks, func(name string) bool { return !slices.Contains(names, name) })
	if len(marks) == 0 {
		return nil
	}
	if err := MarkHasRun(folder); err != nil {
		return err
	}
	if err := remove(data, marks...); err != nil {
		return err
	}
	return data.SyncDir(".")
}
