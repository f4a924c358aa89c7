// Package node runs one node as a process. It joins a role's logic to a real
// folder, clock and network, and adds what every role needs: the pid file, the
// log, the memory cap, the admin port, roster updates and a clean shutdown.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/internal/ops/upgrade/keeper"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/sys/cgroup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/hugeheap"
	"keelstone.example/keelstone/internal/sys/release"
	"keelstone.example/keelstone/internal/sys/sockets"
)

const (
	// stopPatience bounds a change of leader, or a gateway's wait for its clients.
	stopPatience = 3 * time.Second
	// drainPatience bounds the wait for the last messages to leave.
	drainPatience = 250 * time.Millisecond
	// listenPatience outlasts the teardown of a killed predecessor.
	listenPatience = 2 * time.Second
)

// Options say how to run a node.
type Options struct {
	// Settings override those in the folder.
	Settings config.Settings
	// Console, if set, gets a readable copy of the log.
	Console io.Writer
}

// service is a role's logic, once started.
type service interface {
	// ready reports whether the node is caught up and can do its job. It
	// fails if the node does not answer before ctx ends.
	ready(ctx context.Context) (bool, error)
	// stop hands the node's work to others, until ctx ends at the latest.
	stop(ctx context.Context)
}

type node struct {
	folder    *config.Folder
	settings  config.Settings
	log       *slog.Logger
	rosters   *rosters
	transport *transport.Transport
	peers     net.Listener
	service   service
	deliver   func(from roster.Node, m any)
	stopping  atomic.Bool
	stamps    stamper
	vitals    *vitals.Watch
	diskTimes disk.Stopwatch
	// These are for upgrades.
	format        int
	keeper        *keeper.Node
	follower      *upgrade.Follower
	clientSockets map[string]syscall.Conn
	early         *outline.Early
	earlyLog      wal.Early
	// holder is set once the node knows its newest round.
	holder atomic.Pointer[holder]
	// jobs counts the loop and its jobs, which may outlast the node's life.
	jobs *sync.WaitGroup
	// fail ends Run with an error.
	fail context.CancelCauseFunc
}

// Run runs the node in dir until ctx ends, when it stops cleanly and returns
// nil, or until it fails. The process must then exit, as jobs may still be running.
// If the network switches to another program, the process goes on as that, and Run does not return.
func Run(ctx context.Context, dir string, o Options) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	n := newNode()
	held, err := keeper.Join(ctx, stop, func(ctx context.Context, ready func()) error { return n.standBy(ctx, dir, o, ready) })
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	for run := n; ; run = newNode() {
		run.keeper = held
		err := run.runFolder(ctx, dir, o)
		if left, ok := errors.AsType[departure](err); ok {
			return held.Leave(string(left.leaving), left.note)
		}
		if !errors.Is(err, errReturned) {
			return err
		}
		held.Note, held.Sockets = nil, nil // they were for the first run
	}
}

func newNode() *node {
	return &node{clientSockets: map[string]syscall.Conn{}, jobs: new(sync.WaitGroup)}
}

func (n *node) runFolder(ctx context.Context, dir string, o Options) (err error) {
	n.folder, err = config.Load(dir)
	if err != nil {
		return err
	}
	if n.folder.Self().Role == roster.Operator {
		return fmt.Errorf("%s holds the network operator's keys, and is not a node", dir)
	}
	n.settings, err = n.folder.Effective(o.Settings)
	if err != nil {
		return err
	}
	if err := checkData(n.folder); err != nil {
		return err
	}
	pid, err := occupy(n.folder)
	if err != nil {
		return fmt.Errorf("%s: %w", n.folder.Name, err)
	}
	defer func() { err = errors.Join(err, pid.Release()) }()
	n.log = openLog(n.folder, n.settings.LogLevel, o.Console)
	data, err := n.holdData()
	if err != nil {
		return fmt.Errorf("%s: %w", n.folder.Name, err)
	}
	defer data.Close()
	n.askForTheWayBack(ctx)
	next, err := upgrade.AtStart(n.folder, n.keeper, n.log)
	if next != "" {
		return departure{leaving(next), n.noteBeforeStart()}
	}
	if err == nil {
		err = n.raiseFormat()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", n.folder.Name, err)
	}
	n.log.Info("starting", "version", release.Version(), "format", n.format, "pid", os.Getpid(), "network", n.folder.Network.ID, "settings", n.settings)
	n.rosters, err = newRosters(n), errRemoved
	if n.folder.ListedIn(n.folder.Roster) {
		err = n.runCapped(ctx)
	}
	if path, ok := errors.AsType[leaving](err); ok {
		n.log.Info("switching", "program", string(path))
		return departure{path, n.note()}
	}
	if f := n.rosters.final(); errors.Is(err, errRemoved) && f.NameIn(f.Roster) != f.Name && ctx.Err() == nil {
		return n.closeLearner()
	}
	name, log := n.folder.Name, n.log // so that a removed node's memory can go
	if errors.Is(err, errRemoved) {
		err = removed{n.rosters.final(), log, n.keeper, n.jobs}.wait(ctx)
	}
	if errors.Is(err, errReturned) {
		log.Info(err.Error())
		return err
	}
	if err != nil {
		log.Error("stopped", "error", err)
		return fmt.Errorf("%s: %w", name, err)
	}
	log.Info("stopped")
	return nil
}

