package simloop

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Boot starts a node's logic. It runs again at each restart.
type Boot func(env loop.Env) (loop.Handler, error)

// HandlerFunc makes a function a loop.Handler.
type HandlerFunc func(from roster.Node, m any)

// Handle implements loop.Handler.
func (f HandlerFunc) Handle(from roster.Node, m any) { f(from, m) }

// Node is one simulated machine.
type Node struct {
	Name string
	// Key, Disk and Boot are read at each start. While the node is down, set
	// Disk to an earlier Clone to restore a backup, or to a new Mem to wipe it.
	Key  ed25519.PrivateKey
	Disk *disk.Mem
	Boot Boot
	// Agent, if set at a start, has the key in place of the process.
	Agent *Agent
	// Instance is as in roster.Node.
	Instance uint64
	// ClockOffset is added to the node's wall clock.
	ClockOffset time.Duration
	// Roster, if set, is what this node sees in place of the world's.
	Roster *roster.Roster
	// View, if set, is the node's own entry and roster, which outlast a restart as its folder does. It then changes only
	// as a real node's would, or by Offer. Otherwise the node sees the world's: whatever any node installs, at once.
	View *roster.View
	// Env and Handler belong to the latest start.
	Env     loop.Env
	Handler loop.Handler
	// Err is why the node stopped by itself, or failed to start.
	Err error

	world *World
	life  *life // nil while down
}

// Add starts a node on an empty disk. Adding a name twice makes twins: both
// hold its key, and both get what is sent to it.
func (w *World) Add(name string, boot Boot) *Node {
	n := w.AddStopped(name, boot)
	n.Restart()
	return n
}

// AddStopped adds a node that waits for Restart.
func (w *World) AddStopped(name string, boot Boot) *Node {
	if w.Keys[name] == nil {
		panic("simloop: " + name + " is not in the cast")
	}
	n := &Node{Name: name, Key: w.Keys[name], Disk: disk.NewMem(), Boot: boot, world: w}
	w.nodes = append(w.nodes, n)
	return n
}

// AddStub starts a node that only hands its messages to handle, which may be
// nil. A test speaks as that node with Env.Send.
func (w *World) AddStub(name string, handle HandlerFunc) *Node {
	if handle == nil {
		handle = func(roster.Node, any) {}
	}
	return w.Add(name, func(loop.Env) (loop.Handler, error) { return handle, nil })
}

// Up reports whether the node is running, even if paused.
func (n *Node) Up() bool { return n.life != nil }

// Restart starts the node, after killing it if it is up.
func (n *Node) Restart() {
	n.Kill()
	w := n.world
	l := &life{node: n, born: w.now, key: n.Key.Public().(ed25519.PublicKey)}
	l.rand = rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64()))
	n.life, n.Err, n.Handler = l, nil, nil
	n.Env = loop.Env{
		Loop: l, Name: n.Name, Key: n.Key, FS: n.Disk,
		Network: w.Network, Roster: n.roster, View: n.view, Install: l.install, Shape: w.Shape, Log: w.logger(n.Name),
	}
	if n.Agent != nil {
		n.Agent.serve(&n.Env, w)
	}
	handler, err := n.Boot(n.Env)
	if err != nil {
		l.Fail(err)
		return
	}
	n.Handler = handler
}

// Kill ends the process. Its unsynced writes survive, and its peers see their
// connections break. Timers, jobs and messages bound for it are lost.
func (n *Node) Kill() {
	if n.life == nil {
		return
	}
	n.world.disconnect(n.life)
	n.life = nil
	n.Disk.Kill()
}

// Crash cuts the power. Unsynced writes are lost or torn, and nobody is told.
func (n *Node) Crash() {
	n.life = nil
	n.Disk.Crash(n.world.rand)
}

// Pause freezes the process. Its timers, jobs and messages wait for Resume.
func (n *Node) Pause() {
	if n.life != nil {
		n.life.paused = true
	}
}

// Resume wakes a paused node.
func (n *Node) Resume() {
	l := n.life
	if l == nil {
		return
	}
	held := l.held
	l.paused, l.held = false, nil
	for _, f := range held {
		l.After(0, f)
	}
}

func (n *Node) roster() *roster.Roster {
	if n.world.chained {
		return n.view().Roster
	}
	if n.Roster != nil {
		return n.Roster
	}
	if n.View != nil {
		return n.View.Roster
	}
	return n.world.Roster
}

func (w *World) logger(name string) *slog.Logger {
	if w.log == nil {
		return slog.New(slog.DiscardHandler)
	}
	date := func(groups []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && len(groups) == 0 {
			return slog.Duration("t", w.now)
		}
		return a
	}
	return slog.New(slog.NewTextHandler(w.log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: date})).With("node", name)
}

// life is one run of a node's process, and its loop.Loop. Once the node has
// another life or none, whatever this one scheduled does nothing.
type life struct {
	node   *Node
	born   time.Duration
	key    ed25519.PublicKey
	rand   *rand.Rand
	paused bool
	held   []func()
}

func (l *life) over() bool { return l.node.life != l }

func (l *life) Now() time.Time { return Start.Add(l.node.world.now + l.node.ClockOffset) }

func (l *life) Elapsed() time.Duration { return l.node.world.now - l.born }

func (l *life) Rand() *rand.Rand { return l.rand }

func (l *life) After(d time.Duration, f func()) {
	l.node.world.After(d, func() {
		switch {
		case l.over():
		case l.paused:
			l.held = append(l.held, f)
		default:
			f()
		}
	})
}

func (l *life) Go(work, done func()) {
	w := l.node.world
	l.After(w.Draw(w.JobTime), func() {
		work()
		if done != nil {
			l.After(w.Draw(w.JobTime), done)
		}
	})
}

func (l *life) Send(to string, m any) {
	if !l.over() {
		l.node.world.send(l, to, m)
	}
}

func (l *life) Fail(err error) {
	if !l.over() {
		l.node.Kill()
		l.node.Err = err
	}
}
