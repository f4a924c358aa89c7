// Package supervisor runs the nodes and machines in one folder, each as its own process. A Supervisor
// reports one that dies and leaves it down, and a Restarter starts it again. No child outlives it: a child
// stops when its standard input closes, which also happens if the supervisor
// is killed.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

const (
	lockFile = "up.pid"
	// scanEvery is how soon a folder that a split or a move adds is started.
	scanEvery = 500 * time.Millisecond
)

// Options say what to run.
type Options struct {
	Dir string
	// Program is the keelstone binary.
	Program  string
	Settings config.Settings
	// Report gets one line for each thing that happens to a node.
	Report func(line string)
}

// Supervisor is a running set of nodes.
type Supervisor struct {
	Options
	lock     *pidfile.File
	stopping context.Context
	stop     context.CancelFunc
	scanning sync.WaitGroup
	restarts bool // as a Restarter does
	// seen holds each folder that has been dealt with. Only scan uses it.
	seen map[string]identity

	mu       sync.Mutex
	children []*child
}

type identity struct {
	key      proof.PublicKey
	instance uint64
	hasKey   bool
}

// CheckCap reports why this process cannot cap its children's memory. In a
// container with a limit they need no groups of their own.
func CheckCap(limit config.Size) error {
	if _, limited := cgroup.Limit(); limited {
		return nil
	}
	groups, err := cgroup.Own()
	if err != nil {
		return err
	}
	name := fmt.Sprint("keelstone-probe-", os.Getpid())
	return errors.Join(groups.Create(name, int64(limit)), groups.Remove(name))
}

// Start starts every node folder in o.Dir, and any that appears there later.
// Once ctx ends, deaths are no longer reported. The caller must call Stop.
func Start(ctx context.Context, o Options) (*Supervisor, error) {
	dirs, err := config.NodeDirs(o.Dir)
	if err != nil {
		return nil, err
	}
	if len(dirs) == 0 {
		return nil, fmt.Errorf("%s holds no node folders; if it was made with --hosts, run each machine's folder on that machine", o.Dir)
	}
	s := &Supervisor{Options: o, seen: map[string]identity{}}
	s.lock, err = pidfile.Acquire(filepath.Join(o.Dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.Dir, err)
	}
	s.stopping, s.stop = context.WithCancel(ctx)
	s.scan()
	s.scanning.Go(func() {
		for sleep(s.stopping, scanEvery) {
			s.scan()
		}
	})
	return s, nil
}

// scan starts each folder that is new, has a new key or instance under an old name, has
// just been given the private key that it lacked, or is reprieved or vacated.
func (s *Supervisor) scan() {
	s.renamePromoted()
	dirs, _ := config.NodeDirs(s.Dir) // what cannot be listed now is found next time
	children := s.current()
	for _, dir := range append(dirs, config.MachineDirs(s.Dir)...) {
		var c config.Config
		err := config.ReadJSON(filepath.Join(dir, config.ConfigFile), &c)
		now := identity{c.PublicKey, c.Instance, config.Exists(filepath.Join(dir, config.KeyFile))}
		was, seen := s.seen[dir]
		keyArrived := now.hasKey && !was.hasKey
		changed := err == nil && (was.key != now.key || was.instance != now.instance || keyArrived)
		if last := children[filepath.Base(dir)]; seen && !changed && !last.reprieved() && !last.vacated.Load() {
			continue
		}
		s.seen[dir] = now
		child := s.start(dir)
		s.mu.Lock()
		s.children = append(s.children, child)
		s.mu.Unlock()
	}
}

// current lists the newest child of each name.
func (s *Supervisor) current() map[string]*child {
	s.mu.Lock()
	defer s.mu.Unlock()
	byName := map[string]*child{}
	for _, c := range s.children {
		byName[c.name] = c
	}
	return byName
}

// Stop stops every child and waits for it. Certifiers go last, because a
// replica cannot finish what it has begun without them.
func (s *Supervisor) Stop() error {
	s.stop()
	s.scanning.Wait()
	for turn := range lastTurn + 1 {
		var stopped sync.WaitGroup
		for _, c := range s.children {
			if turnOf(c.name) == turn {
				stopped.Go(func() { s.end(c) })
			}
		}
		stopped.Wait()
	}
	return s.lock.Release()
}

// sleep waits for d, and reports whether ctx is still going.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
