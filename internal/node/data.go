package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/formats"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// holdData locks the data folder for this process, and has it name this node.
func (n *node) holdData() (io.Closer, error) {
	f, data := n.folder, n.folder.Path(config.DataDir)
	if err := os.MkdirAll(data, 0o700); err != nil && f.Self().Role == roster.Gateway {
		return io.NopCloser(nil), nil // it can do without, and those who write there say so
	} else if err != nil {
		return nil, err
	}
	lock, err := pidfile.LockDir(data)
	if disk.CannotTell(err) && f.Self().Role == roster.Gateway {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	owns, err := f.Owner().Owns(data) // another node may have come and gone since checkData
	if disk.CannotTell(err) && f.Self().Role == roster.Gateway {
		return lock, nil
	} else if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if !owns {
		if err := f.Owner().Claim(data); err != nil { // a node must start on a full disk
			n.log.Warn("cannot name this node in its data folder, and will try again at the next start", "error", err)
		}
	}
	return lock, nil
}

// checkData comes before anything is written, as even the pid file may be in the data folder.
func checkData(f *config.Folder) error {
	err := inspect.Fits(f)
	if f.Self().Role == roster.Gateway && !errors.Is(err, config.ErrForeign) {
		return nil
	}
	return err
}

// raiseFormat migrates the data, if it is from an earlier release or an upgrade has been finished.
func (n *node) raiseFormat() error {
	data, release := disk.OS(n.folder.Path(config.DataDir)), upgrade.ForNode(n.folder, n.folder.Roster.Release)
	stored, _ := formats.Of(data) // Raise reports it
	n.format = max(stored, upgrade.FormatFor(release))
	switch err := formats.Raise(data, n.format); {
	case errors.Is(err, formats.ErrLater):
		return fmt.Errorf("%w. Install or stage %s", err, cmp.Or(release.Program.Name, "that release"))
	case errors.Is(err, formats.ErrUnmarked), err != nil && n.folder.Self().Role == roster.Gateway:
		n.log.Warn("cannot raise the data's format, and will try again at the next start", "error", err)
		return nil // a node must start on a full disk, and a gateway on none
	default:
		return err
	}
}
