// Package machine is the one service of a machine that has joined. It follows the chain of rosters, and makes the
// machine match the newest: it writes a folder for each node that the roster puts there, keeps that node running,
// and sets aside those that have lost their names. Each step can be repeated, so it may be killed at any of them.
//
// It has no say in the network. Whatever it sends is either checked, as offers and tokens are, or only a report.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/supervisor"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// tendEvery is how soon the service notices a change on its own machine. A new roster wakes it at once.
const tendEvery = 250 * time.Millisecond

// Options say how to run the service.
type Options struct {
	// Program is the keelstone binary.
	Program string
	// Settings override those in the nodes' folders.
	Settings config.Settings
	// OpenLog is called once the folder is locked.
	OpenLog func(*config.Folder) *slog.Logger
	// Waiting is told why the service cannot begin yet.
	Waiting func(string)
	// Listen and ServeAdmin open its two ports.
	Listen     func(address string) (net.Listener, error)
	ServeAdmin func(address string, log *slog.Logger, handler http.Handler) (io.Closer, error)
}

// service has the parts, each of which owns its state.
type service struct {
	log      *slog.Logger
	rosters  *rosters
	supplies *supplies
	nodes    *nodes
	peers    *peers
	wake     chan struct{}
	tended   atomic.Pointer[tended]
}

// tended is how the machine stood when it was last tended.
type tended struct {
	report *wire.MachineReport
	at     time.Time
}

// stuckAfter outlasts the wait for a node that does not stop.
const stuckAfter = 30 * time.Second

// report is nil until the machine has been tended once. One whose disk hangs must not go on offering places.
func (s *service) report() *wire.MachineReport {
	switch last := s.tended.Load(); {
	case last == nil:
		return nil
	case time.Since(last.at) > stuckAfter:
		return &wire.MachineReport{Version: last.report.Version, Problems: []string{"its service is stuck, as on a disk that hangs"}}
	default:
		return last.report
	}
}

// Run runs the machine whose folder is dir until ctx ends, and then stops its nodes.
func Run(ctx context.Context, dir string, o Options) (err error) {
	own, err := joining.Open(dir)
	if err != nil {
		return err
	}
	lock, err := pidfile.Acquire(own.Path(config.PIDFile))
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	defer func() { err = errors.Join(err, lock.Release()) }()
	f := awaitInvitation(ctx, own, o.Waiting)
	if f == nil {
		return nil
	}
	s := &service{log: o.OpenLog(f), wake: make(chan struct{}, 1)}
	s.rosters = newRosters(f, s.log, s.nudge)
	s.supplies = newSupplies(own, s.rosters, s.log, s.nudge)
	overrides := *f
	overrides.Settings = config.Settings{}
	settings, err := overrides.Effective(o.Settings)
	if err != nil {
		return err
	}
	s.nodes = &nodes{own: own, log: s.log, supplies: s.supplies, processes: supervisor.NewRestarter(ctx, supervisor.Options{
		Program: o.Program, Settings: settings, Report: func(line string) { s.log.Warn(line) },
	})}
	if s.peers, err = newPeers(s, own, o.Listen); err != nil {
		return err
	}
	defer s.peers.transport.Close()
	admin, err := o.ServeAdmin(f.AdminListen, s.log, s.admin(own.Host))
	if err != nil {
		return err
	}
	defer admin.Close()
	s.log.Info("starting", "machine", own.Name, "network", f.Network.ID, "ports", own.Ports.String())
	s.run(ctx)
	s.log.Info("stopped")
	return nil
}

// awaitInvitation returns nil if ctx ends first.
func awaitInvitation(ctx context.Context, own *joining.Folder, waiting func(string)) *config.Folder {
	said := ""
	for range loop.Ticks(ctx, tendEvery) {
		f, err := config.Load(own.Dir)
		if err == nil {
			return f
		}
		why := fmt.Sprintf("waiting to learn its network: run `keelstone join %s --dir %s`", joining.InvitationFile, own.Dir)
		if own.Invited() {
			why = err.Error()
		}
		if why != said {
			said = why
			waiting(why)
		}
	}
	return nil
}

func (s *service) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *service) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer s.nodes.processes.StopAll()
	s.peers.catchUp(ctx)
	tasks.Go(func() { s.peers.follow(ctx) })
	tasks.Go(func() { s.peers.shareTokens(ctx) })
	tasks.Go(func() { s.supplies.guard.run(ctx, s.log) })
	sweeper := &sweeper{own: s.nodes.own, log: s.log, hasData: s.peers.hasData}
	tasks.Go(func() { sweeper.run(ctx, s.rosters.folder, &s.nodes.moving) })
	for ticks := time.Tick(tendEvery); ctx.Err() == nil; {
		s.tend()
		select {
		case <-ticks:
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

// tend makes the machine match its roster, and notes what to report.
func (s *service) tend() {
	trouble := s.rosters.rereadTrust()
	report := s.nodes.tend(s.rosters.folder())
	if trouble != nil {
		report.Problems = append(report.Problems, trouble.Error())
	}
	last := s.tended.Swap(&tended{report, time.Now()})
	for _, problem := range report.Problems {
		if last == nil || !slices.Contains(last.report.Problems, problem) {
			s.log.Warn(problem)
		}
	}
}
