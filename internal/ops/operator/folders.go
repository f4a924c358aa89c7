package operator

import (
	"cmp"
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
)

// FolderOf returns where n's folder is. It is empty for a node on a machine that has joined, which keeps its own.
//
// A learner's folder has the name of its place, so that it need never be renamed, unless the replica that
// it succeeds has that name on the same machine. It then has its own name, which it may keep as a replica.
func (h *Home) FolderOf(n roster.Node) string {
	under := func(name string) string {
		named := n
		named.Name = name
		return filepath.Join(h.Root, setup.NewProvisioner(h.Folder).Path(named))
	}
	if n.On != "" {
		return ""
	} else if !n.Role.HoldsShard() {
		return under(n.Name)
	}
	usual, aside := under(n.Place()), under(roster.LearnerName(n.Shard, n.Index))
	holder, _ := h.Roster.Node(n.Place())
	// On many machines the holder's folder may have been moved to its own, so it need not be here.
	taken := isFolderOf(usual, holder) || h.Spread() && holder.Home() == n.Home() && !isFolderOf(aside, holder)
	if isFolderOf(aside, n) || n.Role == roster.Learner && taken {
		return aside
	}
	return usual
}

// FolderOnMachine returns what n's folder is called on n's own machine.
func (h *Home) FolderOnMachine(n roster.Node) string {
	if h.Spread() {
		return filepath.Base(cmp.Or(h.FolderOf(n), n.Name))
	}
	return h.FolderOf(n)
}

// Spread reports whether the network was made for many machines.
func (h *Home) Spread() bool { return setup.NewProvisioner(h.Folder).Spread() }

// RetiredFolderOf returns where n's folder goes once n is shut out.
func (h *Home) RetiredFolderOf(n roster.Node) string {
	return filepath.Join(h.Root, setup.RetiredDir, uniqueName(n))
}

// uniqueName tells n's folder from those of the other holders of its name.
func uniqueName(n roster.Node) string {
	name := fmt.Sprintf("%s-%x", n.Name, n.Key[:4])
	if n.Instance != 0 {
		name += fmt.Sprint("-", n.Instance)
	}
	return name
}

// install moves n's folder into place, and whatever lies there aside.
func (h *Home) install(ctx context.Context, from string, n roster.Node) error {
	dir := h.FolderOf(n)
	if err := h.retire(ctx, dir, ownerOf(dir, h.predecessorOf(n))); err != nil {
		return err
	}
	if err := h.bringUpToDate(from, n); err != nil {
		return err
	}
	if master := h.Path(config.TokensFile); n.Role == roster.Gateway && config.Exists(master) {
		if err := (&Tokens{Master: master, Copies: []string{filepath.Join(from, config.TokensFile)}}).Publish(); err != nil {
			return err
		}
	}
	if err := sudo.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if public := filepath.Join(filepath.Dir(dir), config.NetworkFile); !config.Exists(public) {
		if err := config.WriteFile(public, setup.NewProvisioner(h.Folder).Public().Encode(), 0o644); err != nil {
			return err
		}
	}
	return errors.Join(config.SyncDir(h.Root), config.Rename(from, dir))
}

// predecessorOf returns the node whose name n takes, as far as the receipts tell. Failing that, it is n.
func (h *Home) predecessorOf(n roster.Node) roster.Node {
	for _, c := range h.Granted() {
		if at := slices.IndexFunc(c.leavers(), func(old roster.Node) bool { return old.Name == n.Name }); at >= 0 && has(c.newcomers(), n) {
			return c.leavers()[at]
		}
	}
	return n
}

// bringUpToDate gives a folder that is not running the operator's newest key, and the newest entry if that lists its node.
func (h *Home) bringUpToDate(dir string, n roster.Node) error {
	if err := sudo.RemoveAll(config.PathIn(dir, config.LeaveFile)); err != nil {
		return err
	}
	if len(h.Trust.FormerKeys) > 0 {
		if err := config.WriteJSON(config.PathIn(dir, config.TrustFile), h.Trust); err != nil {
			return err
		}
	}
	if !lists(h.Roster, n) || h.View.Height() == 0 {
		return nil
	}
	f := *h.Folder
	f.Dir = dir
	return f.Store(h.View)
}

