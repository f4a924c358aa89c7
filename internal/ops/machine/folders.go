package machine

import (
	"errors"
	"fmt"

	"os"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// held is a node's folder on this machine. It is known by its key, since a learner's name changes.
type held struct {
	dir string
	config.Config
}

func (h held) is(n roster.Node) bool {
	return slices.Equal(n.Key, h.PublicKey[:]) && n.Instance == h.Instance
}

// in returns the folder's entry in a roster. That has another name only for a learner that has taken its place.
func (h held) in(r *roster.Roster) (roster.Node, bool) {
	if n, _ := r.Node(h.Name); h.is(n) {
		return n, true
	}
	was, _ := roster.ParseName(h.Name)
	if n, _ := r.Node(was.Place()); was.Role == roster.Learner && h.is(n) {
		return n, true
	}
	return was, false
}

// lastRoster returns the one that the folder's node last obeyed. It is empty if that cannot be read.
func (h held) lastRoster() *roster.Roster { return config.LastRoster(h.dir, h.Name) }

// isAhead reports whether the folder has a later roster than the machine, which must then not judge it.
func (h held) isAhead(r *roster.Roster) bool { return h.lastRoster().Version > r.Version }

func readHeld(dirs []string) (all []held, err error) {
	for _, dir := range dirs {
		h := held{dir: dir}
		if failure := config.ReadJSON(filepath.Join(dir, config.ConfigFile), &h.Config); failure != nil {
			err = errors.Join(err, failure)
		} else {
			all = append(all, h)
		}
	}
	return all, err
}

// folders returns those that can be read, even with an error.
func (s *nodes) folders() (present, retired []held, err error) {
	dirs, errListing := config.NodeDirs(s.own.Dir)
	present, err = readHeld(dirs)
	retired, errRetired := retiredFolders(s.own.Dir)
	return present, retired, errors.Join(errListing, err, errRetired)
}

// arrange sets aside the folders that have lost their names, and gives the others the names that the roster has for them.
func (s *nodes) arrange(f *config.Folder) (err error) {
	s.moving.Lock()
	defer s.moving.Unlock()
	present, retired, _ := s.folders() // tend reports it
	var leaving, arriving []held
	var stopping []string
	for _, h := range slices.Concat(present, retired) {
		n, listed := h.in(f.Roster)
		switch inUse := filepath.Dir(h.dir) == s.own.Dir; {
		case listed && (h.Name != n.Name || h.dir != s.own.Path(n.Name)) && (inUse || !h.isAhead(f.Roster)):
			arriving = append(arriving, h)
		case !listed && inUse && !h.isAhead(f.Roster):
			leaving = append(leaving, h)
		default:
			continue
		}
		stopping = append(stopping, h.dir)
	}
	s.processes.Stop(stopping...)
	for _, h := range leaving {
		err = errors.Join(err, s.retire(h))
	}
	for _, h := range arriving {
		err = errors.Join(err, s.rename(f, h))
	}
	return err
}

// checkStopped comes before a move, since a node opens its files by path.
func checkStopped(h held) error {
	if pidfile.Held(config.PathIn(h.dir, config.PIDFile)) {
		return fmt.Errorf("another service runs %s: stop that one", h.dir)
	}
	return nil
}

func (s *nodes) retire(h held) error {
	if err := checkStopped(h); err != nil {
		return err
	}
	name := filepath.Join(setup.RetiredDir, fmt.Sprintf("%s-%x", h.Name, h.PublicKey[:4]))
	for config.Exists(s.own.Path(name)) { // an earlier instance, or a copy
		name += "+"
	}
	if err := errors.Join(os.MkdirAll(s.own.Path(setup.RetiredDir), 0o700), Resume(s.own.Dir, h.Name), forgetRetirement(h.dir)); err != nil {
		return err
	}
	if err := config.Rename(h.dir, s.own.Path(name)); err != nil {
		return err
	}
	s.log.Info("set aside a node that has lost its name", "node", h.Name, "folder", name)
	return config.SyncDir(s.own.Dir)
}

// rename serves a learner that has taken its place, and a node that has its name back. Its data stays as it is.
func (s *nodes) rename(f *config.Folder, h held) error {
	n, _ := h.in(f.Roster)
	if err := checkStopped(h); err != nil {
		return err
	}
	if n.Name != h.Name {
		if err := promote(f, h, n); err != nil {
			return err
		}
	}
	if config.Exists(s.own.Path(n.Name)) {
		return fmt.Errorf("%s is %s now, and another folder has that name: move that one away", h.dir, n.Name)
	}
	s.log.Info("a folder takes a name", "folder", h.dir, "node", n.Name)
	return errors.Join(os.RemoveAll(config.PathIn(h.dir, config.LeaveFile)), config.Rename(h.dir, s.own.Path(n.Name)))
}

// promote changes the name in config.json last, so that after a crash it is all done again.
func promote(f *config.Folder, h held, n roster.Node) error {
	// Its own roster may be from before the promotion, if it was down then.
	if learner, err := config.Load(h.dir); err == nil && f.View.Beyond(&learner.View.Chain) {
		if err := learner.Store(f.View); err != nil {
			return err
		}
	}
	h.Name = n.Name
	return config.WriteJSON(filepath.Join(h.dir, config.ConfigFile), h.Config)
}

// create writes a new node's folder in one step. It has no key if the machine did not offer that, as for a certifier whose operator brings it.
func (s *nodes) create(f *config.Folder, n roster.Node, retired []held) error {
	port, own := setup.PortOf(n.Address), s.own.Machine()
	switch {
	case !own.Takes(n.Role):
		return fmt.Errorf("this machine runs only %s", strings.Join(own.Roles, " and "))
	case config.Exists(s.own.Path(n.Name)):
		return fmt.Errorf("%s is another node's", s.own.Path(n.Name))
	case port <= own.Ports.First || setup.PortOf(n.Admin) != port+1 || port >= own.Ports.Last:
		return fmt.Errorf("its address %s is not in this machine's ports %v: put its folder back, or have it replaced", n.Address, own.Ports)
	}
	key, founding, err := s.own.Offered(n.Key)
	if err != nil {
		return err
	}
	model, err := config.Load(s.own.Dir) // whose settings may have been edited, and whose gateways have changed
	if err != nil {
		return err
	}
	folder := setup.FolderFor(model, n, port-1)
	folder.Dir = s.own.Path("new" + disk.TempSuffix)
	folder.View, folder.Roster, folder.SignedRoster, folder.OperatorKey = f.View, f.Roster, f.SignedRoster, f.OperatorKey
	if err := os.RemoveAll(folder.Dir); err != nil {
		return err
	}
	share := ""
	if imported := f.Network.Genesis.Leaves > 0 && f.Network.Generated.Leaves == 0; imported && founding && n.Role == roster.Aggregator {
		if share = s.own.Path(joining.ShareFile(n.Shard)); !config.Exists(share) {
			return fmt.Errorf("copy the operator's %s into %s", filepath.Base(share), s.own.Dir)
		}
	}
	if err := folder.Create(key); err != nil {
		return err
	}
	if key == nil && mayHaveRun(f.View, n) {
		if err := rollback.MarkHasRun(disk.OS(folder.Dir)); err != nil {
			return err
		}
	}
	if err := carryKey(retired, folder); err != nil {
		return err
	}
	if share != "" {
		if err := errors.Join(os.Link(share, folder.Path(config.ShareFile)), config.SyncDir(folder.Dir)); err != nil {
			return err
		}
	}
	if err := upgrade.Inherit(f, folder); err != nil {
		s.log.Warn("cannot stage the machine's programs for a new node", "node", n.Name, "error", err)
	}
	s.log.Info("wrote a new node's folder", "node", n.Name, "address", n.Address)
	return config.Rename(folder.Dir, s.own.Path(n.Name))
}

// carryKey gives a certifier that has moved here its key, if an earlier folder on this machine has that.
func carryKey(retired []held, to *config.Folder) error {
	for _, h := range retired {
		if key, err := config.ReadSigner(filepath.Join(h.dir, config.KeyFile)); err == nil && h.PublicKey == to.PublicKey && h.Instance < to.Instance {
			return config.WriteSigner(to.Path(config.KeyFile), key)
		}
	}
	return nil
}

// mayHaveRun judges a node whose key is brought from elsewhere. Unless the network or the seat's holder
// is new, an earlier folder was lost, and this one must not pass for one that has promised nothing.
func mayHaveRun(v *roster.View, n roster.Node) bool {
	return v.Height() > 0 && (n.Role != roster.Certifier || !v.Entry().Seats[n.Index].Vacant())
}

// stoppedDir has an empty file for each node that the machine's own operator has stopped.
const stoppedDir = "stopped"

// IsStopped reports whether Suspend has been called for a node of the machine in dir.
func IsStopped(dir, node string) bool { return config.Exists(filepath.Join(dir, stoppedDir, node)) }

// Suspend has the service stop a node, and leave it down.
func Suspend(dir, node string) error {
	if err := sudo.MkdirAll(filepath.Join(dir, stoppedDir), 0o700); err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(dir, stoppedDir, node), nil, 0o644)
}

// Resume undoes Suspend.
func Resume(dir, node string) error {
	if !IsStopped(dir, node) {
		return nil
	}
	return sudo.Remove(filepath.Join(dir, stoppedDir, node))
}
