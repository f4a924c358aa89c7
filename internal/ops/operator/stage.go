package operator

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// stagedDir has the folders of new nodes, from before the seats are asked to list their keys until they are put in place.
const stagedDir = "staged"

func (h *Home) stagedFolderOf(n roster.Node) string {
	return h.Path(filepath.Join(stagedDir, uniqueName(n)))
}

// IsStaged reports whether n has a folder that is yet to be put in place.
func (h *Home) IsStaged(n roster.Node) bool { return config.Exists(h.stagedFolderOf(n)) }

func (h *Home) stagedFolders() (dirs []string) {
	entries, _ := os.ReadDir(h.Path(stagedDir)) // what cannot be listed holds none
	for _, e := range entries {
		dirs = append(dirs, h.Path(filepath.Join(stagedDir, e.Name())))
	}
	return dirs
}

// AwaitsStagedFolder reports whether a node under root obeys an entry that counts, and lists a node whose folder is still staged.
// The command that asked for that entry has then been interrupted, or is about to put the folder in place.
func AwaitsStagedFolder(root string) bool {
	staged := filepath.Join(root, roster.OperatorName, stagedDir)
	if !config.Exists(staged) {
		return false
	}
	isStaged := func(n roster.Node) bool { return config.Exists(filepath.Join(staged, uniqueName(n))) }
	return slices.ContainsFunc(nodeFolders(root), func(dir string) bool {
		f, err := config.Load(dir)
		return err == nil && f.View.Counts() && slices.ContainsFunc(f.Roster.Servers(), isStaged)
	})
}

// stage writes the folders of a draft's new nodes. One on a machine that has joined needs none.
func (h *Home) stage(d *Draft) (err error) {
	nodes := slices.DeleteFunc(slices.Clone(d.Joining), func(n roster.Node) bool { return n.On != "" })
	if len(nodes) == 0 {
		return nil
	}
	folder := d.Provisioner.Operator
	folder.Roster = d.Roster
	if folder.SignedRoster, err = d.Roster.Sign(h.Network.ID, h.Signer); err != nil {
		return err
	}
	scratch := h.Path(stagedDir + disk.TempSuffix)
	if err := errors.Join(sudo.RemoveAll(scratch), sudo.MkdirAll(scratch, 0o700, h.Root)); err != nil {
		return err
	}
	for _, n := range nodes {
		if err := d.writeFolder(scratch, n); err != nil {
			return err
		}
	}
	if err := h.carryKeys(d, scratch); err != nil {
		return err
	}
	return errors.Join(h.moveToStage(scratch, d.Provisioner.Path, nodes), sudo.RemoveAll(scratch))
}

// moveToStage takes the folders of some nodes from where path says that they are under root.
func (h *Home) moveToStage(root string, path func(roster.Node) string, nodes []roster.Node) error {
	if err := sudo.MkdirAll(h.Path(stagedDir), 0o700, h.Root); err != nil {
		return err
	}
	for _, n := range nodes {
		if from, to := filepath.Join(root, path(n)), h.stagedFolderOf(n); config.Exists(from) {
			if err := errors.Join(sudo.RemoveAll(to), config.Rename(from, to)); err != nil {
				return err
			}
		}
	}
	return config.SyncDir(h.Dir)
}

// clearStage deletes the folders that no roster can come to list. One whose name a thief has taken may get it back.
func (h *Home) clearStage() error {
	dirs := h.stagedFolders()
	if len(dirs) == 0 {
		_ = sudo.Remove(h.Path(stagedDir)) // if it is there
		return nil
	}
	own, err := h.Own()
	if err != nil {
		return err
	}
	needed := slices.Concat(h.Wanted().Servers(), own.Servers())
	for _, r := range h.receipts.list {
		if !r.granted() {
			needed = append(needed, r.Joining...)
		}
	}
	for _, dir := range dirs {
		if !slices.ContainsFunc(needed, func(n roster.Node) bool { return h.stagedFolderOf(n) == dir }) {
			err = errors.Join(err, sudo.RemoveAll(dir))
		}
	}
	return err
}
