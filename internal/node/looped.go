package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/transport"
	"keelstone.example/keelstone/internal/cluster/wire"
	rosterchain "keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/ops/backup/feed"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/release"
	"keelstone.example/keelstone/proof"
)

// logic is a certifier, a checker or an aggregator. Its methods run on the loop.
type logic interface {
	Status() wire.Status
}

// leader is logic that has a lead to yield.
type leader interface {
	Leader() bool
	Yield()
	Stay()
}

// gate passes messages to the logic, once that may run. It is a rollback.Gate, which holds
// back a node that may have gone back in time, or a checker with its memory.
type gate interface {
	loop.Handler
	Logic() loop.Handler
	Held() string
}

// looped is the service of a role that runs on a loop.
type looped struct {
	runner *loop.Runner
	gate   gate // holds the logic, once that has started
	// toOperator takes what the logic sends to the operator, who has no address.
	toOperator chan any
	// feed serves an aggregator's backups.
	feed http.Handler
}

func (n *node) startLoop(life context.Context, key nodeKey) (service, transport.Receiver, error) {
	l := &looped{toOperator: make(chan any, 16)}
	across := &courier{node: n}
	l.runner = loop.NewRunner(func(to string, m any) {
		if report, ok := m.(*rosterchain.Report); ok {
			across.carry(life, to, report)
		}
		if to != roster.OperatorName {
			n.transport.Send(to, l.completeStatus(m, n.rosters.outdated()))
			return
		}
		select {
		case l.toOperator <- m:
		default:
		}
	})
	env := loop.Env{
		Loop: counted{l.runner, n.jobs}, Name: n.folder.Name, FS: n.diskTimes.Time(disk.OS(n.folder.Path(config.DataDir))), Format: n.format,
		Network: n.folder.Network, Shape: proof.Standard, Log: n.log,
	}
	key.giveTo(&env, l.runner)
	n.rosters.serve(&env, l.runner.Post)
	n.asNextRelease(&env)
	var err error
	l.gate, err = n.openGate(life, env, l.runner)
	if err != nil {
		return nil, transport.Receiver{}, err
	}
	if n.folder.Self().Role == roster.Aggregator {
		l.feed = feed.Handler(env.Key, replicaFeed{l, n.folder})
	}
	n.jobs.Go(func() { n.fail(l.runner.Run(life)) })
	return l, transport.Receiver{Deliver: l.gate.Handle, Post: l.runner.RunOrPost}, nil
}

func (n *node) openGate(life context.Context, env loop.Env, runner *loop.Runner) (gate, error) {
	role := n.folder.Self().Role
	err := os.MkdirAll(n.folder.Path(config.DataDir), 0o700)
	if err == nil && !spared(n.folder) {
		err = config.SyncDir(n.folder.Dir)
	}
	if err != nil {
		return nil, err
	}
	if role == roster.Checker {
		return n.startChecker(life, env, runner)
	}
	if role == roster.Learner {
		return n.startLearner(env)
	}
	cfg := rollback.Config{
		MayBeNew: spared(n.folder),
		Folder:   disk.OS(config.WritableDir(n.folder.Dir)),
		Stored:   func() (wire.Latest, error) { return rollback.StoredByReplica(env, n.folder.Genesis) },
		Start:    func(certifier.Standing) (rollback.Logic, error) { return n.startReplica(env) },
		Wakings:  watchSleep(life).count,

		Continuity:  n.inheritedNote().Continuity,
		NotRebooted: n.inheritedNote().WasLive,
	}
	if role == roster.Certifier { // a replica needs no stamp, as the certifiers' marks keep an old log from leading
		data := n.folder.Path(config.DataDir)
		moves, err := n.prepareTenure(life)
		if err == nil {
			err = unstampIfBehind(n.folder, env)
		}
		if err != nil {
			return nil, err
		}
		if cfg.Copied, err = stampAtStart(data, n.log); err != nil {
			return nil, err
		}
		cfg.Proven = func() { n.stamps.start(life, data, n.log) }
		cfg.Stored = func() (wire.Latest, error) { return certifier.StoredLatest(env) }
		cfg.Incarnation = func() (roster.Incarnation, bool) { return certifier.StoredIncarnation(env) }
		approved := n.followApprovals(life, env)
		cfg.Start = func(s certifier.Standing) (rollback.Logic, error) {
			return n.startCertifier(life, env, s, moves, approved)
		}
		cfg.Lock, cfg.QuorumStart = certifier.StoredLock(env), approved.quorumStart
	}
	g, err := rollback.Open(env, cfg)
	if err != nil {
		return nil, err
	}
	n.holder.Store(&holder{g, runner})
	return g, nil
}

