package supervisor

import (
	"context"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// A node that ends is started again after a rest, which doubles while it keeps ending within steadyAfter.
const (
	shortestRest, longestRest = 500 * time.Millisecond, 30 * time.Second
	steadyAfter               = time.Minute
)

// Restarter runs the folders that it is given, and starts each again when its process ends. One goroutine may use it.
type Restarter struct {
	s    Supervisor
	kept map[string]*kept // by folder
}

type kept struct {
	*child
	started, ended time.Time
	rest           time.Duration
}

// NewRestarter returns one that runs nothing yet. o.Dir is not used. The caller must stop all that it runs.
func NewRestarter(ctx context.Context, o Options) *Restarter {
	return &Restarter{s: Supervisor{Options: o, stopping: ctx, restarts: true}, kept: map[string]*kept{}}
}

// Run starts the node in dir, unless it runs or rests. It reports whether a process has the folder.
func (r *Restarter) Run(dir string) (running bool) {
	k := r.kept[dir]
	switch {
	case k != nil && !k.done(), pidfile.Held(config.PathIn(dir, config.PIDFile)): // which may be a unit's of its own
		return true
	case k == nil:
		k = new(kept)
		r.kept[dir] = k
	case k.ended.IsZero():
		if k.ended, k.rest = time.Now(), min(max(2*k.rest, shortestRest), longestRest); k.ended.Sub(k.started) > steadyAfter {
			k.rest = shortestRest
		}
		return false
	case time.Since(k.ended) < k.rest:
		return false
	}
	k.child, k.started, k.ended = r.s.start(dir), time.Now(), time.Time{}
	return !k.done()
}

// RunOnce is Run for a node that stays down once it has ended.
func (r *Restarter) RunOnce(dir string) {
	if r.kept[dir] == nil {
		r.Run(dir)
	}
}

// Killer returns a function that kills the process which it last started in dir, and does not wait. Any goroutine may call that.
func (r *Restarter) Killer(dir string) func() {
	k := r.kept[dir]
	if k == nil || k.process == nil {
		return nil
	}
	process := k.process
	return func() { process.Signal(syscall.SIGKILL) }
}

// Stop ends the processes that it has started in some folders, all at once, and waits for them.
func (r *Restarter) Stop(dirs ...string) {
	var stopped sync.WaitGroup
	for _, dir := range dirs {
		if k := r.kept[dir]; k != nil {
			delete(r.kept, dir)
			k.dismissed.Store(true)
			stopped.Go(func() { r.s.end(k.child) })
		}
	}
	stopped.Wait()
}

// StopAll is Stop for all that it runs, in the order of Supervisor.Stop.
func (r *Restarter) StopAll() {
	for turn := range lastTurn + 1 {
		var dirs []string
		for dir := range r.kept {
			if turnOf(filepath.Base(dir)) == turn {
				dirs = append(dirs, dir)
			}
		}
		r.Stop(dirs...)
	}
}

const lastTurn = 3

// turnOf says when the process in a folder of this name is stopped.
func turnOf(name string) int {
	switch n, _ := roster.ParseName(name); n.Role {
	case roster.Gateway:
		return 0
	case roster.Checker:
		return 2
	case roster.Certifier:
		return lastTurn
	default: // replicas, learners, and machines that hold some
		return 1
	}
}
