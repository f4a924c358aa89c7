// Package learner is a replica in the making. It copies its shard's tree and log, applies the certified rounds,
// and tells each seat whether it holds that seat's mark. It serves nobody, and writes nothing to the archive.
//
// Its data folder is a replica's. Once the seats give its key the replica's name, the process starts again as that.
package learner

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/backfill"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/shard/split"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Config is those of a replica's settings that a learner needs: see shard.Config. It takes
// even the genesis leaves from a replica, which is quicker than to load a tree twice.
type Config struct {
	Genesis    chain.Block
	OpenBucket archive.Opener
	MemoryCap  int64
	Store      leafstore.Options
	MinOutline int64
	Log        shardlog.Config
}

// Learner's methods run on the loop.
type Learner struct {
	env   loop.Env
	cfg   Config
	shard uint16

	log      *shardlog.Log
	rounds   *rounds.Keeper
	backfill *backfill.Reader
	children *split.Children
	loader   *load.Loader

	// These are replaced at each loading.
	ledger   *ledger.Ledger
	fetcher  *fetch.Fetcher
	splitter *split.Splitter
}

// mute drops what a replica's parts would say, and a learner may not.
type mute struct{ loop.Loop }

func (l mute) Send(to string, m any) {
	if wire.MaySend(roster.Learner, m) {
		l.Loop.Send(to, m)
	}
}

// Start opens the learner's data, and starts to copy.
func Start(env loop.Env, cfg Config) (*Learner, error) {
	self, _ := roster.ParseName(env.Name)
	env.Loop, env.FS = mute{env.Loop}, disk.Guard(env.FS, env.Log)
	l := &Learner{env: env, cfg: cfg, shard: self.Shard}
	var err error
	l.rounds, err = rounds.Open(env, rounds.Config{Genesis: cfg.Genesis, TickEvery: flow.Tick, Changed: l.roundsCame, Damaged: meters.Repairs.Inc})
	if err != nil {
		return nil, fmt.Errorf("open the certified rounds: %w", err)
	}
	if l.children, err = split.OpenChildren(env); err != nil {
		return nil, err
	}
	cfg.Log.Shard, cfg.Log.Vetter = l.shard, host{l}
	if l.log, err = shardlog.Open(env, cfg.Log, host{l}); err != nil {
		return nil, err
	}
	l.log.Release() // the seats see to it that a replica which stays has what the archive lacks
	l.backfill = backfill.New(env, backfill.Config{Shard: l.shard, Rounds: l.rounds, Open: cfg.OpenBucket})
	l.loader = load.New(env, load.Config{
		Shard: l.shard, Log: l.log, Rounds: l.rounds, Store: cfg.Store, Open: cfg.OpenBucket, Host: host{l},
	})
	l.loader.Start()
	loop.Every(env, flow.Tick, l.tick)
	return l, nil
}

// Handle implements loop.Handler.
func (l *Learner) Handle(from roster.Node, m any) {
	if l.log.Handle(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.MarkQuery:
		Answer(l.env, l.log, from, m, l.holding)
	case *wire.Leaves:
		l.children.Release(m.Released...)
		l.fetcher.TakePage(m)
	case *wire.Recent:
		l.backfill.TakeRecent(from, m)
	case *wire.Certified, *wire.Rounds, *wire.Latest:
		l.rounds.Handle(from, m)
	}
}

// Answer tells a seat whether a log holds its mark. Replicas answer in the same way. rest gives all but that.
func Answer(env loop.Env, log *shardlog.Log, seat roster.Node, m *wire.MarkQuery, rest func() wire.Holding) {
	log.Holds(seat.Index, m.At, m.Link, func(holds bool) {
		answer := rest()
		answer.Serial, answer.Roster, answer.Mark = m.Serial, env.Roster().Version, holds
		env.Send(seat.Name, &answer)
	})
}

func (l *Learner) holding() wire.Holding {
	h := wire.Holding{Tree: l.hasTree()}
	if lacking, known := l.splitter.LacksCededUpTo(); known {
		h.First = max(l.log.First(), lacking+1)
	}
	return h
}

func (l *Learner) hasTree() bool {
	caughtUp := l.ledger.Loaded() && l.ledger.Standing() == ledger.CaughtUp && !l.ledger.Lagging()
	return caughtUp && l.rounds.Complete() && (!l.ledger.Born() || l.splitter.Settled())
}

// Status is what the learner tells the gateways. It is ready once it keeps up.
func (l *Learner) Status() wire.Status {
	return wire.Status{Ready: l.hasTree(), Round: l.ledger.Round(), Doing: l.loader.Doing()}
}

func (l *Learner) roundsCame() {
	l.backfill.Advance()
	l.ledger.Advance()
}

func (l *Learner) tick() {
	l.rounds.Tick()
	l.backfill.Advance()
	l.ledger.MeasureRoom()
	l.loader.Tick()
	l.fetcher.Tick()
	l.splitter.Tick()
	// It is about to start again, which is quick only with its tree and outline on disk.
	l.ledger.KeepFlushed(l.hasTree())
	l.ledger.Maintain()
	l.ledger.Advance()
	meters.Round.Set(float64(l.ledger.Round()))
	loop.Broadcast(l.env, l.env.Roster().Gateways(), new(l.Status()))
}

// Close frees the tree's memory, and closes the files. The loop must have stopped, with no job running.
func (l *Learner) Close() error {
	l.ledger.Release()
	err := errors.Join(l.log.Close(), l.rounds.Close())
	if store := l.ledger.Store(); store != nil {
		err = errors.Join(err, store.Close())
	}
	return err
}

// host is the learner as its log, its ledger and its loader see it.
type host struct{ *Learner }

func (h host) NewTarget() load.Target {
	l := h.Learner
	l.ledger = ledger.New(l.env, ledger.Config{
		Shard: l.shard, Log: l.log, Rounds: l.rounds, MemoryCap: l.cfg.MemoryCap, MinOutline: l.cfg.MinOutline, Host: h, Repairer: l.loader,
	})
	l.fetcher = fetch.New(l.env, l.shard, l.ledger, l.fetcher)
	l.splitter = split.New(l.env, split.Config{
		Shard: l.shard, Genesis: l.cfg.Genesis, Rounds: l.rounds, Ledger: l.ledger, Fetcher: l.fetcher, Children: l.children,
		Due: func(wire.Split) {}, Full: func() bool { return false },
		SkipTo: l.loader.SkipTo, Unarchived: func(uint64) bool { return l.env.Roster().Archive != "" },
	})
	return load.Target{Ledger: l.ledger, Peers: l.fetcher, Ceded: l.splitter.WantCeded}
}

func (h host) Loaded() {
	h.log.Begin()
	h.splitter.KeepCeded()
	h.ledger.Advance()
}

func (h host) Inherit(next chain.Round, done func([][]proof.Leaf)) { h.splitter.Inherit(next, done) }
func (h host) Marked()                                             { h.ledger.Advance() }
func (h host) Behind(need proof.Position)                          { h.loader.LogBehind(need) }
func (h host) Vet(data []byte) error                               { return ledger.Vet(h.env.Network.ID, data) }

func (h host) Premature(data []byte) bool {
	return ledger.Premature(data, h.shard, h.env.Roster(), h.rounds.HeardOf())
}

func (host) Urgency() ledger.Urgency { return ledger.Relaxed }
func (host) Unloading()              {}
func (host) Unloaded()               {}
func (host) Idle()                   {}
func (host) Leading(uint64)          {}
func (host) Following()              {}