// completeStatus adds to a status what the logic does not know: the build's name, and
// whether the gate or an old roster holds it back. Statuses are sent from the loop.
func (l *looped) completeStatus(m any, outdated string) any {
	status, ok := m.(*wire.Status)
	if !ok {
		return m
	}
	whole := *status
	whole.Release, whole.Clock = release.Version(), l.runner.Now().UnixMilli()
	if l.gate != nil {
		whole.Held = cmp.Or(l.gate.Held(), outdated, whole.Held)
		whole.Ready = whole.Ready && whole.Held == ""
	}
	if guard, ok := l.gate.(*rollback.Gate); ok {
		whole.QuorumStart = guard.ApprovesQuorumStart()
	}
	return &whole
}

func (n *node) startCertifier(life context.Context, env loop.Env, standing certifier.Standing, moves tenure.Config, approved *approvals) (rollback.Logic, error) {
	consent := startConsent(life, n, env, approved.floors)
	return certifier.Start(env, certifier.Config{
		Standing: standing,
		Tenure:   moves,
		Synced:   n.stamps.synced.Store,
		Approved: consent.approves,
		Rosters:  n.rosterConfig(consent, moves.Approved),
		Checkers: approved.checkers,
		Floors:   approved.floors,
	})
}

func (n *node) startReplica(env loop.Env) (rollback.Logic, error) {
	leaves, err := n.genesisLeaves()
	if err != nil {
		return nil, err
	}
	return shard.Start(env, shard.Config{
		Genesis:   n.folder.Genesis,
		Leaves:    leaves,
		Sequencer: sequencer.Config{CertifyDelay: time.Duration(n.settings.CertifyDelay), Timeout: time.Duration(n.settings.CertifyTimeout)},
		MemoryCap: int64(n.settings.MemoryCap),
		Log:       n.logConfig(),
		Strained:  strained.Load,
		Outdated:  n.rosters.outdated,
		Switching: n.follower.HasSpare,
		Early:     n.early,

		MachineMemory: usableMemory(),
	})
}

// genesisLeaves returns nil if the replica must copy its leaves from a peer.
func (n *node) genesisLeaves() (genesis.Source, error) {
	f := n.folder
	if config.Exists(f.Path(config.ShareFile)) {
		share, err := genesis.OpenShare(f.Path(config.ShareFile))
		if errors.Is(err, disk.ErrCorrupt) {
			n.log.Warn("the imported leaves are damaged, so a peer must supply them", "error", err)
			return nil, nil
		}
		return share, err
	}
	if _, founding := f.Genesis.Cut.Of(f.Self().Shard); !founding {
		return nil, nil
	}
	return genesis.Of(f.Network), nil
}

// ask runs question on the loop.
func (l *looped) ask(ctx context.Context, question func() bool) (bool, error) {
	answer := make(chan bool, 1)
	go l.runner.Post(func() { answer <- question() })
	select {
	case yes := <-answer:
		return yes, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (l *looped) ready(ctx context.Context) (bool, error) {
	return l.ask(ctx, func() bool {
		running, ok := l.gate.Logic().(logic)
		return ok && running.Status().Ready && l.gate.Held() == ""
	})
}

// waiting says what holds the node back, if anything.
func (l *looped) waiting(ctx context.Context) string {
	var reason string
	waits, _ := l.ask(ctx, func() bool {
		reason = l.gate.Held()
		return reason != ""
	})
	if !waits {
		return ""
	}
	return reason
}

func (l *looped) stop(ctx context.Context) {
	var replica leader
	leading, _ := l.ask(ctx, func() bool {
		replica, _ = l.gate.Logic().(leader)
		if replica == nil {
			return false
		}
		replica.Yield()
		return replica.Leader()
	})
	for leading {
		time.Sleep(5 * time.Millisecond)
		leading, _ = l.ask(ctx, replica.Leader)
	}
}

// logConfig gives the log a 64th of a memory cap for its recent entries. With
// no cap it has its default.
func (n *node) logConfig() shardlog.Config {
	return shardlog.Config{CacheBytes: min(int64(n.settings.MemoryCap)/64, 64<<20), Early: &n.earlyLog}
}
