package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// FolderOf returns where n's folder is.
func (o *Operator) FolderOf(n roster.Node) string {
	return filepath.Join(o.Root, setup.NewProvisioner(o.Folder).Path(n))
}

// FolderOnMachine returns what n's folder is called on n's own machine.
func (o *Operator) FolderOnMachine(n roster.Node) string {
	if o.Spread() {
		return n.Name
	}
	return o.FolderOf(n)
}

// Spread reports whether the network was made for many machines.
func (o *Operator) Spread() bool { return setup.NewProvisioner(o.Folder).Spread() }

func (o *Operator) stagedFolderOf(n roster.Node) string {
	return o.Path(filepath.Join(pendingDir, foldersDir, setup.NewProvisioner(o.Folder).Path(n)))
}

// RetiredFolderOf returns where n's folder goes once n is shut out.
func (o *Operator) RetiredFolderOf(n roster.Node) string {
	name := fmt.Sprintf("%s-%x", n.Name, n.Key[:4])
	if n.Instance != 0 {
		name += fmt.Sprint("-", n.Instance)
	}
	return filepath.Join(o.Root, setup.RetiredDir, name)
}

// Install puts a node's folder in place, if the pending change has yet to.
func (o *Operator) Install(ctx context.Context, n roster.Node) error {
	c, err := o.Pending()
	if c == nil {
		return err
	}
	i := slices.IndexFunc(c.Joining, func(joining roster.Node) bool { return joining.Name == n.Name })
	if i < 0 {
		return nil
	}
	return o.install(ctx, n, c.predecessor(i), true)
}

// install moves a new node's folder into place, and the one that it replaces aside. A command
// that lists the next steps itself does not have it explain them.
func (o *Operator) install(ctx context.Context, n roster.Node, leaving *roster.Node, explain bool) error {
	staged := o.stagedFolderOf(n)
	if !config.Exists(staged) {
		return nil
	}
	if leaving != nil {
		if err := o.retire(ctx, *leaving); err != nil {
			return err
		}
	}
	if master := o.Path(config.TokensFile); n.Role == roster.Gateway && config.Exists(master) {
		if err := (&Tokens{Master: master, Copies: []string{filepath.Join(staged, config.TokensFile)}}).Publish(); err != nil {
			return err
		}
	}
	dir := o.FolderOf(n)
	if err := sudo.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if public := filepath.Join(filepath.Dir(dir), config.NetworkFile); !config.Exists(public) {
		if err := config.WriteFile(public, setup.NewProvisioner(o.Folder).Public().Encode(), 0o644); err != nil {
			return err
		}
	}
	if err := errors.Join(config.SyncDir(o.Root), config.Rename(staged, dir)); err != nil || !explain {
		return err
	}
	if o.Spread() {
		o.Say(fmt.Sprintf("wrote %s: copy it to %s, and start it there with `keelstone node`", dir, setup.HostOf(n)))
	} else {
		o.Say(fmt.Sprintf("wrote %s, which `keelstone up` starts by itself (or use `keelstone node`)", dir))
	}
	if p := o.Roster.Release.Program; !o.Roster.Release.IsZero() {
		o.Say(fmt.Sprintf("it must run %v: if another program is installed, it waits for `%s`", p, upgrade.StageCommand(o.FolderOnMachine(n))))
	}
	return nil
}

// retire moves a replaced node's folder aside. Its process must be gone first,
// because it opens files by path and would write into its successor's folder.
func (o *Operator) retire(ctx context.Context, n roster.Node) error {
	dir := o.FolderOf(n)
	if !config.Exists(dir) {
		return nil
	}
	for deadline := time.Now().Add(exitPatience); pidfile.Held(config.PathIn(dir, config.PIDFile)); time.Sleep(PollEvery) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the old %s is still running in %s: stop it, then run this command again", n.Name, dir)
		}
	}
	retired := o.RetiredFolderOf(n)
	if err := sudo.MkdirAll(filepath.Dir(retired), 0o755); err != nil {
		return err
	}
	if err := moveFolder(dir, retired); err != nil {
		return err
	}
	o.Say("moved the old folder to " + retired)
	CrashPoint("retired")
	return nil
}

// moveFolder first makes a read-only folder writable if it must, since a move rewrites its link to its parent.
func moveFolder(from, to string) error {
	err := config.Rename(from, to)
	if !errors.Is(err, fs.ErrPermission) || os.Geteuid() == 0 { // root needs no permission, and must follow no link
		return err
	}
	info, statErr := os.Lstat(from)
	if statErr != nil || !info.IsDir() || os.Chmod(from, info.Mode()|0o200) != nil {
		return err
	}
	return config.Rename(from, to)
}

// bringBack moves a returning node's folder back from among the retired, and the one
// that it replaces aside. The folder gets the roster first, as its own has no place for it.
func (o *Operator) bringBack(ctx context.Context, n, leaving roster.Node) error {
	var there config.Config
	err := config.ReadJSON(filepath.Join(o.FolderOf(leaving), config.ConfigFile), &there)
	if err == nil && there.PublicKey == proof.PublicKey(leaving.Key) {
		err = o.retire(ctx, leaving)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	needed, rotated := o.Path(config.RosterFile), len(o.Trust.FormerKeys) > 0
	if rotated { // perhaps since it was shut out
		needed += " and " + o.Path(config.TrustFile)
	}
	if retired := o.RetiredFolderOf(n); config.Exists(retired) {
		if rotated {
			if err := config.WriteJSON(config.PathIn(retired, config.TrustFile), o.Trust); err != nil {
				return err
			}
		}
		if err := config.WriteFile(config.PathIn(retired, config.RosterFile), o.SignedRoster, 0o644); err != nil {
			return err
		}
		if err := errors.Join(sudo.MkdirAll(filepath.Dir(o.FolderOf(n)), 0o755), config.Rename(retired, o.FolderOf(n))); err != nil {
			return err
		}
		CrashPoint("returned")
	}
	if o.Spread() || !config.Exists(o.FolderOf(n)) {
		o.Say(fmt.Sprintf("copy %s into the folder that %s ran in on %s, keep the rest of that folder, and start it again",
			needed, n.Name, setup.HostOf(n)))
	} else {
		o.Say(fmt.Sprintf("%s is back, and `keelstone up` starts it by itself (or use `keelstone node`)", o.FolderOf(n)))
	}
	return nil
}

// LocalNodes lists the nodes' folders under the network's, and those of a pending change.
// Only their settings are read, as a thief may have left them with a roster that does not list them.
func (o *Operator) LocalNodes() []config.Folder {
	var nodes []config.Folder
	for _, dir := range slices.Concat(nodeFolders(o.Root), nodeFolders(o.Path(filepath.Join(pendingDir, foldersDir)))) {
		f := config.Folder{Dir: dir}
		network, err := config.LoadNetwork(f.Path(config.NetworkFile))
		if err != nil || network.ID != o.Network.ID || config.ReadJSON(f.Path(config.ConfigFile), &f.Config) != nil {
			continue
		}
		if trust, err := f.ReadTrust(); err == nil {
			f.Trust, f.OperatorKey = trust, trust.Key
		}
		nodes = append(nodes, f)
	}
	return nodes
}

// HoldsNodes reports whether any node's folder lies in the network's.
func (o *Operator) HoldsNodes() bool { return len(nodeFolders(o.Root)) > 0 }
