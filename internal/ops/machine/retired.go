package machine

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

const (
	sweepEvery = 5 * time.Second
	// sinceFile, in a retired folder, is dated when the service first found it there.
	sinceFile = "retired-since"
)

func forgetRetirement(dir string) error { return os.RemoveAll(filepath.Join(dir, sinceFile)) }

func retiredFolders(machineDir string) ([]held, error) {
	entries, err := os.ReadDir(filepath.Join(machineDir, setup.RetiredDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var dirs []string
	for _, e := range entries {
		dir := filepath.Join(machineDir, setup.RetiredDir, e.Name())
		if !strings.HasSuffix(dir, disk.TempSuffix) && config.Exists(filepath.Join(dir, config.ConfigFile)) {
			dirs = append(dirs, dir)
		}
	}
	return readHeld(dirs)
}

// sweeper deletes the folders of nodes that have lost their names, once nothing can need them.
type sweeper struct {
	own     *joining.Folder
	log     *slog.Logger
	hasData func(context.Context, roster.Node) bool
}

func (s *sweeper) run(ctx context.Context, folder func() *config.Folder, moving *sync.Mutex) {
	for range loop.Ticks(ctx, sweepEvery) {
		if err := s.sweep(ctx, folder, moving); err != nil {
			s.log.Warn("cannot delete a retired folder", "error", err)
		}
	}
}

func (s *sweeper) sweep(ctx context.Context, folder func() *config.Folder, moving *sync.Mutex) error {
	doomed := s.own.Path(filepath.Join(setup.RetiredDir, "deleted"+disk.TempSuffix))
	retired, _ := retiredFolders(s.own.Dir) // tend reports it
	for _, h := range retired {
		f := folder()
		if !s.isSpare(ctx, f, h) {
			continue
		}
		if err := os.RemoveAll(doomed); err != nil {
			return err
		}
		if !moving.TryLock() { // its holder may be waiting for a node to stop
			return nil
		}
		var err error
		if folder() == f && !pidfile.Held(config.PathIn(h.dir, config.PIDFile)) { // or it is judged again
			s.log.Info("deleting a retired folder", "folder", h.dir)
			err = config.Rename(h.dir, doomed)
		}
		if moving.Unlock(); err != nil {
			return err
		}
	}
	return os.RemoveAll(doomed)
}

// isSpare reports whether a retired folder can go.
//
// A learner that never took its place has promised nothing. A replica's data may be the last copy of a spend, or of its
// shard: its successor may have failed, or be a thief's. So it stays for days, and until every replica says that it has
// caught up. A certifier's replacement can be called off for as long as it has its key.
func (s *sweeper) isSpare(ctx context.Context, f *config.Folder, h held) bool {
	n, listed := h.in(f.Roster)
	if listed || reclaiming(f) || h.isAhead(f.Roster) {
		return false
	}
	if network, err := config.LoadNetwork(config.PathIn(h.dir, config.NetworkFile)); err != nil || network.ID != f.Network.ID {
		return false // this network's roster and replicas say nothing of it
	}
	// A key that was promoted has left that name. The folder's own roster must say so too, as the machine's may be a thief's.
	learned := func(r *roster.Roster) bool { entry, _ := r.Node(h.Name); return entry.Had(h.PublicKey[:]) }
	if n.Role == roster.Learner && learned(f.Roster) && learned(h.lastRoster()) {
		return true
	}
	path := filepath.Join(h.dir, sinceFile)
	since, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		_ = config.WriteFile(path, nil, 0o644) // it is tried again
	}
	if err != nil || time.Since(since.ModTime()) < time.Duration(s.own.KeepRetired) {
		return false
	}
	switch {
	case n.Role == roster.Certifier:
		return !config.Exists(filepath.Join(h.dir, config.KeyFile))
	case n.Role.HoldsShard():
		lacks := func(replica roster.Node) bool { return !s.hasData(ctx, replica) }
		return len(f.Roster.LearnersOf(n.Shard)) == 0 && !slices.ContainsFunc(f.Roster.Replicas(n.Shard), lacks)
	}
	return true
}
