package machine

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/internal/ops/upgrade"
)

const (
	// maxOffers is how many nodes one roster can give a machine, in a network that already runs.
	maxOffers = 16
	// maxProblems keeps a report within what a seat reads.
	maxProblems = 16
)

// nodes keeps the machine's folders and processes in line with a roster. One goroutine uses it.
type nodes struct {
	own       *joining.Folder
	log       *slog.Logger
	supplies  *supplies
	processes *supervisor.Restarter
	// moving is held while folders are moved, so that the sweeper deletes none that is coming back.
	moving sync.Mutex
	offers []roster.Offer // of the newest batch
	// reclaiming is kept for the folder last tended, since it takes a reading of the whole roster.
	last       *config.Folder
	reclaiming bool
}

// tend takes every step that is due, and returns how the machine then stands. A step that fails holds up no other.
func (s *nodes) tend(f *config.Folder) *wire.MachineReport {
	report := &wire.MachineReport{Version: f.Roster.Version}
	note := func(what string, err error) bool {
		if err != nil && len(report.Problems) < maxProblems {
			report.Problems = append(report.Problems, fmt.Sprintf("%s: %.500v", what, err))
		}
		return err == nil
	}
	if f != s.last {
		s.last, s.reclaiming = f, reclaiming(f)
	}
	settled := note("cannot arrange its folders", s.arrange(f))
	present, retired, err := s.folders()
	settled = note("cannot read its folders", err) && settled
	for _, n := range f.Roster.NodesOn(s.own.Name) {
		if err == nil && s.isListed(f) && !f.Superseded && !slices.ContainsFunc(slices.Concat(present, retired), func(h held) bool { return h.is(n) }) {
			settled = note("cannot make a folder for "+n.Name, s.create(f, n, retired)) && settled
		}
	}
	note("cannot store its tokens", withoutPath(s.supplies.storeTokens()))
	present, _, _ = s.folders()
	for _, h := range present {
		running, err := s.run(f, h)
		if note(h.Name+" cannot run", err); running {
			report.Running = append(report.Running, h.Name)
		}
	}
	for _, h := range retired {
		s.runRetired(f, h)
	}
	var disk unix.Statfs_t
	note("cannot measure its disk", unix.Statfs(s.own.Dir, &disk))
	report.FreeBytes = disk.Bavail * uint64(disk.Bsize)
	report.Offers, err = s.offer(f, settled)
	note("it offers no place", err)
	return report
}

// withoutPath returns the system's reason alone. A write's temporary file has a new name at each try, and the log would take each for a new problem.
func withoutPath(err error) error {
	if reason, ok := errors.AsType[unix.Errno](err); ok && (reason == unix.ENOSPC || reason == unix.EDQUOT || reason == unix.EROFS || reason == unix.EIO) {
		return reason
	}
	return err
}

// isListed is false for a machine that has joined again under its old name, until the roster has its new key.
func (s *nodes) isListed(f *config.Folder) bool {
	m, _ := f.Roster.Machine(s.own.Name)
	return m.Key == f.PublicKey
}

// run keeps a node running, if it has all that it needs.
func (s *nodes) run(f *config.Folder, h held) (running bool, err error) {
	n, listed := h.in(f.Roster)
	if listed && (n.Name != h.Name || filepath.Base(h.dir) != n.Name) {
		return false, nil // arrange has failed, and says why
	}
	if listed && !strings.EqualFold(n.Machine(), s.own.Host) { // as when a backup is restored before a move has been approved
		s.processes.Stop(h.dir)
		return false, fmt.Errorf("the roster has it at %s, and two copies must never run", n.Address)
	}
	if IsStopped(s.own.Dir, h.Name) {
		s.processes.Stop(h.dir)
		return false, nil
	}
	err = passOnTrust(f, h)
	if n.Role == roster.Gateway {
		unsupplied := withoutPath(s.supplies.supply(h.dir))
		if unsupplied != nil && s.supplies.guard.endIfBehind(h.dir) {
			s.processes.Stop(h.dir)
			return false, errors.Join(fmt.Errorf("it would honour revoked tokens, as the new list cannot be written: %w", unsupplied), checkStopped(h))
		}
		err = errors.Join(err, unsupplied)
	}
	switch has := func(name string) bool { return config.Exists(filepath.Join(h.dir, name)) }; {
	case !has(config.KeyFile):
		return false, fmt.Errorf("this machine does not have its key %s: put that in %s, or have the node replaced", h.PublicKey, filepath.Join(h.dir, config.KeyFile))
	case n.Role == roster.Gateway && f.Network.CA != "" && !has(config.TLSCertFile):
		return false, errors.Join(err, errors.New("it has no certificate: the operator's `keelstone gateway renew` sends one"))
	}
	if running = s.processes.Run(h.dir); n.Role == roster.Gateway {
		s.supplies.guard.watch(h.dir, s.processes.Killer(h.dir))
	}
	return running, err
}