func (h *Home) explainStart(n roster.Node) {
	dir := h.FolderOf(n)
	if key := filepath.Join(dir, config.KeyFile); n.Role == roster.Certifier && !config.Exists(key) {
		h.Say("its operator must copy their key to " + key + " before it can start")
	}
	if h.Spread() && n.Role == roster.Learner && filepath.Base(dir) == n.Name {
		h.Say(fmt.Sprintf("wrote %s: copy it to %s, under a name that no folder there has, and start it there with `keelstone node`", dir, setup.HostOf(n)))
	} else if h.Spread() {
		h.Say(fmt.Sprintf("wrote %s: copy it to %s, and start it there with `keelstone node`", dir, setup.HostOf(n)))
	} else {
		h.Say(fmt.Sprintf("wrote %s, which `keelstone up` starts by itself (or use `keelstone node`)", dir))
	}
	if p := h.Roster.Release.Program; !h.Roster.Release.IsZero() {
		h.Say(fmt.Sprintf("it must run %v: if another program is installed, it waits for `%s`", p, upgrade.StageCommand(h.FolderOnMachine(n))))
	}
}

// exitPatience is how long a leaving node on this machine may take to stop.
const exitPatience = 15 * time.Second

// isRunning reports whether a process on this machine has the folder in n's place, and that folder is n's.
func (h *Home) isRunning(n roster.Node) bool {
	dir := h.FolderOf(n)
	return pidfile.Held(config.PathIn(dir, config.PIDFile)) && ownerOf(dir, n).Move() == n.Move()
}

// ownerOf returns the node that a folder in n's place was made for. That is taken to be n if the folder does not say.
func ownerOf(dir string, n roster.Node) roster.Node {
	var there config.Config
	if config.ReadJSON(filepath.Join(dir, config.ConfigFile), &there) == nil {
		n.Key, n.Instance = there.PublicKey[:], there.Instance
	}
	return n
}

// isFolderOf reports whether dir is known to have been made for n.
func isFolderOf(dir string, n roster.Node) bool {
	return len(n.Key) > 0 && has([]roster.Node{ownerOf(dir, roster.Node{})}, n)
}

// retire moves aside n's folder, if there is one. Its process must be gone first,
// because it opens files by path and would write into its successor's folder.
func (h *Home) retire(ctx context.Context, dir string, n roster.Node) error {
	if !config.Exists(dir) {
		return nil
	}
	pid, leave := config.PathIn(dir, config.PIDFile), config.PathIn(dir, config.LeaveFile)
	// It stays, so that the folder's node also exits if it is started again. If it cannot be written, the wait says what to do.
	_ = config.WriteFile(leave, nil, 0o644)
	for deadline := time.Now().Add(exitPatience); pidfile.Held(pid); time.Sleep(PollEvery) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the old %s is still running in %s: stop it, then run this command again", n.Name, dir)
		}
	}
	if err := h.moveAside(dir, n); err != nil {
		return err
	}
	CrashPoint("retired")
	return nil
}

// moveAside puts n's folder among the retired. An earlier one of the same key gets a number.
func (h *Home) moveAside(dir string, n roster.Node) error {
	retired := h.RetiredFolderOf(n)
	if err := sudo.MkdirAll(filepath.Dir(retired), 0o755); err != nil {
		return err
	}
	for i := 1; config.Exists(retired); i++ {
		if earlier := fmt.Sprint(retired, ".", i); !config.Exists(earlier) {
			if err := config.Rename(retired, earlier); err != nil {
				return err
			}
		}
	}
	if err := moveFolder(dir, retired); err != nil {
		return err
	}
	h.Say("moved the old folder to " + retired)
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

// ExplainReturn says what a certifier that has its name back needs of people.
func (h *Home) ExplainReturn(n roster.Node) {
	if h.Spread() || !config.Exists(h.FolderOf(n)) {
		h.Say(fmt.Sprintf("if %s has stopped, start it again in the folder that it ran in on %s, with its data as it is", n.Name, setup.HostOf(n)))
	} else {
		h.Say(fmt.Sprintf("%s is back, and `keelstone up` starts it by itself (or use `keelstone node`)", h.FolderOf(n)))
	}
}

// LocalNodes lists the nodes' folders under the network's, and those that are staged.
// Only their settings are read, as a thief may have left them with a roster that does not list them.
func (h *Home) LocalNodes() []config.Folder {
	var nodes []config.Folder
	for _, dir := range slices.Concat(nodeFolders(h.Root), h.stagedFolders()) {
		f := config.Folder{Dir: dir}
		network, err := config.LoadNetwork(f.Path(config.NetworkFile))
		if err != nil || network.ID != h.Network.ID || config.ReadJSON(f.Path(config.ConfigFile), &f.Config) != nil {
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
func (h *Home) HoldsNodes() bool { return len(nodeFolders(h.Root)) > 0 }