func (n *node) runCapped(ctx context.Context) error {
	if !n.folder.Self().Role.HoldsShard() || n.settings.MemoryCap == 0 {
		return n.run(ctx)
	}
	outer, limited := cgroup.Limit()
	if limited && config.Size(outer) < n.settings.MemoryCap { // the kernel would take the higher cap, and enforce the lower
		n.log.Warn("the memory cap is lowered to the limit that the node is already under", "memory_cap", n.settings.MemoryCap, "limit", config.Size(outer))
		n.settings.MemoryCap = config.Size(outer)
	}
	groups, err := cgroup.Own()
	if err == nil {
		err = groups.Enter(n.folder.GroupName(), int64(n.settings.MemoryCap))
	}
	if err != nil {
		if !limited {
			return err
		}
		n.log.Info("cannot make a control group, so the node keeps to its cap by itself, under the container's limit",
			"memory_cap", n.settings.MemoryCap, "limit", config.Size(outer), "cause", err)
		return n.run(ctx)
	}
	defer func() {
		if err := groups.Leave(n.folder.GroupName()); err != nil {
			n.log.Warn("cannot remove the control group", "error", err)
		}
	}()
	return n.run(ctx)
}

func (n *node) run(ctx context.Context) (err error) {
	// life outlasts ctx: the node goes on working while it yields.
	life, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	n.fail = fail
	defer n.stamps.finish()
	defer fail(nil)
	reserveHeap(n.folder.Self().Role, n.settings)
	go paceCollector(life, n.folder.Self().Role, int64(n.settings.MemoryCap))
	n.follower = n.newFollower()
	n.shareCores()
	open := func(address string) (net.Listener, error) { return listen(life, net.ListenConfig{}, address) }
	admin, err := listenAdmin(open, n.folder.AdminListen, n.log)
	if err != nil {
		return err
	}
	key, err := n.awaitKey(ctx)
	if err != nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := n.start(life, key); err != nil {
		return err
	}
	n.holdSockets()
	go n.serveAdmin(life, admin)
	go n.followReleases(life)
	go n.keepDepositing(life)
	go fitThreads(life, n.folder.Network.RoundLength, n.shareCores)
	go n.watchVitals(life)
	go n.warmMemory(life)
	go n.rosters.gossip(life)
	go n.rosters.followTrust(life)
	select {
	case <-life.Done():
		return context.Cause(life)
	case <-ctx.Done():
		if n.stopping.Swap(true) { // it is retiring, as it is whenever its machine's service stops it for that
			<-life.Done()
		} else {
			n.stop()
		}
		return nil
	}
}

// reserveHeap leaves out a capped aggregator, which counts on the pages that it gives back staying given.
func reserveHeap(role roster.Role, s config.Settings) {
	if !role.HoldsShard() || s.MemoryCap == 0 {
		hugeheap.Reserve()
	}
}

func (n *node) start(life context.Context, key nodeKey) (err error) {
	n.peers, err = listen(life, net.ListenConfig{}, n.folder.Listen)
	if err != nil {
		return err
	}
	n.vitals = vitals.New(n.folder.Self())
	n.transport, err = transport.New(transport.Config{
		Name: n.folder.Name, Key: key.Signer, Instance: n.folder.Instance, Network: n.folder.Network.ID, Roster: n.rosters.current, Log: n.log,
		Introduction: n.introduction, Dismissal: n.dismissal, RosterDigest: n.rosters.digest, Life: life, Observer: n.vitals,
	})
	if err != nil {
		return err
	}
	context.AfterFunc(life, n.transport.Close)
	var receiver transport.Receiver
	if n.folder.Self().Role == roster.Gateway {
		n.service, receiver, err = n.startGateway(life)
	} else {
		n.service, receiver, err = n.startLoop(life, key)
	}
	if err != nil {
		return err
	}
	receiver.Exchange, receiver.ExchangeAcross = n.answer, n.answerAnyVersion
	n.deliver = n.rosters.intercept(receiver.Deliver)
	receiver.Deliver = n.deliver
	receiver.Introduce = n.hearIntroduction
	n.transport.Listen(n.peers, receiver)
	return nil
}

func (n *node) stop() {
	n.log.Info("stopping")
	n.keeper.Hold(nil)
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	n.service.stop(ctx)
	n.peers.Close() // before the pid file goes, so that whoever waits for that finds the port free
	ctx, cancel = context.WithTimeout(context.Background(), drainPatience)
	defer cancel()
	n.transport.Drain(ctx)
}

func listen(ctx context.Context, options net.ListenConfig, address string) (net.Listener, error) {
	if address == "" {
		return nil, fmt.Errorf("%s lacks an address to listen on", config.ConfigFile)
	}
	for deadline := time.Now().Add(listenPatience); ; time.Sleep(20 * time.Millisecond) {
		l, err := sockets.Listen(&options, ctx, "tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return l, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("another program listens on %s: stop it, or make the network with another --base-port", address)
		}
	}
}
