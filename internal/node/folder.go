package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// occupy locks the folder for this process. If the folder is read-only, as one
// from a container's secret is, the files that a node writes move into data/.
func occupy(f *config.Folder) (*pidfile.File, error) {
	if !spared(f) && unix.Access(f.Dir, unix.W_OK) != nil {
		if err := makeSpareDir(f); err != nil {
			return nil, err
		}
	}
	lock, err := pidfile.Acquire(f.Path(config.PIDFile))
	if err != nil || !spared(f) {
		return lock, err
	}
	if err := fillSpareDir(f); err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	return lock, nil
}

// spared reports whether the node writes to config.SpareDir.
func spared(f *config.Folder) bool { return config.WritableDir(f.Dir) != f.Dir }

// memoryDisks returns where a gateway or checker remembers its newest round.
func (n *node) memoryDisks() rollback.Disks {
	d := rollback.Disks{Reader: disk.ReadOnlyOS(n.folder.Path(config.DataDir))}
	if !spared(n.folder) {
		d.Folder = disk.OS(n.folder.Dir)
	}
	return d
}

func makeSpareDir(f *config.Folder) error {
	if pidfile.Held(f.Path(config.PIDFile)) {
		return pidfile.ErrHeld // by a process that can write to the folder
	}
	data := f.Path(config.DataDir)
	if err := os.MkdirAll(filepath.Join(data, config.SpareDir), 0o700); err != nil {
		return fmt.Errorf("the folder is read-only, so %s must be writable: mount a volume there (%w)", data, err)
	}
	return config.SyncDir(data)
}

// fillSpareDir writes only what is missing, so that a node starts on a full disk.
//
// Whatever wipes data/ also wipes the record that the node has run. So a
// read-only folder always counts as having run, or a network that lost all its
// volumes would certify its rounds a second time. An empty archive
// shows that it has not: see rollback.Config.MayBeNew.
func fillSpareDir(f *config.Folder) error {
	if config.Exists(f.Path(config.RosterFile)) {
		return nil
	}
	if err := rollback.MarkHasRun(disk.OS(config.WritableDir(f.Dir))); err != nil {
		return err
	}
	return config.WriteFile(f.Path(config.RosterFile), f.SignedRoster, 0o644)
}