// runRetired runs a node that has lost its name while it has a reason to. A certifier erases its key once its successor
// sits. And any node must answer an operator who is taking the network back from a thief.
func (s *nodes) runRetired(f *config.Folder, h held) {
	n, _ := roster.ParseName(h.Name)
	switch {
	case !config.Exists(filepath.Join(h.dir, config.KeyFile)):
	case n.Role == roster.Certifier, s.reclaiming && n.Role != roster.Learner:
		if passOnTrust(f, h) == nil {
			s.processes.RunOnce(h.dir)
		}
	default:
		s.processes.Stop(h.dir)
	}
}

// reclaiming reports whether the roster may be a thief's, which the operator's new key has yet to replace.
func reclaiming(f *config.Folder) bool { return f.Superseded || f.View.AwaitsRoster() }

// passOnTrust copies the machine's operator.json, which only its own operator writes, to a node whose own is older.
func passOnTrust(f *config.Folder, h held) error {
	if len(f.Trust.FormerKeys) == 0 {
		return nil
	}
	path := filepath.Join(h.dir, config.TrustFile)
	var has config.Trust
	if config.ReadJSON(path, &has) == nil && !supersedes(f, has, path) {
		return nil
	}
	return config.WriteJSON(path, f.Trust)
}

// supersedes reports whether the machine's operator.json is later than a node's, which has been read from path.
func supersedes(f *config.Folder, has config.Trust, path string) bool {
	switch {
	case has.Key == f.Trust.Key: // the operator has learned of a rotation that its folder had missed
		return len(f.Trust.FormerKeys) > len(has.FormerKeys)
	case slices.Contains(f.Trust.FormerKeys, has.Key):
		return true
	case slices.Contains(has.FormerKeys, f.Trust.Key) || !f.Superseded:
		return false
	}
	// Neither file knows the other's key, as one is from a folder that missed a rotation. The machine's
	// own operator put both in place, so the one that was put there last stands.
	machines, err := os.Stat(f.Path(config.TrustFile))
	nodes, errNodes := os.Stat(path)
	return err == nil && errNodes == nil && machines.ModTime().After(nodes.ModTime())
}

// offer returns the machine's offers for the next roster. settled says that each key which a roster took is in its folder.
func (s *nodes) offer(f *config.Folder, settled bool) ([]roster.Offer, error) {
	m, _ := f.Roster.Machine(s.own.Name)
	if !s.isListed(f) {
		return nil, errors.New("its roster does not list it yet: give the operator the line that `keelstone join` prints")
	}
	if !settled { // its disk may be full or failing
		return nil, nil
	}
	if len(s.offers) == 0 || s.offers[0].Serial != m.Serial {
		keys, err := s.own.Batch(m.Serial, maxOffers)
		if err == nil {
			err = s.own.EraseBatchesBut(m.Serial)
		}
		if err != nil {
			return nil, err
		}
		s.offers = nil
		for _, key := range keys {
			s.offers = append(s.offers, roster.NewOffer(f.Network.ID, m, key, s.own.Key))
		}
	}
	if need := upgrade.MachineNeed(f); need != "" {
		return nil, errors.New(need)
	}
	return s.offers[:min(f.Roster.Room(m), maxOffers)], nil
}
